package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const replaceValidator = "replace-validator"

// findReplaced returns the last honest validator with the judge and the weight of Replacement, or -1.
func (r *recorder) findReplaced() int {
	joining := r.Replacement.GetValidator()
	for _, validator := range slices.Backward(r.honest) {
		if other := r.log.Validators[validator]; other.GetLineage() == joining.GetLineage() && other.GetWeight() == joining.GetWeight() &&
			other.GetJudgeVersion() == joining.GetJudgeVersion() && slices.Equal(other.GetSources(), joining.GetSources()) {
			return validator
		}
	}
	return -1
}

// selectReplaced takes an unreliable disk, because a replacement starts with an empty one.
func (s *schedule) selectReplaced(context.Context) []int {
	if s.Cluster == nil {
		return []int{s.findReplaced()}
	}
	return s.drawValidators(s.unreliableDisks, 1)
}

// replaceNode keeps the histograms of the profiles, because the new validator's judge errs like that of the old one.
func (s *schedule) replaceNode(ctx context.Context, validators []int) (err error) {
	validator, member := validators[0], s.Replacement
	if s.Cluster != nil {
		if member, err = s.deployment.CreateReplacement(s.client.GetLatestEpoch(), validator); err != nil {
			return err
		}
	}
	s.joiningName = member.GetValidator().GetName()
	return s.submitAction(ctx, func(state governance.State) (*pb.SignedAction, error) {
		change, err := governance.EditMembership(state.Log, []*pb.Member{member}, []string{state.Log.Validators[validator].GetName()})
		if err != nil {
			return nil, err
		}
		committee := slices.Clone(state.Log.Validators)
		committee[validator] = member.GetValidator()
		digest := policy.HashCommittee(committee)
		operations := []*pb.Operation{{Body: &pb.Operation_SetMembership{SetMembership: change}}}
		for _, profile := range state.Log.Configuration.GetProfiles() {
			profile = proto.CloneOf(profile)
			profile.CommitteeDigest = digest[:]
			operations = append(operations, &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}})
		}
		return state.DraftChange(actionReason, operations...)
	})
}

// waitForHandover records the time until the new validator reports a complete history, and then kills the departed one.
// In a running cluster it waits only until the load ends.
func (s *schedule) waitForHandover(ctx context.Context, validators []int) error {
	validator, timeout := validators[0], repairTimeout
	fault := &history.Fault{Name: "handover", Validators: validators, StartMs: time.Now().UnixMilli(), IsTolerated: true}
	if s.Cluster == nil {
		timeout = time.Until(s.end)
	}
	err := retryCall(ctx, timeout, func(ctx context.Context) error {
		status, err := s.fetchStatus(ctx, validator)
		if err == nil && (status.GetValidator() != s.joiningName || !status.GetReady() || !status.GetHistoryComplete()) {
			err = fmt.Errorf("%s has not completed the handover, and lacks %d shards and %d archived segments",
				s.joiningName, status.GetMissingShards(), status.GetArchive().GetMissingSegments())
		}
		return err
	})
	if err != nil && s.Cluster == nil {
		s.Logger.Warn("the load ends before the handover", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	fault.HealMs = time.Now().UnixMilli()
	s.writer.WriteRecord(history.Record{Fault: fault})
	if s.Cluster == nil {
		return nil
	}
	departed := s.processes[validator].Swap(s.processCount.Add(1) - 1)
	return s.Cluster.Kill(int(departed))
}

// runOnProcesses calls apply with the index that each validator's process has in the Cluster.
func (r *recorder) runOnProcesses(validators []int, apply func(process int) error) error {
	return scenario.RunOnEach(validators, func(validator int) error { return apply(int(r.processes[validator].Load())) })
}
