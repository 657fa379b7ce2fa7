package governcmd

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const memberFlagUsage = "add or update the validator in this `FILE` of 'declog member prepare'"

// memberFlags are the flags of a configuration change that ends the epoch.
type memberFlags struct {
	paths, departing, zones []string
	byzantineCount          uint32
}

func (f *memberFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.paths, "member", nil, memberFlagUsage)
	flags.StringArrayVar(&f.departing, "remove-member", nil, "remove the validator `NAME`; an added one takes over its shards")
	flags.StringArrayVar(&f.zones, "zone", nil, zoneFlagUsage)
	flags.Uint32Var(&f.byzantineCount, "byzantine", 0, "number `f` of validators that may lie from then on (default: as before)")
}

// listOperations returns the membership operation, or none.
func (f *memberFlags) listOperations(flags *pflag.FlagSet, current *genesis.Log) ([]*pb.Operation, error) {
	if len(f.paths)+len(f.departing)+len(f.zones) == 0 && !flags.Changed("byzantine") {
		return nil, nil
	}
	members, err := readMemberFiles(f.paths)
	if err != nil {
		return nil, err
	}
	change, err := governance.EditMembership(current, members, f.departing)
	if err != nil {
		return nil, err
	}
	if flags.Changed("byzantine") {
		change.ByzantineCount = f.byzantineCount
	}
	return []*pb.Operation{{Body: &pb.Operation_SetMembership{SetMembership: change}}}, assignZones(change, f.zones)
}

func readMemberFiles(paths []string) ([]*pb.Member, error) {
	members := make([]*pb.Member, len(paths))
	for index, path := range paths {
		members[index] = &pb.Member{}
		if err := textfile.ReadMessage(path, members[index]); err != nil {
			return nil, fmt.Errorf("--member: %w", err)
		}
	}
	return members, nil
}

func addForceFlag(command *cobra.Command, isForced *bool) {
	command.Flags().BoolVar(isForced, "force", false, "submit a membership change although the validators' reports do not show that it is safe")
}

// maxSilentWait is the time after which a blocked membership change or handover prints its cause.
const maxSilentWait = 5 * time.Second

// newCausePrinter returns a function that prints each new cause after maxSilentWait.
func newCausePrinter(app *console.Application, prefix string) func(error) {
	startedAt, printedCause := time.Now(), ""
	return func(cause error) {
		if time.Since(startedAt) >= maxSilentWait && cause.Error() != printedCause {
			printedCause = cause.Error()
			_ = app.PrintNote(prefix + printedCause) // The result does not depend on this output.
		}
	}
}

// checkMembershipChange waits, for half of the remaining time, until the validators can take the change.
func checkMembershipChange(ctx context.Context, app *console.Application, cluster *client.Client, current, next *genesis.Log, isForced, abandonsRationales bool) error {
	if next.GetEpoch() == current.GetEpoch() {
		return nil
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	printCause := newCausePrinter(app, "the change waits: ")
	if !isForced {
		if err := cluster.ReportUntilSafeToChange(ctx, current, next, printCause); err != nil {
			return &console.ExitError{Code: console.ExitFailure, Err: fmt.Errorf("nothing was submitted; change fewer validators at a time, wait, or add --force: %w", err)}
		}
	}
	if abandonsRationales {
		return nil
	}
	if err := cluster.ReportUntilDeparturesFinish(ctx, current, next, printCause); err != nil {
		return &console.ExitError{Code: console.ExitFailure, Err: fmt.Errorf("nothing was submitted, because the next epoch would end the previous handover: %w", addWaiverHints(err))}
	}
	return nil
}
