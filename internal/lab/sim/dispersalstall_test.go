package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// commitAndCountRationales submits a valid proposal to ingress, and returns the numbers of its endorsements and of its rationales.
func (s *simulation) commitAndCountRationales(ingress *node, timeout time.Duration) (endorsementCount, rationaleCount int) {
	submitted := s.submit(requestOptions{ingress: ingress})
	if outcome := submitted.waitForOutcome(timeout); outcome != pb.Outcome_OUTCOME_COMMITTED {
		s.failf("the outcome is %v, expected a commit", outcome)
	}
	s.checker.checkReplicas()
	decision := s.checker.entries[submitted.receipt.GetEntry().GetIndex()]
	requireNoError(s.checker.visitFullCertificates([]*verify.Decision{decision}, 0, func(certificate *pb.Certificate) {
		rationaleCount = len(require.Value(verify.ListRationales(certificate)))
	}))
	return decision.Endorsers.Count(), rationaleCount
}

func (s *simulation) requireCommitWithAllRationales(ingress *node, timeout time.Duration) {
	if endorsementCount, rationaleCount := s.commitAndCountRationales(ingress, timeout); rationaleCount != endorsementCount {
		s.failf("%d of %d endorsements have a rationale, expected all", rationaleCount, endorsementCount)
	}
}

// The leader and the ingress reach all validators, but twelve authors reach no quorum.
func TestPartialPartitionDelaysOnlyTheFirstVotes(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 16, byzantineCount: 1}, addRationales)
		leaders := s.listLeaders(len(s.nodes))
		unblockOutgoing, unblockIncoming := s.blockLinks(leaders[4:10], leaders[10:]), s.blockLinks(leaders[10:], leaders[4:10])
		s.runFor(5 * time.Second)
		s.commitAndCountRationales(leaders[0], 3*time.Second)
		if _, rationaleCount := s.commitAndCountRationales(leaders[0], time.Second); rationaleCount > 4 {
			s.failf("%d votes name a rationale, expected at most those of the 4 authors that reach a quorum", rationaleCount)
		}
		unblockOutgoing()
		unblockIncoming()
		s.runFor(3 * time.Second)
		s.requireCommitWithAllRationales(leaders[0], time.Second)
	})
}

// No validator is spare, and the f refusals do not prove that an author has exceeded its budget.
func TestOneRefusingHolderWithoutASpareStopsNoCommit(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 4, byzantineCount: 1}, addRationales)
		ingress, refuser := s.nodes[0], s.nodes[1]
		s.nodes[3].kill()
		s.runFor(5 * time.Second)
		s.requireCommitWithAllRationales(ingress, 2*time.Second)
		s.runFor(time.Second)
		isRefusing := true
		refuser.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			offer, author := message.GetRationale().GetOffer(), s.nodes[sender].process
			if offer == nil || !isRefusing {
				return message
			}
			reply := &pb.RationaleReply{ShardRoot: offer.GetBundle().GetEncoding().GetShardRoot(), Progress: pb.RationaleProgress_RATIONALE_PROGRESS_OVER_BUDGET}
			author.RunAfter(time.Millisecond, func() {
				author.handler.HandleMessage(refuser.validator, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: &pb.RationaleMessage{Body: &pb.RationaleMessage_Reply{Reply: reply}}}})
			})
			return nil
		})
		s.commitAndCountRationales(ingress, time.Second)
		isRefusing = false
		s.runFor(3 * time.Second)
		s.requireCommitWithAllRationales(ingress, 2*time.Second)
	})
}

func TestStalledDispersalEndsBeforeTheDecisionDeadline(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		const deadline = 5 * time.Second
		var late *node
		s.startClusterWithConfig(committee{validatorCount: 4, byzantineCount: 1}, func(p *process, config *replica.Config) {
			addRationales(p, config)
			judgeCase := config.Judge
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				if p.node != late {
					judgeCase(judged, done)
					return
				}
				p.RunAfter(deadline-time.Second, func() { judgeCase(judged, done) })
			}
			editParameters(func(parameters *pb.Parameters) {
				parameters.JudgeTimeoutMs, parameters.DecisionDeadlineMs = deadline.Milliseconds(), deadline.Milliseconds()
			})(p, config)
		})
		// The commit needs one late vote, and the ledger extends no deadline for f validators.
		leaders := s.listLeaders(len(s.nodes))
		leaders[3].kill()
		late = leaders[1]
		s.runFor(30 * time.Second) // The ledger no longer expects the killed validator.
		s.network.dropsMessage = isRationaleMessage
		s.commitAndCountRationales(leaders[0], time.Minute)
	})
}

// Each bundle of the backlog takes less than the timeout of a bundle.
func TestBacklogOfSlowBundlesDelaysVotesBriefly(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) { n.hotBytes, n.editConfig = 1<<30, addRationales }, nil)
		s.startNodes()
		s.checkCommitResumes()
		for _, n := range s.nodes {
			p, handler := n.process, n.process.handler
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if message.GetRationale().GetOffer() == nil {
					return message
				}
				p.RunAfter(1500*time.Millisecond, func() { handler.HandleMessage(sender, message) })
				return nil
			})
			for index := range 8 {
				p.store.QueueRationale(storage.QueuedRationale{Ciphertext: append(make([]byte, ledger.MaxRationaleBundleBytes/2), byte(index))})
			}
		}
		if _, rationaleCount := s.commitAndCountRationales(s.nodes[0], 7*time.Second); rationaleCount > 0 {
			s.failf("%d votes name a rationale, expected 0", rationaleCount)
		}
	})
}

// The time without an ordering quorum does not count toward a timeout, and the lost offers are repeated in time.
func TestVotesKeepTheirRationalesAcrossALossOfTheQuorum(t *testing.T) {
	for _, durationMs := range []int{300, 500, 700, 1000, 2000, 3000, 3500, 4100, 5100, 6100, 7100, 20_000} { // The heal falls into different phases of the polls.
		duration := time.Duration(durationMs) * time.Millisecond
		t.Run(duration.String(), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startClusterWithConfig(committee{validatorCount: 4}, addRationales)
				s.runFor(time.Second)
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if !isRationaleMessage(message) {
						return false
					}
					s.network.dropsMessage = func(*pb.PeerMessage) bool { return true }
					s.runAfter(duration, func() { s.network.dropsMessage = nil })
					return true
				}
				s.requireCommitWithAllRationales(s.nodes[0], duration+5*time.Second)
			})
		})
	}
}

func TestSlowRoundsCauseNoOmissionOfRationales(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 4}, addRationales)
		applyFault(s.nodes, func(n *node) { n.drawSyncTime = func() time.Duration { return 500 * time.Millisecond } }, nil)
		for range 3 {
			s.submitAtRate(4, 2*time.Second, requestOptions{})
			s.requireCommitWithAllRationales(s.nodes[0], time.Minute)
		}
	})
}

// After the heal, the current leader and the next f finalize nothing, with the largest backoff. No bundle becomes durable either.
func TestCommitsResumeDespiteFaultyLeadersAndAStalledDispersal(t *testing.T) {
	for _, members := range []committee{
		{validatorCount: 16, byzantineCount: 5, leaderTimeoutMs: 700},
		{validatorCount: 16, byzantineCount: 5, leaderTimeoutMs: 987},
		{validatorCount: 16, byzantineCount: 1, leaderTimeoutMs: 2494},
	} {
		t.Run(fmt.Sprint(members.leaderTimeoutMs), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.network.baseLatency = 50 * time.Millisecond
				s.startClusterWithConfig(members, addRationales)
				s.maximizeBackoff()
				healPartition := s.partition(s.nodes[:len(s.nodes)/2])
				s.runFor(7 * time.Second)
				leaders, lastFaultyTerm := s.listLeaders(members.byzantineCount+2), s.getTerm()+uint64(members.byzantineCount)
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
					return isRationaleMessage(message) || header.GetTerm() <= lastFaultyTerm && header.GetRound() >= 3
				}
				healPartition()
				s.commitAndCountRationales(leaders[len(leaders)-1], commitDeadline)
			})
		})
	}
}
