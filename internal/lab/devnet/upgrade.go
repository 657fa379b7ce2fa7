package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// upgradeTimeout includes the calibration of 64 judges on a small machine.
const upgradeTimeout = 10 * time.Minute

// UpgradeLog signs the upgrade of a log that an earlier release wrote, with the deployment's operator keys.
// It returns the new configuration once all validators run under it, or nil if the log needs no upgrade.
func (c *Cluster) UpgradeLog(ctx context.Context) (*genesis.Log, error) {
	if !c.Client.GetLatestEpoch().NeedsUpgrade() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	state, err := c.Client.GetGovernance(ctx)
	if err != nil {
		return nil, err
	}
	upgraded := state.Log
	if upgraded.NeedsUpgrade() {
		if upgraded, err = c.submitUpgrade(ctx, state); err != nil {
			return nil, fmt.Errorf("upgrade the log to protocol version %d: %w", signing.ConfigurationVersion, err)
		}
	}
	if err := c.Client.WaitForEpoch(ctx, upgraded.GetEpoch()); err != nil {
		return nil, err
	}
	return upgraded, c.WaitUntilReady(ctx)
}

func (c *Cluster) submitUpgrade(ctx context.Context, state governance.State) (*genesis.Log, error) {
	d := c.deployment
	operations, err := d.listUpgradeOperations(ctx, state)
	if err != nil {
		return nil, err
	}
	signed, err := state.DraftChange("upgrade by declog dev", operations...)
	if err != nil {
		return nil, err
	}
	for _, path := range d.ListOperatorKeyPaths(state.Log) {
		key, err := signing.ReadKeyFile(path)
		if err == nil {
			err = governance.Sign(state.Log, signed, key)
		}
		if err != nil {
			return nil, err
		}
	}
	// Departed validators serve their shards only until the next epoch.
	if len(c.Client.GetLatestEpoch().ListPeers()) > len(state.Log.Validators) {
		if err := c.Client.WaitUntilSafeToChange(ctx, state.Log, state.Log); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(operations, func(operation *pb.Operation) bool { return operation.GetSetPolicy() != nil }) {
		if err := d.rewriteExamples(); err != nil {
			return nil, err
		}
	}
	entry, err := c.Client.SubmitAction(ctx, signed)
	if err != nil {
		return nil, err
	}
	return entry.Configuration, nil
}

// listUpgradeOperations also installs the current shipped policies, and measures their profiles again.
// A domain with the operators' own policy, or with quarantined judges, keeps its policy and its converted profile.
func (d *Deployment) listUpgradeOperations(ctx context.Context, state governance.State) ([]*pb.Operation, error) {
	operations := state.ListUpgradeOperations()
	if !state.Log.Quarantined.IsEmpty() {
		return operations, nil
	}
	for _, revised := range domains.ListRevisedPolicies(state.Log.Configuration.GetPolicies()) {
		operations = append(operations, &pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: revised}})
	}
	next, err := state.ApplyOperations(operations...)
	if err != nil {
		return nil, err
	}
	shipped := slices.DeleteFunc(domains.ListShippedPolicies(), func(source *pb.Policy) bool {
		digest := signing.HashPolicy(source)
		return next.Log.FindDomainByPolicy(digest[:]) == nil
	})
	maxSharePPB := policy.GetDefaultMaxSharePPB(next.Log.Validators)
	if profiles := next.Log.Configuration.GetProfiles(); len(profiles) > 0 {
		maxSharePPB = profiles[0].GetMaxLineageSharePpb()
	}
	installations, err := d.recalibrate(ctx, next.Log, shipped, maxSharePPB)
	return append(operations, installations...), err
}

// rewriteExamples replaces the examples, whose evidence names the digests of the policies.
func (d *Deployment) rewriteExamples() error {
	var errs []error
	for _, name := range []string{"commit", "refuse"} {
		errs = append(errs, os.RemoveAll(d.GetExamplePath(name)))
	}
	return errors.Join(append(errs, d.RefreshExamples())...)
}
