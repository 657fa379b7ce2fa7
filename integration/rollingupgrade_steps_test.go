//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	nextVersion = signing.ProtocolVersion + 1
	// laterFieldNumber is that of the fields that internal/lab/nextversion adds.
	laterFieldNumber = 300
)

func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func expectError(err error, expected string) error {
	if err == nil || !strings.Contains(err.Error(), expected) {
		return fmt.Errorf("expected an error with %q, got %w", expected, err)
	}
	return nil
}

// runMixedSteps leaves half of the validators upgraded, so that every quorum needs both releases.
func (c *mixedCluster) runMixedSteps(ctx context.Context) error {
	return runSteps(ctx, c.upgradeHalf, c.orderLaterField, c.changeEpoch, c.waitForSegment, c.waitForAgreement)
}

func (c *mixedCluster) runAllSteps(ctx context.Context) error {
	return runSteps(ctx, c.runMixedSteps, c.killOneOfEach, c.submitLaterField, c.refuseFinalization,
		c.upgradeAllAndRollBack, c.finalizeWithoutOne, c.replaceLastValidator, c.waitForNextVersion)
}

// upgradeHalf upgrades every second leader, and requires that each release leads.
func (c *mixedCluster) upgradeHalf(ctx context.Context) error {
	var half []int
	for pair := range slices.Chunk(c.listValidators(), 2) {
		half = append(half, pair[0])
	}
	if err := c.replaceExecutables(ctx, c.next, half); err != nil {
		return err
	}
	_, err := c.moveLeadership(ctx, c.previous)
	return err
}

// orderLaterField lets the next release lead, which then adds ballots with a field that only it can read.
func (c *mixedCluster) orderLaterField(ctx context.Context) error {
	if _, err := c.moveLeadership(ctx, c.next); err != nil {
		return err
	}
	return c.waitUntil(ctx, "a leader orders a later field", func(context.Context) error {
		for _, validator := range c.listValidators() {
			if strings.Contains(c.readLog(validator), "ordering a ballot with a later field") {
				return nil
			}
		}
		return errors.New("no log reports that")
	})
}

// changeEpoch makes both releases certify one snapshot, and continue from it.
func (c *mixedCluster) changeEpoch(ctx context.Context) error {
	return c.applyChange(ctx, c.previous, "--parameter", "snapshot_interval_blocks=128")
}

func (c *mixedCluster) waitForSegment(ctx context.Context) error {
	before, err := c.waitForReadiness(ctx, 0)
	if err == nil {
		_, err = c.waitForStatus(ctx, 0, "seals a segment", func(status *pb.GetStatusResponse) bool {
			return status.GetArchive().GetSealedLogSize() > before.GetArchive().GetSealedLogSize()
		})
	}
	return err
}

// waitForAgreement requires that every validator reaches a later checkpoint. It stops if its own differs.
func (c *mixedCluster) waitForAgreement(ctx context.Context) error {
	before, err := c.waitForReadiness(ctx, 0)
	for _, validator := range c.listValidators() {
		if err != nil {
			break
		}
		_, err = c.waitForStatus(ctx, validator, "continues", func(status *pb.GetStatusResponse) bool {
			return status.GetLogSize() > before.GetLogSize() && len(status.GetUnresponsiveValidators()) == 0
		})
	}
	return err
}

// killOneOfEach also requires that status forbids a third stop.
func (c *mixedCluster) killOneOfEach(ctx context.Context) error {
	validators := c.listValidators()
	if err := errors.Join(c.killValidator(validators[0]), c.killValidator(validators[1])); err != nil {
		return err
	}
	_, err := c.runCommand(ctx, c.previous, "status", "--can-stop", c.getName(validators[2]))
	return errors.Join(expectError(err, "ordering needs 6"),
		c.startValidator(validators[0], c.next), c.startValidator(validators[1], c.previous), c.waitForAgreement(ctx))
}

// submitLaterField requires that an ingress refuses what its peers of the previous release could not read.
func (c *mixedCluster) submitLaterField(ctx context.Context) error {
	cause := fmt.Sprintf("has field %d, which protocol version %d lacks", laterFieldNumber, nextVersion-1)
	return c.waitForRefusal(ctx, cause)
}

// waitForRefusal submits an action that has only a field of the next version to an upgraded validator.
func (c *mixedCluster) waitForRefusal(ctx context.Context, cause string) error {
	signed := &pb.SignedAction{}
	signed.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, laterFieldNumber, protowire.VarintType), 1))
	return c.waitUntil(ctx, "an ingress refuses the action", func(ctx context.Context) error {
		service := c.Client.ListServices()[slices.Index(c.executables, c.next)]
		_, err := service.SubmitAction(ctx, &pb.SubmitActionRequest{SignedAction: signed})
		return expectError(err, cause)
	})
}

// refuseFinalization also signs one without the command, so that the ledger has to refuse it.
func (c *mixedCluster) refuseFinalization(ctx context.Context) error {
	if err := expectError(c.finalize(ctx), "have not reported protocol version"); err != nil {
		return err
	}
	state, err := c.Client.GetGovernance(ctx)
	if err != nil {
		return err
	}
	signed, err := state.DraftChange("premature", &pb.Operation{Body: &pb.Operation_FinalizeVersion{
		FinalizeVersion: &pb.Finalization{Version: nextVersion, MinVerifierVersion: nextVersion, AllowsMissing: true},
	}})
	for _, path := range c.deployment.ListOperatorKeyPaths(state.Log) {
		key, keyErr := signing.ReadKeyFile(path)
		if err = errors.Join(err, keyErr); err != nil {
			return err
		}
		err = governance.Sign(state.Log, signed, key)
	}
	if err != nil {
		return err
	}
	_, err = c.Client.SubmitAction(ctx, signed)
	return expectError(err, "too many for --allow-missing")
}

func (c *mixedCluster) finalize(ctx context.Context) error {
	return c.applyChange(ctx, c.next, "--finalize-version", fmt.Sprint(nextVersion))
}

// waitForReports requires that status counts exactly the upgraded validators, and that none runs the next version.
func (c *mixedCluster) waitForReports(ctx context.Context) error {
	count := len(slices.DeleteFunc(slices.Clone(c.executables), func(path string) bool { return path != c.next }))
	summary := fmt.Sprintf("%d of %d validators report protocol version %d", count, len(c.executables), nextVersion)
	return c.waitUntil(ctx, "status shows the upgrade", func(ctx context.Context) error {
		output, err := c.runCommand(ctx, c.previous, "status")
		rowCount := strings.Count(output, fmt.Sprintf("%d, has %d", nextVersion-1, nextVersion))
		if err == nil && (rowCount != count || strings.Contains(output, "Upgrade:") != (count > 0) ||
			strings.Contains(output, summary) != (count > 0)) {
			return fmt.Errorf("it prints\n%s", output)
		}
		return err
	})
}

// upgradeAllAndRollBack empties the disk of the last upgraded validator, so only the other release can restore it.
func (c *mixedCluster) upgradeAllAndRollBack(ctx context.Context) error {
	validators := c.listValidators()
	return runSteps(ctx,
		func(ctx context.Context) error { return c.replaceExecutables(ctx, c.next, validators) },
		c.waitForReports,
		func(ctx context.Context) error { return c.replaceExecutables(ctx, c.previous, validators[1:]) },
		func(ctx context.Context) error { return c.restoreEmptyDisk(ctx, validators[0]) },
		func(ctx context.Context) error { return c.replaceExecutables(ctx, c.previous, validators) },
		c.waitForReports)
}

func (c *mixedCluster) restoreEmptyDisk(ctx context.Context, validator int) error {
	if err := c.waitUntilCanStop(ctx, validator); err != nil {
		return err
	}
	if err := errors.Join(c.Erase(validator), c.startValidator(validator, c.executables[validator])); err != nil {
		return err
	}
	_, err := c.waitForStatus(ctx, validator, "restores its history", (*pb.GetStatusResponse).GetHistoryComplete)
	return err
}

// finalizeWithoutOne kills the leader as soon as the finalization is ordered.
func (c *mixedCluster) finalizeWithoutOne(ctx context.Context) error {
	validators := c.listValidators()
	c.modes = nil
	var leader int
	err := runSteps(ctx,
		func(ctx context.Context) error { return c.replaceExecutables(ctx, c.next, validators[1:]) },
		func(ctx context.Context) error { return c.restoreEmptyDisk(ctx, validators[0]) },
		func(ctx context.Context) (err error) {
			leader, err = c.moveLeadership(ctx, c.next)
			return err
		},
		c.waitForReports,
		func(ctx context.Context) error { return expectError(c.finalize(ctx), c.getName(validators[0])) })
	if err != nil {
		return err
	}
	epoch := c.Client.GetLatestEpoch().GetEpoch()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return c.waitUntil(ctx, "the finalization is accepted", func(ctx context.Context) error {
			err := c.applyChange(ctx, c.next, "--finalize-version", fmt.Sprint(nextVersion), "--allow-missing")
			if expectError(err, "the upgrade is incomplete") == nil { // A validator was unresponsive at that moment.
				return err
			} else if err != nil {
				c.tb.Error(err)
			}
			return nil
		})
	})
	group.Go(func() error {
		err := c.waitUntil(ctx, "the finalization is ordered", func(ctx context.Context) error {
			if status, err := c.Client.GetStatus(ctx, leader); err != nil || status.GetOrderedEpoch() <= epoch {
				return errors.Join(errors.New("the leader has not executed it"), err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return errors.Join(c.killValidator(leader), c.startValidator(leader, c.next))
	})
	return group.Wait()
}

// replaceLastValidator requires that the previous release exits with the cause: when the epoch ends, at each later
// start, and once its peers have delivered the epochs to an empty disk. The next release then catches up.
func (c *mixedCluster) replaceLastValidator(ctx context.Context) error {
	validator := slices.Index(c.executables, c.previous)
	requireExit := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, c.stepTimeout)
		defer cancel()
		exit, err := c.WaitForExit(ctx, validator)
		lastLine := exit[strings.LastIndex(exit, "\n")+1:]
		expected := fmt.Sprint("start a release that implements version ", nextVersion)
		if err == nil && (!strings.HasPrefix(exit, "exit status 1") || !strings.Contains(lastLine, expected)) {
			return fmt.Errorf("expected an exit with %q, got %s", expected, exit)
		}
		return err
	}
	start := func(executable string) func(context.Context) error {
		return func(context.Context) error { return c.startValidator(validator, executable) }
	}
	return runSteps(ctx, requireExit, start(c.previous), requireExit, start(c.next), c.waitForAgreement,
		func(ctx context.Context) error { return c.waitUntilCanStop(ctx, validator) },
		func(context.Context) error { return c.Erase(validator) }, start(c.previous), requireExit, start(c.next))
}

// waitForNextVersion requires that all validators run it, and that this release verifies its checkpoints.
func (c *mixedCluster) waitForNextVersion(ctx context.Context) error {
	for _, validator := range c.listValidators() {
		_, err := c.waitForStatus(ctx, validator, "runs the next version", func(status *pb.GetStatusResponse) bool {
			return status.GetProtocolVersion() == nextVersion && status.GetHistoryComplete()
		})
		if err != nil {
			return err
		}
	}
	if err := runSteps(ctx, c.waitForSegment, c.waitForAgreement); err != nil {
		return err
	}
	decision, err := c.Client.GetByIndex(ctx, 0)
	if err != nil {
		return err
	}
	if header := decision.Certificate.GetCheckpoint().GetHeader(); len(header.GetCheckpoint().GetExtension()) == 0 {
		return fmt.Errorf("the checkpoint is {%v}, expected one with the extension of the next version", header)
	}
	return c.waitForRefusal(ctx, "action has version 0") // The field is no longer the cause.
}
