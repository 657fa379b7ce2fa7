package evidence

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// renewSubmission returns another attempt with the same evidence.
func (c *cluster) renewSubmission(s submission, expiresAtMs int) submission {
	return s.withProposal(signProposal(c.fixture, s.attempt.GetSignedProposal().GetProposal(), int64(expiresAtMs)))
}

func TestPushFloodNeitherEvictsNorDelaysAnotherPeer(t *testing.T) {
	c := newCluster(t, 7)
	target := c.nodes[1]
	target.memory.unordered.capacity = 32 << 20
	earlier := c.nodes[0].pushNewBundle()
	flood := c.nodes[6].prepareSubmission(c.newBundle())
	for index := range 10_000 {
		target.HandleMessage(5+index%2, c.renewSubmission(flood, index).buildPush(1))
	}
	heldBytes, jobCount := target.memory.held.usedBytes, target.computeJobs.countJobs()
	if heldBytes > target.memory.unordered.capacity*81/100 || jobCount < 1000 {
		t.Fatalf("node holds %d bytes in %d jobs, expected a backlog of four fifths of the budget", heldBytes, jobCount)
	}
	// The push waits for the running jobs, but not for the queued ones.
	s := c.nodes[0].pushNewBundle()
	target.expectComplete(s)
	if jobCount := target.computeJobs.countJobs(); jobCount < 900 || target.records[earlier.id].held == nil {
		t.Fatalf("%d jobs remain, expected the flood to be queued and the earlier bundle to be held", jobCount)
	}
	c.runFor(target.evidenceTimeout + sweepInterval)
	target.expectIdle()
}

func TestOneIngressCanCarryThePeakWithSlowJudges(t *testing.T) {
	require.SkipIfShort(t)
	c := newCluster(t, 64)
	n := c.nodes[1]
	n.codec.cache = newItemCache(0) // Each copy of the bundle then stands for a unique one.
	s := c.nodes[0].prepareSubmission(c.newBundle(bundle.Item{Name: "log", Kind: "blob", Content: generateRandomBytes(0, 45_000)}))
	const pendingCount = 5 * 4000
	for index := range pendingCount {
		renewed := c.renewSubmission(s, index)
		n.HandleMessage(0, wrapPushes(renewed.buildSharedPush(1)))
		c.runFor(250 * time.Microsecond)
		n.Retain(renewed.id)
	}
	if len(n.bundles) != pendingCount || n.appendCount != pendingCount {
		t.Fatalf("node has %d bundles and %d shards, expected %d", len(n.bundles), n.appendCount, pendingCount)
	}
}

func TestUnorderedShardsCannotFillTheDisk(t *testing.T) {
	c := newCluster(t, 4)
	target := c.nodes[1]
	flood := c.nodes[3].prepareSubmission(c.newBundle(bundle.Item{Name: "dump", Kind: "blob", Content: generateRandomBytes(0, 2<<20)}))
	flood.encoded.pushed = nil
	var last submission
	for index := range 100 {
		last = c.renewSubmission(flood, index)
		target.HandleMessage(3, last.buildPush(1))
		c.runFor(time.Millisecond)
	}
	if target.appendCount != maxUnorderedShardBytes>>20 {
		t.Fatalf("node appended %d shards of 1 MiB, expected %d", target.appendCount, maxUnorderedShardBytes>>20)
	}
	target.expectComplete(c.nodes[0].pushNewBundle())
	target.expectNotifications(last)
	target.Retain(last.id)
	c.runFor(time.Millisecond)
	target.expectNotifications(last, "shard")
}

func TestRequestFloodIsBoundedPerPeer(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].pushNewBundle()
	servedCounts := make([]int, 4)
	c.intercept = func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
		if message.GetPullResponse().GetShard() != nil {
			servedCounts[to]++
		}
		return 0, false
	}
	request := &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{
		PullRequest: &pb.PullRequest{Target: &pb.PullRequest_ShardRoot{ShardRoot: s.encoded.Encoding.GetShardRoot()}},
	}}
	for range 10 * maxQueuedRequests {
		c.nodes[1].HandleMessage(3, request)
	}
	c.nodes[1].HandleMessage(2, request)
	c.runFor((maxRunningDiskJobs + 2) * jobDuration)
	if servedCounts[2] != 1 {
		t.Fatal("the other peer's request waited behind the flood")
	}
	c.runFor(time.Second)
	if servedCounts[3] != maxQueuedRequests {
		t.Fatalf("node served %d requests of the flood, expected %d", servedCounts[3], maxQueuedRequests)
	}
}

func TestServedBytesAreBoundedPerPeer(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].pushNewBundle(bundle.Item{Name: "dump", Kind: "blob", Content: generateRandomBytes(0, 1<<20)})
	c.sentBytes = 0
	for range 200 {
		c.nodes[1].HandleMessage(3, &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{
			PullRequest: &pb.PullRequest{Target: &pb.PullRequest_AttemptId{AttemptId: s.id[:]}},
		}})
	}
	c.runFor(sweepInterval / 2)
	if c.sentBytes < maxServedBytes-2<<20 || c.sentBytes > maxServedBytes+2<<20 {
		t.Fatalf("node sent %d bytes, expected about %d", c.sentBytes, maxServedBytes)
	}
}

func TestNonexistentEvidenceDoesNotDelayOtherFetches(t *testing.T) {
	c := newCluster(t, 7)
	target := c.nodes[1]
	c.nodes[6].isStopped = true
	c.intercept = dropPushesTo(1)
	s := c.nodes[0].pushNewBundle()
	missing := c.nodes[6].prepareSubmission(c.newBundle())
	for index := range 2 * maxWaitingPulls {
		renewed := c.renewSubmission(missing, index)
		target.Require(renewed.id, renewed.attempt, validatorset.New(6), false)
	}
	c.requireFor(2*requireInterval, s, validatorset.NewRange(6), false, target)
	target.expectComplete(s)
	if target.pulls.CountActive() > maxActiveFetches || len(target.speculativeFetches.waiting) > maxWaitingPulls {
		t.Fatalf("node has %d pulls and %d waiting fetches", target.pulls.CountActive(), len(target.speculativeFetches.waiting))
	}
}

func TestEveryRetrievalEndsInAPartition(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].pushNewBundle()
	c.nodes[1].Release(s.id)
	c.intercept = func(int, int, *pb.EvidenceMessage) (time.Duration, bool) { return 0, false }
	const retrievalCount = maxActiveRetrievals + maxWaitingPulls + 10
	var unavailableCount, overloadedCount int
	for range retrievalCount {
		c.nodes[1].Retrieve(makeEntry(s.encoded.Encoding, nil), func(_ *bundle.Bundle, err error) {
			if errors.Is(err, ErrUnavailable) {
				unavailableCount++
			} else if errors.Is(err, ErrOverloaded) {
				overloadedCount++
			}
		})
	}
	c.runFor(2 * shardPullTimeout)
	if unavailableCount != maxActiveRetrievals || unavailableCount+overloadedCount != retrievalCount {
		t.Fatalf("%d retrievals were unavailable and %d overloaded, of %d", unavailableCount, overloadedCount, retrievalCount)
	}
	c.nodes[1].expectIdle()
}

func FuzzHandleMessage(f *testing.F) {
	seedCluster := newCluster(f, 4)
	s := seedCluster.nodes[0].prepareSubmission(seedCluster.newBundle())
	for _, message := range []*pb.EvidenceMessage{
		s.buildPush(1),
		wrapPushes(&pb.Push{}, getFirstPush(s.buildPush(1))),
		wrapPushes(&pb.Push{Attempt: signing.Marshal(s.attempt), Packed: []byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff")}),
		{Body: &pb.EvidenceMessage_PullRequest{PullRequest: &pb.PullRequest{Target: &pb.PullRequest_AttemptId{AttemptId: s.id[:]}}}},
		{Body: &pb.EvidenceMessage_PullResponse{PullResponse: &pb.PullResponse{RequestId: 1, Packed: s.encoded.pushed}}},
		{Body: &pb.EvidenceMessage_PullResponse{PullResponse: &pb.PullResponse{RequestId: 2, Shard: s.encoded.shards[3]}}},
	} {
		f.Add(signing.Marshal(message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := new(pb.EvidenceMessage)
		if signing.Unmarshal(encoded, message) != nil {
			return
		}
		c := newClusterOf(t, seedCluster.fixture)
		c.nodes[3].isStopped = true
		target := c.nodes[1]
		for range 3 { // The message meets a bundle pull and a shard pull.
			c.requireFor(600*time.Millisecond, s, c.getAllValidators(), false, target)
			target.HandleMessage(3, message)
		}
		c.nodes[0].pushSubmission(s)
		target.expectComplete(s)
		target.Release(s.id)
		c.runFor(target.evidenceTimeout + sweepInterval)
		target.expectIdle()
	})
}
