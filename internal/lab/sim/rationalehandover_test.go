package sim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func (n *node) hasDurableRationale(decision *verify.Decision, author int) bool {
	return n.findRationale(decision, author) == nil
}

// checkRationales requires that one of holders can read the rationale of each of the author's endorsements, unless it is redacted.
func (s *simulation) checkRationales(decisions []*verify.Decision, author *node, holders []*node) {
	checkedCount := 0
	for _, decision := range decisions {
		endorsers, _ := validatorset.Decode(decision.Entry.GetDecision().GetVotes().GetEndorsedBy(), s.committee.validatorCount)
		if decision.Entry.GetEpoch() != genesis.Epoch || !endorsers.Contains(author.validator) {
			continue
		}
		checkedCount++
		isStored := slices.ContainsFunc(holders, func(n *node) bool { return n.hasDurableRationale(decision, author.validator) })
		if expected := !s.isRedacted(decision.Entry); isStored != expected {
			s.failf("the rationale of %v on entry %d is stored: %t, expected %t", author, decision.Index, isStored, expected)
		}
	}
	if checkedCount == 0 {
		s.failf("%v has endorsed no entry", author)
	}
}

func (s *simulation) startClusterWithRationales(validatorCount, spareCount int) (spares []*node) {
	spares = s.createGrowingCluster(committee{validatorCount: validatorCount, retention: longRetention}, spareCount)
	s.startNodes()
	s.checkCommitResumes()
	return spares
}

func TestSuccessorTakesOverUnsealedRationalesThatAreNotRedacted(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithRationales(4, 1)
		for _, n := range s.nodes[1:] {
			n.judgeLatency += 200 * time.Millisecond // Each entry has the vote of validator 0.
		}
		s.decideLeak().redactBundle()
		s.checkCommitResumes()
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilHandedOver()
		s.nodes[0].retire()
		s.checkRationales(s.checker.entries, s.nodes[0], spares)
	})
}

func TestDepartedValidatorWithholdsItsLateVoteOnARedactedEntry(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				spares := s.startClusterWithRationales(7, 1)
				s.nodes[0].judgeLatency += delay
				s.decideLeak().redactBundle()
				s.operator.changeMembership(spares, s.nodes[:1])
				s.runUntilHandedOver()
				s.nodes[0].retire()
				for _, decision := range s.checker.entries {
					if s.isRedacted(decision.Entry) && spares[0].hasDurableRationale(decision, 0) {
						s.failf("the successor has the rationale of redacted entry %d", decision.Index)
					}
				}
			})
		})
	}
}

func TestEvictedRationalesSurviveTheDepartureOfTwoAdjacentValidators(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithRationales(10, 2)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes[:2])
		stopLoad()
		s.operator.changeMembership(spares, s.nodes[:2])
		s.runUntilHandedOver()
		for _, departed := range s.nodes[:2] {
			departed.retire()
		}
		for _, departed := range s.nodes[:2] {
			s.checkRationales(s.checker.entries, departed, s.nodes[2:])
		}
	})
}

func TestRationalesSurviveTheRemovalOfALostValidatorAndTheLossOfItsSuccessor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(8, 0)
		lost, successor, entryCount := s.nodes[2], s.nodes[7], s.sealEntries(20)
		s.runFor(10 * time.Second)
		lost.retire()
		s.operator.changeMembership(nil, []*node{lost})
		s.runUntilHandedOver()
		successor.eraseDisk()
		successor.eraseBucket()
		successor.start()
		s.runFor(40 * time.Second)
		for _, author := range []*node{lost, successor} {
			s.checkRationales(s.checker.entries[:entryCount], author, []*node{successor})
		}
	})
}

func TestObjectStoresWithDistinctShardsRestoreRationalesAfterGrowth(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithRationales(4, 1)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes[:4])
		stopLoad()
		entryCount := s.nodes[1].getArchiveStatus().GetFirstHotIndex()
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		for _, n := range s.nodes[:3] {
			n.eraseBucket()
		}
		s.runFor(time.Minute)
		for _, author := range s.nodes[:3] {
			s.checkRationales(s.checker.entries[:entryCount], author, []*node{author})
		}
	})
}

// startClusterWithFastJudge returns one spare. Each later entry has the vote of validator 0 while that runs.
func (s *simulation) startClusterWithFastJudge() (spares []*node) {
	spares = s.createGrowingCluster(committee{validatorCount: 7, retention: longRetention, snapshotInterval: 512}, 1)
	for index, n := range s.nodes {
		if index > 0 {
			n.judgeLatency += 200 * time.Millisecond
		}
	}
	s.startNodes()
	s.checkCommitResumes()
	s.checker.checkReplicas()
	return spares
}

// restartAcrossRemoval replaces validator 0 with spares while it is down, and restarts it after delay. beforeRemoval runs after the crash.
func (s *simulation) restartAcrossRemoval(spares []*node, delay time.Duration, beforeRemoval func()) {
	s.runFor(2 * time.Second)
	s.nodes[0].kill()
	s.nodes[0].staysDown = true
	beforeRemoval()
	s.operator.changeMembership(spares, s.nodes[:1])
	s.runUntilChanged()
	s.runFor(delay)
	s.nodes[0].staysDown = false
	s.nodes[0].start()
	s.runUntilHandedOver()
	s.runFor(30 * time.Second)
	s.nodes[0].retire()
}

func TestValidatorThatRestartsAcrossItsRemovalHandsOverItsRationales(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithFastJudge()
		decisions := s.checker.entries
		s.restartAcrossRemoval(spares, 0, func() {})
		s.checkRationales(decisions, s.nodes[0], spares)
	})
}

func TestValidatorThatMissesARedactionHandsOverOnlyTheOtherRationales(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithFastJudge()
		unredacted := s.checker.entries[len(s.checker.entries)-1]
		s.runFor(2 * time.Second)
		s.restartAcrossRemoval(spares, 0, s.decideLeak().redactBundle)
		for _, decision := range s.checker.entries {
			if s.isRedacted(decision.Entry) && spares[0].hasDurableRationale(decision, 0) {
				s.failf("the successor has the rationale of redacted entry %d", decision.Index)
			}
		}
		if !spares[0].hasDurableRationale(unredacted, 0) {
			s.failf("the successor lacks the rationale of entry %d", unredacted.Index)
		}
	})
}

func TestRationalesOfALateHandoverSurviveTheLossOfTheSuccessor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithFastJudge()
		successor, decisions := spares[0], s.checker.entries
		s.restartAcrossRemoval(spares, time.Minute, func() {})
		s.checkRationales(decisions, s.nodes[0], spares)
		successor.eraseDisk()
		successor.eraseBucket()
		successor.start()
		s.runFor(time.Minute)
		if decision := decisions[len(decisions)-1]; !successor.hasDurableRationale(decision, 0) {
			s.failf("the successor has not restored the rationale of entry %d", decision.Index)
		}
	})
}

func TestRationalesSurviveTheLossOfTheSuccessorAtTheEndOfTheHandover(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(8, 0)
		departed, successor := s.nodes[7], s.nodes[0]
		for _, n := range s.nodes[:7] {
			n.judgeLatency += 200 * time.Millisecond // The next entry has the vote of departed.
		}
		s.checkCommitResumes()
		decisions := s.checker.entries
		s.operator.changeMembership(nil, []*node{departed})
		s.runUntil(repairTimeout, time.Millisecond, func() (err error) {
			for _, n := range s.nodes[:7] {
				if err = errors.Join(err, n.findStatusError()); err == nil && n.process.epoch.GetEpoch() == genesis.Epoch {
					err = fmt.Errorf("%v is in the first epoch", n)
				}
			}
			return err
		})
		departed.retire()
		successor.eraseDisk()
		successor.eraseBucket()
		successor.start()
		s.runFor(time.Minute)
		s.checkRationales(decisions, departed, []*node{successor})
	})
}

func TestRationaleOfAVoteThatIsOrderedAfterItsAuthorsCrashIsHandedOver(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithFastJudge()
		author, probe := s.nodes[0], s.submit(requestOptions{ingress: s.nodes[1]})
		obstacle, digest := errors.New("the author has not sent its vote and its check"), sha256.Sum256([]byte(formatRationale(0, probe.proposalID)))
		hasVoted := false
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if body, _ := ballot.Decode(message.GetBallot()); hasVoted && body.GetValidator() == 0 && len(body.GetRationaleAcknowledgements()) > 0 {
				obstacle = nil
			}
			hasVoted = hasVoted || slices.Contains(listRationaleDigests(message.GetBallot()), digest)
			return false
		}
		s.runUntil(commitDeadline, 100*time.Microsecond, func() error { return obstacle })
		s.network.dropsMessage = nil
		addInboundBlocks := func(count int) {
			for _, n := range s.nodes[1:] {
				s.network.links[n.index][author.index].blockCount += count
			}
		}
		addInboundBlocks(1)
		s.runUntilAnswered()
		decisions := s.checker.entries
		s.restartAcrossRemoval(spares, 0, func() { addInboundBlocks(-1) })
		s.checkRationales(decisions[len(decisions)-1:], author, spares)
	})
}

// Each liar answers at once, and takes no text.
func TestLyingMembersNeitherLoseNorStallTheHandoverOfRationales(t *testing.T) {
	t.Parallel()
	for _, isDurable := range []bool{false, true} {
		t.Run(fmt.Sprint("durable=", isDurable), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				spares := s.startGrowingCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention}, 1)
				decisions, departed, liar := []*verify.Decision{s.decideOne(), s.decideOne()}, s.nodes[0], s.nodes[1]
				departed.kill()
				s.operator.changeMembership(spares, s.nodes[:1])
				s.runUntilChanged()
				departed.start()
				s.runUntilHandedOver()
				liar.isByzantine = true
				liar.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
					if digest := message.GetRationale().GetHandover().GetPageDigest(); digest != nil {
						reply := &pb.RationaleMessage_HandoverReply{HandoverReply: &pb.RationaleHandoverReply{PageDigest: digest, IsQueued: true, IsDurable: isDurable}}
						liar.process.Send(sender, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: &pb.RationaleMessage{Body: reply}}})
						return nil
					}
					return message
				})
				end := applyFault(s.listOthers(s.nodes[:2]), func(n *node) { n.inboundDelay = 20 * time.Millisecond }, func(n *node) { n.inboundDelay = 0 })
				departed.queueRationales(decisions...)
				s.runFor(2 * dispersalDeadline)
				if end(); departed.getRunning().store.GetRationaleQueueUsage() > 0 {
					s.failf("the queue of %v is not empty", departed)
				}
				departed.retire()
				s.checkQueuedRationales(decisions, departed, spares[0])
			})
		})
	}
}

func TestDepartedLiarFillsNoQueue(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const burstBytes, textBytes = 4 << 20, 512 << 10
		spares := s.createGrowingCluster(committee{validatorCount: 4}, 1)
		applyFault(s.nodes, func(n *node) { n.hotBytes = 1 << 30 }, nil)
		s.startNodes()
		s.checkCommitResumes()
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilHandedOver()
		s.nodes[0].retire()
		member := s.nodes[1].process
		initialBytes := s.nodes[2].process.store.GetStoredBytes()
		for number := range 40 {
			digest := signing.Digest{byte(number)}
			text := &pb.HandedOverRationale{Ciphertext: append(make([]byte, textBytes), byte(number)), Height: 1 << 60}
			page := &pb.RationaleMessage_Handover{Handover: &pb.RationaleHandover{PageDigest: digest[:], Rationales: []*pb.HandedOverRationale{text}}}
			member.handler.HandleMessage(len(member.epoch.Validators), &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: &pb.RationaleMessage{Body: page}}})
			s.runFor(200 * time.Millisecond)
		}
		if addedBytes := s.nodes[2].process.store.GetStoredBytes() - initialBytes; addedBytes < burstBytes/2 || addedBytes > (burstBytes+2*textBytes)/2 {
			s.failf("a holder has stored %d bytes, expected about half of the burst of %d", addedBytes, burstBytes)
		}
		s.requireCommitFromBatches(s.nodes[1], time.Second)
	})
}
