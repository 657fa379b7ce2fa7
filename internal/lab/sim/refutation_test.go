package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// forgeRejections makes the validator reject each proposed attempt with a citation that fails the check.
func (n *node) forgeRejections() {
	vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: 1, Location: "/invented"}}}
	n.isByzantine = true
	n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
		block := message.GetConsensus().GetProposal().GetBlock()
		for offset, attempt := range ledger.DecodeBatch(block.GetPayload()).Attempts {
			statement := ballot.Statement{Position: ballot.Position{Height: block.GetHeader().GetHeight(), Offset: uint32(offset)}, AttemptID: attempt.ID, Vote: vote}
			signed := ballot.Sign(n.log.Committee.Scope, n.fixture.Validators[n.validator], &pb.Ballot{Validator: uint32(n.validator)}, []ballot.Statement{statement})
			n.process.Send(sender, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
		}
		return message
	})
}

// The five liars and one or two mistaken judges of their lineage together exceed its rejection budget.
// The other members cannot supply the minimum that such a budget needs, so operators waive it. The budget still applies.
func TestValidatorsRefuteInventedRejections(t *testing.T) {
	runWithoutHeal(t, func(base *simulation) {
		s := &lineageScenario{simulation: base}
		rejection := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1}}}
		remainingRejectionCount := 0 // Those of honest judges.
		s.startClusterWithConfig(loadCommittee(committee{validatorCount: 64, scenarioName: "healthy"}), func(p *process, config *replica.Config) {
			startCall := config.Judge
			config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
				switch index := slices.Index(s.lineage, p.node); {
				case index >= 3:
				case index >= 0 && remainingRejectionCount > 0: // The first to be called are in the panel.
					remainingRejectionCount--
					p.requestsByID[c.ProposalID].recordVerdict(p.validator, rejection.GetVerdict())
					p.RunAfter(0, func() { done(judge.Judgment{Vote: rejection}, nil) })
				default: // All rejections precede the commit.
					p.RunAfter(500*time.Millisecond, func() { startCall(c, done) })
				}
			}
		})
		s.lineage = s.listLineageOf(s.getLeader(s.getTerm() + 7))
		lineage, rule := s.log.Validators[s.lineage[0].validator].GetLineage(), s.log.FindDomain(domains.Firewall).Rule
		// The measured budget varies with the text of the policies. The honest and the invented rejections together exceed it.
		budget := rule.Profile.GetLineages()[slices.IndexFunc(rule.Lineages, func(l policy.Lineage) bool { return l.Name == lineage })].GetRejectionBudget()
		expectedCount := max(int(budget)+1, 6)
		if remainingRejectionCount = expectedCount - len(s.lineage[3:]); remainingRejectionCount > 3 {
			s.failf("the rejection budget of %s is %d, expected one that its %d members can exceed", lineage, budget, len(s.lineage))
		}
		s.waiveLineageOf(s.lineage[0], domains.Firewall)
		applyFault(s.lineage[3:], (*node).forgeRejections, nil)
		valid := s.submitTo(domains.Firewall)
		s.checkCommit(valid, 2*time.Second, lineage)
		rejectedBy := require.Value(validatorset.Decode(valid.receipt.GetEntry().GetDecision().GetVotes().GetRejectedBy(), len(s.log.Validators)))
		if rejectedBy.Count() != expectedCount {
			s.failf("the entry has the rejections of %v, expected %d of %s", slices.Collect(rejectedBy.All()), expectedCount, lineage)
		}
	})
}
