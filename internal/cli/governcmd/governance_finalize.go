package governcmd

import (
	"context"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const finalizeVersionFlag = "finalize-version"

// finalizationFlags describe the end of a rolling upgrade.
type finalizationFlags struct {
	*pflag.FlagSet
	version       uint32
	allowsMissing bool
}

func (f *finalizationFlags) addFlags(flags *pflag.FlagSet) {
	f.FlagSet = flags
	flags.Uint32Var(&f.version, finalizeVersionFlag, 0,
		"end a rolling upgrade: move the log to this protocol `VERSION`, after which no validator can be rolled back")
	flags.BoolVar(&f.allowsMissing, "allow-missing", false,
		"with --finalize-version, proceed although some validators lack the version, if the others can commit")
}

func (f *finalizationFlags) listOperations() ([]*pb.Operation, error) {
	if !f.Changed(finalizeVersionFlag) {
		if f.allowsMissing {
			return nil, console.NewUsageError("--allow-missing needs --%s", finalizeVersionFlag)
		}
		return nil, nil
	}
	operation, err := governance.NewFinalization(f.version, f.allowsMissing)
	return []*pb.Operation{operation}, err
}

// checkUpgraded applies the ledger's rule before anybody signs. A signed finalization that the ledger has refused stays
// valid until the next configuration change, and a faulty validator could order it again.
func (f *finalizationFlags) checkUpgraded(ctx context.Context, cluster *client.Client, action *pb.Action) error {
	if !f.Changed(finalizeVersionFlag) {
		return nil
	}
	collected := health.CollectCluster(ctx, cluster, console.DefaultStatusTimeout)
	if collected.Err != nil {
		return collected.Err
	}
	return governance.CheckUpgraded(collected.Governance.Log, action, collected.GetUpgraded())
}
