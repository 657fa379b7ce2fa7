package audit

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestValidatorVotesDistinguishWhoWasAskedAndWhatCounted(t *testing.T) {
	log := genesistest.New(8, signing.Ed25519Verifier{}).Log
	rule, panel := *log.ListDomains()[0].Rule, log.ListDomains()[0].Rule.NewPanel(1, &policy.Stage{Members: validatorset.NewRange(5)})
	rule.Panels, rule.Weights = []*policy.Panel{panel}, &policy.Weights{Quarantined: validatorset.New(7)}
	table := &pb.VoteTable{
		EndorsedBy: validatorset.New(0, 2).Encode(), RejectedBy: validatorset.New(1).Encode(),
		Abstentions: []*pb.AbstentionRow{{Reason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN, Validators: validatorset.New(3).Encode()}},
	}
	decision := &verify.Decision{
		Configuration: log, Rule: &rule, PinnedPanel: panel, Panel: panel.Stage, Entry: &pb.Entry{Decision: &pb.Decision{Votes: table}},
		Endorsers: validatorset.New(0), Rejecters: validatorset.New(1),
	}
	checkStates := func(outsiderStates ...string) {
		t.Helper()
		var states []string
		for index, vote := range ListValidatorVotes(decision) {
			if states = append(states, vote.State); vote.IsCounted != panel.Members.Contains(index) || (vote.Reason == "uncertain") != (index == 3) {
				t.Errorf("vote %d is %+v", index, vote)
			}
		}
		expected := slices.Concat([]string{VoteEndorse, VoteReject, VoteUnconfirmed, VoteAbstain, VoteMissing}, outsiderStates, []string{VoteQuarantined})
		if !slices.Equal(states, expected) {
			t.Errorf("states are %q, expected %q", states, expected)
		}
	}
	checkStates(VoteOutsidePanel, VoteOutsidePanel)

	table.EndorsedBy, decision.Endorsers = validatorset.New(0, 2, 5).Encode(), validatorset.New(0, 5)
	checkStates(VoteEndorse, VoteMissing)
}
