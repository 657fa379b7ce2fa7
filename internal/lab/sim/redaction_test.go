package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// leakRequestID marks the requests of checkWithheld, whose responses reach no replica.
const leakRequestID = math.MaxUint64

// markerSize bytes of compressed data identify a shard.
const markerSize = 32

// leakedBundle is a decision with a marker of each of its shards.
type leakedBundle struct {
	*request
	markers   [][]byte
	shardSize int
}

func (s *simulation) decideLeak() *leakedBundle {
	leaked := &leakedBundle{request: s.submit(requestOptions{})}
	s.runFor(3 * time.Second)
	for _, n := range s.nodes[:s.committee.validatorCount] {
		var own, others []byte
		for _, decision := range s.checker.entries {
			root, _ := signing.DecodeDigest(decision.Entry.GetDecision().GetEncoding().GetShardRoot())
			if shard, _ := n.process.store.GetShard(root); decision.ProposalID == leaked.proposalID {
				own = shard.GetData()
			} else {
				others = append(others, shard.GetData()...)
			}
		}
		leaked.shardSize = len(own)
		isShared := func(word []byte) bool { return bytes.Contains(others, word) }
		for slices.ContainsFunc(slices.Collect(slices.Chunk(own[:markerSize], 8)), isShared) {
			own = own[markerSize:]
		}
		leaked.markers = append(leaked.markers, own[:markerSize])
	}
	return leaked
}

// submitRedaction submits the redaction of an item that no other request has.
func (l *leakedBundle) submitRedaction() {
	items := slices.DeleteFunc(slices.Clone(l.source.Bundle.Manifest.GetItems()), func(item *pb.Item) bool {
		return slices.ContainsFunc(l.requests, func(other *request) bool {
			return other != l.request && bytes.Contains(signing.Marshal(other.source.Bundle.Manifest), item.GetDigest())
		})
	})
	l.operator.submitChange(require.Value(l.operator.state.DraftRedaction("leak", [][]byte{items[0].GetDigest()}, l.receipt.GetEntry())))
}

func (l *leakedBundle) redactBundle() {
	l.submitRedaction()
	l.runUntilChanged()
	l.runFor(2 * time.Second)
}

func (s *simulation) isRedacted(entry *pb.Entry) bool {
	_, isFound := governance.SearchRedactedBundle(s.operator.state.RedactedBundles, entry.GetIndex())
	return isFound
}

// listRequests returns a request of each type that returns stored data, and reads that cover all objects of n.
func (l *leakedBundle) listRequests(n *node) []*pb.PeerMessage {
	entry := l.receipt.GetEntry()
	var messages []*pb.PeerMessage
	for _, index := range []*uint64{nil, new(entry.GetIndex()), new(entry.GetIndex() + 1)} {
		request := &pb.PullRequest{RequestId: leakRequestID, Target: &pb.PullRequest_ShardRoot{ShardRoot: entry.GetDecision().GetEncoding().GetShardRoot()}, EntryIndex: index}
		messages = append(messages, &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{PullRequest: request}}}})
	}
	for _, request := range []*pb.SyncRequest{
		{Body: &pb.SyncRequest_Entries{Entries: &pb.EntryRangeRequest{FirstIndex: entry.GetIndex(), Count: 1, LogSize: entry.GetIndex() + 1}}},
		{Body: &pb.SyncRequest_Blocks{Blocks: &pb.BlockRangeRequest{LastHeight: entry.GetHeight(), Count: 10}}},
	} {
		request.RequestId = leakRequestID
		messages = append(messages, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
	}
	length := uint64(l.shardSize / 2)
	for _, name := range n.listSegmentObjects() {
		segment := format.DecodeTrailer(readFile(n.bucket.files, name)).GetSegment()
		if entry.GetIndex() < segment.GetFirstIndex() || entry.GetIndex() >= segment.GetEndIndex() {
			continue
		}
		for offset := uint64(0); offset < segment.GetHeader().GetOffset(); offset += length - markerSize {
			messages = append(messages, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadRequest{ReadRequest: &pb.SegmentReadRequest{
				RequestId: leakRequestID, ShardCount: segment.GetShardCount(), Number: segment.GetNumber(),
				HeaderRoot: segment.GetHeader().GetEncoding().GetShardRoot(), Offset: offset, Length: length,
			}}}}})
		}
	}
	return messages
}

// isServedBy reports whether n sends a peer a marker.
func (l *leakedBundle) isServedBy(n *node) (isServed bool) {
	l.network.dropsMessage = func(message *pb.PeerMessage) bool {
		if max(message.GetEvidence().GetPullResponse().GetRequestId(), message.GetArchive().GetReadResponse().GetRequestId(), message.GetSyncResponse().GetRequestId()) != leakRequestID {
			return false
		}
		encoded := signing.Marshal(message)
		isServed = isServed || slices.ContainsFunc(l.markers, func(marker []byte) bool { return bytes.Contains(encoded, marker) })
		return true
	}
	for _, message := range l.listRequests(n) {
		n.getRunning().handler.HandleMessage((n.getRunning().self+1)%l.committee.validatorCount, message)
		l.runFor(time.Millisecond) // A burst would exceed the limit on queued reads.
	}
	l.runFor(time.Second)
	l.network.dropsMessage = nil
	return isServed
}

func (l *leakedBundle) checkServed(situation string, nodes []*node, expected bool) {
	for _, n := range nodes {
		if l.isServedBy(n) != expected {
			l.failf("%s: %v serves a shard: %v, expected %v", situation, n, !expected, expected)
		}
	}
}

// The final checks of the scenario read every other bundle from the rebuilt objects.
func TestRedactedBundleIsServedToNoPeer(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)
		members, stopLoad := s.nodes[:4], s.startSteadyLoad(archiveLoadInterval)
		s.runFor(time.Second)
		sealed := s.decideLeak()
		s.runUntilEvicted(members)
		sealed.checkServed("sealed", members, true)
		sealed.redactBundle()
		sealed.checkServed("sealed and redacted", members, false)

		restartBuckets := s.stopBuckets(members)
		hot := s.decideLeak()
		stopLoad()
		hot.checkServed("hot", members, true)
		hot.redactBundle()
		hot.checkServed("hot and redacted", members, false)
		members[0].cutPower()
		members[0].start()
		hot.checkServed("during replay", members[:1], false)
		members[1].eraseDisk()
		members[1].start()
		restartBuckets()
		stopLoad = s.startSteadyLoad(archiveLoadInterval)
		members[1].runUntilRepaired()

		// The seal needs the validator that has no shard of the bundle.
		restartBuckets = s.stopBuckets(members[3:])
		s.runUntilSealed(members[0], hot.receipt.GetEntry().GetIndex())
		restartBuckets()
		stopLoad()
		members[3].runUntilRepaired()
		members[2].eraseDisk()
		members[2].start()
		sealed.checkServed("on an empty disk", members[2:3], false)
		members[2].runUntilRepaired()

		s.operator.changeMembership(spares, members[:1])
		s.runUntilHandedOver()
		for _, leaked := range []*leakedBundle{sealed, hot} {
			leaked.checkServed("after a handover", s.nodes, false)
		}
		members[0].retire()
		for _, n := range members[1:] {
			n.eraseDisk()
			n.eraseBucket()
			n.start()
			n.runUntilRepaired()
		}
	})
}

func (s *simulation) runUntilSealed(n *node, index uint64) {
	s.runUntil(repairTimeout, pollInterval, func() error {
		if status := n.getArchiveStatus(); status.GetSealedLogSize() <= index {
			return fmt.Errorf("%v has not sealed entry %d; its status is {%v}", n, index, status)
		}
		return nil
	})
}
