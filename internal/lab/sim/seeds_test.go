package sim

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

var (
	firstSeed      = flag.Uint64("sim.first", 0, "first seed of TestSeeds")
	seedCount      = flag.Uint64("sim.count", 40, "number of seeds of TestSeeds")
	printsTrace    = flag.Bool("sim.trace", false, "print faults, answers, entries and the replicas' logs")
	tracesMessages = flag.Bool("sim.messages", false, "with -sim.trace, also print each delivered message")
)

// newTracedSimulation applies the trace flags.
func newTracedSimulation(seed uint64) *simulation {
	s := newSimulation(seed)
	if *printsTrace {
		s.trace, s.tracesMessages = os.Stdout, *tracesMessages
	}
	return s
}

func TestSeeds(t *testing.T) { runSeeds(t, runRandomFaults, *seedCount) }

// runSeeds runs each seed of a range as a parallel subtest.
func runSeeds(t *testing.T, script func(*simulation), count uint64) {
	require.SkipIfShort(t)
	t.Parallel()
	var mutex sync.Mutex
	var recoveryTimes []time.Duration
	var entryCount int
	runCounts := map[int]int{}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			s := newTracedSimulation(seed)
			require.NoError(t, s.run(script))
			mutex.Lock()
			defer mutex.Unlock()
			runCounts[s.committee.validatorCount]++
			recoveryTimes = append(recoveryTimes, s.recoveryTime)
			entryCount += len(s.checker.entries)
		})
	}
	t.Cleanup(func() {
		t.Logf("%d of %d seeds from %d passed, with %d decisions", len(recoveryTimes), count, *firstSeed, entryCount)
		for _, validatorCount := range slices.Sorted(maps.Keys(runCounts)) {
			t.Logf("%d validators: %d seeds", validatorCount, runCounts[validatorCount])
		}
		if count := len(recoveryTimes); count > 0 {
			slices.Sort(recoveryTimes)
			t.Logf("heal to commit: p50 %v, p99 %v, maximum %v",
				recoveryTimes[count/2], recoveryTimes[count*99/100], recoveryTimes[count-1])
		}
	})
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	recordTrace := func(seed uint64) []string {
		var trace bytes.Buffer
		s := newSimulation(seed)
		s.trace, s.tracesMessages = &trace, true
		if err := s.run(runRandomFaults); err != nil {
			t.Fatal(err)
		}
		return strings.Split(trace.String(), "\n")
	}
	var previous []string
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		first, second := recordTrace(seed), recordTrace(seed)
		for index := range min(len(first), len(second)) {
			if first[index] != second[index] {
				t.Fatalf("seed %d: line %d of the trace is %q, then %q", seed, index+1, first[index], second[index])
			}
		}
		if slices.Equal(first, previous) {
			t.Fatalf("seeds %d and %d give the same trace", seed-1, seed)
		}
		previous = first
	}
}
