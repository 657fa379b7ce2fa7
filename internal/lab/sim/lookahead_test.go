package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/net/blockstream"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const lookaheadLoadInterval = 30 * time.Millisecond

// countLookaheads returns the number of the node's proposals whose checkpoint it knew before their certificate.
func (n *node) countLookaheads() (count uint64) {
	for _, step := range n.process.replica.GetStatus().GetUsage().GetSteps() {
		for _, bucketCount := range step.GetBucketCounts() {
			if step.GetName() == "leader/lookahead" {
				count += bucketCount
			}
		}
	}
	return count
}

// runUntilLookahead returns the leader, once that has executed several further proposals ahead of their certificates.
func (s *simulation) runUntilLookahead() *node {
	leader := s.getLeader(s.getTerm())
	expected := leader.countLookaheads() + 3
	s.runUntil(commitDeadline, time.Millisecond, func() error {
		if count := leader.countLookaheads(); count < expected {
			return fmt.Errorf("%v has executed %d proposals ahead, expected %d", leader, count, expected)
		}
		return nil
	})
	return leader
}

// startLookaheadLoad makes the rounds longer than the jobs of the lookahead and than the block interval.
func (s *simulation) startLookaheadLoad() (stop func()) {
	s.network.baseLatency = 10 * time.Millisecond
	return s.startSteadyLoad(lookaheadLoadInterval)
}

// The followers never get the block at one height of the snapshot interval, which the leader has executed ahead.
// Without an early certificate, they also lack that of its parent, which the leader's ledger has executed.
func TestBlockThatTheLeaderExecutedAheadIsOrphanedWithoutATrace(t *testing.T) {
	t.Parallel()
	for _, heightOffset := range []uint64{0, 1, 2, snapshotIntervalBlocks - 1} {
		for _, dropsCertificate := range []bool{false, true} {
			t.Run(fmt.Sprintf("offset=%d/drops_certificate=%t", heightOffset, dropsCertificate), func(t *testing.T) {
				runScenario(t, func(s *simulation) {
					s.startCluster(committee{validatorCount: 4})
					stopLoad := s.startLookaheadLoad()
					leader, term := s.runUntilLookahead(), s.getTerm()
					height := leader.process.replica.GetStatus().GetHeight()
					orphanHeight := (height/snapshotIntervalBlocks+2)*snapshotIntervalBlocks + heightOffset
					s.network.dropsMessage = func(message *pb.PeerMessage) bool {
						header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
						certified := blockstream.FindCertificate(message).GetHeader()
						return header.GetTerm() == term && header.GetHeight() >= orphanHeight ||
							dropsCertificate && certified.GetTerm() == term && certified.GetHeight() == orphanHeight-1
					}
					s.runUntil(commitDeadline, time.Millisecond, func() error {
						if leader.process.store.GetHighestBlockHeight() < orphanHeight {
							return errors.New("the leader has not proposed the orphan")
						}
						return nil
					})
					heal := s.partition([]*node{leader})
					s.runFor(2 * time.Second)
					s.network.dropsMessage = nil
					heal()
					if successor := s.runUntilLookahead(); successor == leader {
						s.failf("%v still leads, expected another validator", leader)
					}
					stopLoad()
					s.runUntilAnswered()
					leader.runUntilRepaired()
				})
			})
		}
	}
}

func TestLookaheadContinuesAfterTheEndOfAnEpoch(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4}, 1)
		s.startLookaheadLoad()
		leader := s.runUntilLookahead()
		s.operator.changeMembership(spares, s.listOthers([]*node{leader})[:1])
		s.runUntilChanged()
		s.runFor(time.Second)
		s.runUntilLookahead()
	})
}

// A copy that executed a change of the configuration wrongly would cost the leader its term.
func TestLookaheadFollowsConfigurationChangesAndIsRenewed(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 4}, 0)
		term := s.getTerm()
		for range 3 { // The copy is replaced after a minute.
			stopLoad := s.startLookaheadLoad()
			s.runUntilLookahead()
			s.operator.changeConfiguration()
			s.runFor(time.Second)
			s.runUntilLookahead()
			stopLoad()
			s.runFor(35 * time.Second)
		}
		if s.getTerm() != term {
			s.failf("the term is %d, expected %d", s.getTerm(), term)
		}
	})
}

// The leader corrupts one proposal for all followers, which then lose power. A follower syncs a block with a wrong
// checkpoint before it can see the fault. It must not vote for it, or trust that checkpoint after its restart.
func TestInvalidProposalGetsNoVoteBeforeOrAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*pb.Block){
		"checkpoint": func(block *pb.Block) { block.Header.Checkpoint.LogSize += 1000 },
		"certificate": func(block *pb.Block) {
			parent := block.GetParentCertificate().GetHeader()
			parent.Checkpoint.LogSize += 1000
			parentID := signing.HashBlockHeader(parent)
			block.Header.ParentId = parentID[:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				s.startLookaheadLoad()
				leader := s.runUntilLookahead()
				leader.isByzantine, leader.staysDown = true, true
				followers := s.listOthers([]*node{leader})
				var invalid *pb.BlockProposal
				var invalidID signing.Digest
				for _, n := range followers {
					n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
						proposal := message.GetConsensus().GetProposal()
						if proposal == nil {
							if sender == leader.validator {
								return nil // Without the early certificate, the execution overlaps the write.
							}
							return message
						}
						if invalid == nil && proposal.GetBlock().GetHeader().GetHeight()%snapshotIntervalBlocks == 0 {
							invalid = proto.CloneOf(proposal)
							corrupt(invalid.GetBlock())
							invalidID = signing.HashBlockHeader(invalid.GetBlock().GetHeader())
						}
						if proposal.GetBlock().GetHeader().GetHeight() == invalid.GetBlock().GetHeader().GetHeight() {
							return wrapProposal(invalid)
						}
						return message
					})
				}
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if bytes.Equal(message.GetConsensus().GetVote().GetBlockId(), invalidID[:]) {
						s.failf("a validator voted for the block with a wrong %s", name)
					}
					return false
				}
				s.runUntil(commitDeadline, time.Millisecond, func() error {
					if invalid == nil {
						return errors.New("no proposal is corrupted")
					}
					return nil
				})
				s.runFor(50 * time.Millisecond)
				leader.cutPower()
				applyFault(followers, (*node).cutPower, (*node).start)()
				for range 20 {
					for _, n := range followers {
						n.process.handler.HandleMessage(leader.validator, wrapProposal(invalid))
					}
					s.runFor(10 * time.Millisecond)
				}
				for _, n := range followers {
					n.runUntilRepaired()
				}
			})
		})
	}
}

// Only the leader and the ingress get the certificate of the block with the attempt, and the next term drops that
// block.
func TestRollbackKeepsThePendingRequests(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		s.runFor(time.Second)
		term := s.getTerm()
		leader, ingress := s.getLeader(term), s.getLeader(term+3)
		hasExecuted := func(n *node) bool { return n.process.replica.GetStatus().GetPendingProposals() > 0 }
		isIsolated := false
		for _, n := range s.listOthers([]*node{leader, ingress}) {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				certified := message.GetConsensus().GetUpdate().GetCertificates().GetHighestCertificate().GetHeader()
				block := s.checker.blocks[signing.HashBlockHeader(certified)]
				isIsolated = isIsolated || hasExecuted(leader) || hasAttempt(block)
				isOrphanKnown := sender == leader.validator ||
					sender == ingress.validator && message.GetConsensus() != nil
				if isIsolated && isOrphanKnown && n.process.replica.GetStatus().GetTerm() == term {
					return nil
				}
				return message
			})
		}
		pending := s.submit(requestOptions{ingress: ingress, hedgeDelay: time.Minute})
		s.runUntil(time.Second, time.Millisecond, func() error {
			if !hasExecuted(ingress) {
				return errors.New("the ingress has not executed the attempt")
			}
			return nil
		})
		orphanHeight := ingress.process.replica.GetStatus().GetHeight() + 1
		leader.kill()
		outcome := pending.waitForOutcome(3 * time.Second)
		s.checker.checkReplicas()
		if s.checker.blocks[s.checker.finalizedIDs[orphanHeight-1]].GetHeader().GetTerm() == term {
			s.failf("block %d is of term %d, expected a later term", orphanHeight, term)
		}
		if outcome != pb.Outcome_OUTCOME_COMMITTED || pending.attemptCount != 1 {
			s.failf("%v is %v after %d attempts, expected a commit after 1", pending, outcome, pending.attemptCount)
		}
	})
}

func hasAttempt(block *proposedBlock) bool {
	return block != nil && len(ledger.DecodeBatch(block.GetPayload()).Attempts) > 0
}
