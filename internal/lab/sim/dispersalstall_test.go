package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// requireCommitWithAllRationales submits a valid proposal to ingress, and returns how many of its texts are inline.
func (s *simulation) requireCommitWithAllRationales(ingress *node, timeout time.Duration) (inlineCount int) {
	submitted := s.submit(requestOptions{ingress: ingress})
	if outcome := submitted.waitForOutcome(timeout); outcome != pb.Outcome_OUTCOME_COMMITTED {
		s.failf("the outcome is %v, expected a commit", outcome)
	}
	s.checker.checkReplicas()
	decision := s.checker.entries[submitted.receipt.GetEntry().GetIndex()]
	texts := s.listSignedTexts(decision)
	for _, text := range texts {
		if text.isInline() {
			inlineCount++
		}
	}
	if len(texts) < decision.Endorsers.Count() {
		s.failf("%d of %d endorsements have a rationale, expected all", len(texts), decision.Endorsers.Count())
	}
	return inlineCount
}

// requireCommitFromBatches is requireCommitWithAllRationales without any inline text.
func (s *simulation) requireCommitFromBatches(ingress *node, timeout time.Duration) {
	if inlineCount := s.requireCommitWithAllRationales(ingress, timeout); inlineCount > 0 {
		s.failf("%d texts are inline, expected all in batches", inlineCount)
	}
}

// The leader and the ingress reach all validators, but twelve authors reach no quorum.
func TestPartialPartitionDelaysOnlyTheFirstVotes(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 1})
		leaders := s.listLeaders(len(s.nodes))
		unblockOutgoing, unblockIncoming := s.blockLinks(leaders[4:10], leaders[10:]), s.blockLinks(leaders[10:], leaders[4:10])
		s.runFor(5 * time.Second)
		s.requireCommitWithAllRationales(leaders[0], 3*time.Second)
		if s.requireCommitWithAllRationales(leaders[0], time.Second) == 0 {
			s.failf("no text is inline, expected those of the authors that reach no quorum")
		}
		unblockOutgoing()
		unblockIncoming()
		s.runFor(3 * time.Second)
		s.requireCommitFromBatches(leaders[0], time.Second)
	})
}

// No validator is spare, so no batch becomes durable.
func TestOneRefusingHolderWithoutASpareStopsNoCommit(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, byzantineCount: 1})
		ingress, refuser := s.nodes[0], s.nodes[1]
		s.nodes[3].kill()
		s.runFor(5 * time.Second)
		s.requireCommitWithAllRationales(ingress, 2*time.Second)
		s.runFor(time.Second)
		isRefusing := true
		refuser.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			if isRefusing && isRationalePush(message) {
				return nil
			}
			return message
		})
		s.requireCommitWithAllRationales(ingress, 1500*time.Millisecond)
		s.requireCommitWithAllRationales(ingress, time.Second)
		isRefusing = false
		s.runFor(3 * time.Second)
		s.requireCommitFromBatches(ingress, 2*time.Second)
	})
}

func TestStalledDispersalEndsBeforeTheDecisionDeadline(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		const deadline = 5 * time.Second
		var late *node
		s.startClusterWithConfig(committee{validatorCount: 4, byzantineCount: 1}, func(p *process, config *replica.Config) {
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
		s.network.dropsMessage = isRationalePush
		s.requireCommitWithAllRationales(leaders[0], time.Minute)
	})
}

// Each bundle of the backlog takes less than the timeout of a bundle.
func TestBacklogOfSlowBundlesDelaysVotesBriefly(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) { n.hotBytes = 1 << 30 }, nil)
		s.startNodes()
		s.checkCommitResumes()
		for _, n := range s.nodes {
			p, handler := n.process, n.process.handler
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if !isRationalePush(message) {
					return message
				}
				p.RunAfter(1500*time.Millisecond, func() { handler.HandleMessage(sender, message) })
				return nil
			})
			for index := range 8 {
				p.store.QueueRationale(storage.QueuedRationale{Ciphertext: append(make([]byte, ledger.MaxRationaleBundleBytes/2), byte(index))})
			}
		}
		s.requireCommitWithAllRationales(s.nodes[0], 7*time.Second)
	})
}

// The time without an ordering quorum does not count toward a timeout.
func TestVotesKeepTheirRationalesAcrossALossOfTheQuorum(t *testing.T) {
	t.Parallel()
	for _, durationMs := range []int{300, 500, 700, 1000, 2000, 3000, 3500, 4100, 5100, 6100, 7100, 20_000} { // The heal falls into different phases of the timers.
		duration := time.Duration(durationMs) * time.Millisecond
		t.Run(duration.String(), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				s.runFor(time.Second)
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if !isRationalePush(message) {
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

func TestSlowRoundsPutNoTextsIntoBallots(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) { n.drawSyncTime = func() time.Duration { return 500 * time.Millisecond } }, nil)
		for range 3 {
			s.submitAtRate(4, 2*time.Second, requestOptions{})
			s.requireCommitFromBatches(s.nodes[0], time.Minute)
		}
	})
}

// After the heal, the current leader and the next f finalize nothing, with the largest backoff. No bundle becomes durable either.
func TestCommitsResumeDespiteFaultyLeadersAndAStalledDispersal(t *testing.T) {
	t.Parallel()
	for _, members := range []committee{
		{validatorCount: 16, byzantineCount: 5, leaderTimeoutMs: 700},
		{validatorCount: 16, byzantineCount: 5, leaderTimeoutMs: 987},
		{validatorCount: 16, byzantineCount: 1, leaderTimeoutMs: 2494},
	} {
		t.Run(fmt.Sprint(members.leaderTimeoutMs), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.network.baseLatency = 50 * time.Millisecond
				s.startCluster(members)
				s.maximizeBackoff()
				healPartition := s.partition(s.nodes[:len(s.nodes)/2])
				s.runFor(7 * time.Second)
				leaders, lastFaultyTerm := s.listLeaders(members.byzantineCount+2), s.getTerm()+uint64(members.byzantineCount)
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
					return isRationalePush(message) || header.GetTerm() <= lastFaultyTerm && header.GetRound() >= 3
				}
				healPartition()
				s.requireCommitWithAllRationales(leaders[len(leaders)-1], commitDeadline)
			})
		})
	}
}
