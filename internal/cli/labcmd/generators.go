package labcmd

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"
)

// generatorFlags divide a load among several processes.
type generatorFlags struct {
	index, count int
	startTime    time.Time
	set          *pflag.FlagSet
}

func (f *generatorFlags) addFlags(set *pflag.FlagSet) {
	f.set = set
	set.IntVar(&f.count, "generators", 1, "`NUMBER` of processes that share the load; they need the same --seed and --start-at")
	set.IntVar(&f.index, "generator", 0, "`INDEX` of this process among them; 0 injects the faults")
	set.TimeVar(&f.startTime, "start-at", time.Time{}, []string{time.RFC3339}, "start the load at this RFC 3339 `TIME`")
}

func (f *generatorFlags) checkValues(seed uint64) error {
	switch {
	case f.index < 0 || f.index >= f.count:
		return fmt.Errorf("--generator is %d, expected at least 0 and less than --generators, which is %d", f.index, f.count)
	case f.count > 1 && (seed == 0 || !f.set.Changed("seed") || f.startTime.IsZero() || !f.set.Changed("config") || f.set.Changed("trace")):
		return errors.New("--generators needs --config, --seed and --start-at, and no --trace")
	case !f.startTime.IsZero() && f.startTime.Before(time.Now()):
		return fmt.Errorf("--start-at is %s, which has passed", f.startTime.Format(time.RFC3339))
	}
	return nil
}
