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

// The five liars and one mistaken judge of their lineage together exceed its rejection budget.
func TestValidatorsRefuteInventedRejections(t *testing.T) {
	runWithoutHeal(t, func(base *simulation) {
		s := &lineageScenario{simulation: base}
		rejection := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1}}}
		s.startClusterWithConfig(loadCommittee(committee{validatorCount: 64, scenarioName: "healthy"}), func(p *process, config *replica.Config) {
			startCall := config.Judge
			config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
				switch slices.Index(s.lineage, p.node) {
				case 0, 1, 2, 3, 4:
				case 5:
					p.requestsByID[c.ProposalID].recordVerdict(p.validator, rejection.GetVerdict())
					p.RunAfter(0, func() { done(judge.Judgment{Vote: rejection}, nil) })
				case 6, 7: // They supply the minimum, so all rejections precede the commit.
					p.RunAfter(500*time.Millisecond, func() { startCall(c, done) })
				default:
					startCall(c, done)
				}
			}
		})
		s.lineage = s.listLineageOf(s.getLeader(s.getTerm() + 7))
		applyFault(s.lineage[:5], (*node).forgeRejections, nil)
		valid := s.submitTo(domains.Firewall)
		s.checkCommit(valid, 2*time.Second, "")
		rejectedBy := require.Value(validatorset.Decode(valid.receipt.GetEntry().GetDecision().GetVotes().GetRejectedBy(), len(s.log.Validators)))
		if rejectedBy.Count() != 6 {
			s.failf("the entry has %d rejections, expected 6", rejectedBy.Count())
		}
	})
}
