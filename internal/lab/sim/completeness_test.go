package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// runUntilComplete stops at the first report of a complete history, whether or not the node is ready.
func (n *node) runUntilComplete() {
	n.runUntil(repairTimeout, 100*time.Microsecond, func() error {
		if status := n.process.replica.GetStatus(); !status.GetHistoryComplete() {
			return errors.New("history_complete is false")
		}
		return nil
	})
}

func (n *node) delayEvidence(delay time.Duration) {
	n.trackFault(applyFault([]*node{n}, func(n *node) { n.evidenceDelay = delay }, func(n *node) { n.evidenceDelay = 0 }))
}

// captureDurableShards returns a check that the state which a power loss would leave now has the shard of each decision.
func (n *node) captureDurableShards() (checkShards func()) {
	store, _ := n.checker.recoverDurableState(n.process)
	return func() {
		if len(n.checker.entries) == 0 {
			n.failf("the log is empty, expected at least one decision")
		}
		for _, entry := range n.checker.entries {
			if !n.process.hasShard(store, entry.Entry.GetEpoch(), entry.Entry.GetDecision().GetEncoding()) {
				n.failf("%v reported a complete history without a durable shard of entry %d", n, entry.Index)
			}
		}
	}
}

func TestCompleteHistoryHasDurableShardsOfDecisions(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.submitAtRate(10, time.Second, requestOptions{})
		s.runUntilAnswered()
		target := s.getLeader(s.getTerm() + 2)
		target.eraseDisk()
		target.delayEvidence(1500 * time.Millisecond) // Otherwise the archive's builder has the shards long before the report.
		target.start()
		s.runUntil(repairTimeout, 100*time.Microsecond, target.findStatusError)
		target.captureDurableShards()()
	})
}

func TestEmptyDiskIsIncompleteBeforeItCatchesUp(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runUntilAnswered()
		target := s.getLeader(s.getTerm() + 2)
		target.eraseDisk()
		target.start()
		target.runUntilComplete()
		target.captureDurableShards()()
	})
}

func TestCompleteHistoryHasDurableShardsOfStoredProposals(t *testing.T) {
	runScenario(t, func(s *simulation) {
		// Without a first decision, only pending proposals need a repair.
		s.createCluster(committee{validatorCount: 4})
		s.startNodes()
		s.runFor(2 * time.Second)
		s.submitPending(5, requestOptions{})
		target := s.getLeader(s.getTerm() + 2)
		target.eraseDisk()
		target.delayEvidence(300 * time.Millisecond)
		target.start()
		s.runUntil(repairTimeout, time.Millisecond, target.findStatusError)
		checkShards := target.captureDurableShards()
		s.runUntilAnswered()
		checkShards()
	})
}

// The repairs fail and are queued again throughout, so the node never holds the shard.
func TestRedundancyOmitsShardsWhoseRepairFails(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		target := s.getLeader(s.getTerm() + 2)
		s.trackFault(applyFault(s.nodes, func(n *node) { n.dropsPullRequests = true }, func(n *node) { n.dropsPullRequests = false }))
		target.eraseDisk()
		target.start()
		target.runUntilRedundancy(1)
		for range 200 {
			if redundancy := target.getArchiveStatus().GetLeastRedundancy(); redundancy != 1 {
				s.failf("least_redundancy is %d, expected 1", redundancy)
			}
			s.runFor(100 * time.Millisecond)
		}
	})
}

// Each pull of a shard from the hot tier fails only after 8 s.
func TestEmptyDiskWaitsForTheHotShardsOfOnlyOneSealedSegment(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongIdempotency: true})
		sealedSize := s.sealEntries(40)
		target := s.getLeader(s.getTerm() + 2)
		for _, n := range s.listOthers([]*node{target}) {
			n.dropReceived(func(message *pb.PeerMessage) bool {
				request := message.GetEvidence().GetPullRequest()
				return request != nil && request.EntryIndex != nil && request.GetEntryIndex() < sealedSize
			})
		}
		target.eraseDisk()
		target.start()
		// Without a snapshot, it has all entries and blocks when it begins to build.
		target.dropReceived(func(message *pb.PeerMessage) bool { return len(message.GetSyncResponse().GetSnapshotParts()) > 0 })
		s.runUntil(15*time.Second, pollInterval, target.findStatusError)
	})
}

// checkCompletenessDespiteWithheldShards drops the messages from one validator to another that isWithheld selects.
// Each shard is repaired after a delay, and by then the next one is missing.
func (s *simulation) checkCompletenessDespiteWithheldShards(isWithheld func(*pb.PeerMessage) bool) error {
	s.startCluster(committee{validatorCount: 4})
	s.startSteadyLoad(100 * time.Millisecond)
	target, author := s.nodes[0], s.nodes[1]
	s.runUntil(repairTimeout, pollInterval, target.findStatusError)
	target.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
		if sender == author.validator && isWithheld(message) {
			return nil
		}
		return message
	})
	s.submitAtRate(10, 3*time.Second, requestOptions{ingress: author})
	for end := s.now + 15*time.Second; s.now < end; s.submitAtRate(10, 100*time.Millisecond, requestOptions{ingress: author}) {
		if target.process.replica.GetStatus().GetHistoryComplete() {
			return nil
		}
	}
	return errors.New("history_complete is false for 15 s")
}

func TestHistoryIsCompleteAlthoughOneAuthorWithholdsItsRationaleShards(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) { requireNoError(s.checkCompletenessDespiteWithheldShards(isRationalePush)) })
}

func TestHistoryIsCompleteAlthoughOneIngressWithholdsItsShards(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		requireNoError(s.checkCompletenessDespiteWithheldShards(isEvidenceMessage))
	})
}

func isEvidenceMessage(message *pb.PeerMessage) bool { return message.GetEvidence() != nil }

func TestHistoryIsIncompleteIfAMissedShardIsNotRepaired(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		target := s.getLeader(s.getTerm() + 2)
		s.runUntil(repairTimeout, pollInterval, target.findStatusError)
		target.dropReceived(isEvidenceMessage)
		s.submit(requestOptions{ingress: s.getLeader(s.getTerm() + 1)}).waitForOutcome(commitDeadline)
		s.runFor(statesync.MissedShardTimeout)
		for range 100 {
			if s.runFor(100 * time.Millisecond); target.process.replica.GetStatus().GetHistoryComplete() {
				s.failf("%v reports a complete history without the shard", target)
			}
		}
	})
}
