package sim

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestLyingIngressCannotAddAnEntryWithARedactedItem(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 7, byzantineCount: 1}, 0)
		listed := s.submit(requestOptions{})
		s.runUntilAnswered()
		liar, recorded := s.getLeader(s.getTerm()+3), &pb.Push{}
		liar.recordFirstPush(recorded)
		liar.isByzantine = true
		leaked := s.submit(requestOptions{ingress: s.getLeader(s.getTerm())})
		s.runUntilAnswered()
		// The redaction lists another entry, because the manifest of a listed one is refused anyway.
		receipt := leaked.receipt
		leaked.receipt = listed.receipt
		(&leakedBundle{request: leaked}).submitRedaction()
		leaked.receipt = receipt
		s.runUntilChanged()

		repeated := &request{simulation: s, source: leaked.source, staleAtMs: leaked.staleAtMs, proposal: buildProposal(leaked.source, leaked.proposal.GetIdempotencyKey()+"-2")}
		repeated.proposalID = signing.HashProposal(repeated.proposal)
		s.requestsByID[repeated.proposalID] = repeated
		attempt := &pb.Attempt{}
		requireNoError(signing.Unmarshal(recorded.GetAttempt(), attempt))
		expiresAtMs := repeated.buildMessage().GetSignedProposal().GetExpiresAtMs()
		attempt.SignedProposal = signing.SignSaltedProposal(
			s.log.ID, s.fixture.Client, repeated.proposal, recorded.GetSalt(), expiresAtMs)
		s.orderWithoutSearch(liar, attempt, recorded)
		if s.runFor(commitDeadline); repeated.endorsedBy.IsEmpty() {
			s.failf("no validator has judged the attempt")
		}
		for _, decision := range s.checker.entries {
			if decision.ProposalID == repeated.proposalID {
				s.failf("entry %d has an item that was redacted before its admission", decision.Index)
			}
		}
	})
}
