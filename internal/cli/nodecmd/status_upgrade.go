package nodecmd

import (
	"fmt"
	"io"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

const canStopUsage = "only tell whether commits and reads continue without the validator `NAME`, with exit code 0"

// printStopCheck returns an error unless the validator can stop.
func printStopCheck(app *console.Application, cluster *health.Cluster, name string) error {
	check, err := cluster.CheckStop(name)
	if err != nil {
		return console.NewUsageError("--can-stop: %v", err)
	}
	if app.JSONOutput {
		if err := app.PrintJSON(check); err != nil {
			return err
		}
	}
	var absent string
	if len(check.Absent) > 0 {
		absent = "\nunreachable, not ready or unresponsive: " + strings.Join(check.Absent, ", ")
	}
	if !check.CanStop {
		return fmt.Errorf("%s cannot stop now:\n%s%s", name, strings.Join(check.Obstacles, "\n"), absent)
	}
	app.PrintText("%s can stop: ordering, commits and reads continue without it%s", name, absent)
	return nil
}

func describeProtocol(validator health.ValidatorStatus) string {
	switch running, highest := validator.EpochProtocolVersion, validator.ProtocolVersion; {
	case running != 0 && highest > running:
		return fmt.Sprintf("%d, has %d", running, highest)
	case highest != 0:
		return fmt.Sprint(highest)
	}
	return "-"
}

func writeUpgrade(output io.Writer, upgrade *health.Upgrade) {
	if upgrade == nil {
		return
	}
	count := len(upgrade.Upgraded)
	fmt.Fprintf(output, "Upgrade: %d of %d validators report protocol version %d, which is not finalized; ",
		count, count+len(upgrade.Missing), upgrade.Version)
	if len(upgrade.Missing) > 0 {
		fmt.Fprintln(output, "missing:", console.EscapeText(strings.Join(upgrade.Missing, ", ")))
	} else {
		fmt.Fprintf(output, "next step: sign `declog governance draft --finalize-version %d`\n", upgrade.Version)
	}
}
