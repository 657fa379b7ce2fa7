package evidence

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestRequirePullsADroppedPushFromAHolder(t *testing.T) {
	c := newCluster(t, 16)
	c.intercept = dropPushesTo(5)
	s := c.nodes[0].pushNewBundle()
	c.intercept = func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
		if message.GetPullRequest() != nil && to != 9 {
			t.Errorf("request went to node %d, expected the holder", to)
		}
		return 0, true
	}
	c.requireFor(time.Second, s, validatorset.New(9), false, c.nodes[5])
	c.nodes[5].expectComplete(s)
	if c.requestCount != 1 {
		t.Fatalf("node sent %d requests, expected 1", c.requestCount)
	}
}

func TestValidatorsOutsideAPanelPullFromDifferentMembers(t *testing.T) {
	c, panel, sources := newCluster(t, 16), validatorset.NewRange(8), validatorset.Set{}
	for _, n := range c.nodes[8:] {
		sources.Add(n.orderSources(panel)[0])
	}
	if sources != panel {
		t.Fatalf("first sources are %b, expected %b", sources[0], panel[0])
	}
}

func TestRequireWaitsForAQueuedPush(t *testing.T) {
	c := newCluster(t, 4)
	c.nodes[1].busyUntil[c.nodes[1].computeJobs.pool] = time.Second
	s := c.nodes[0].pushNewBundle()
	c.requireFor(2*time.Second, s, c.getAllValidators(), false, c.nodes[1])
	c.nodes[1].expectComplete(s)
	if c.requestCount != 0 {
		t.Fatalf("node sent %d requests", c.requestCount)
	}
}

func TestRequireChecksAHeldBundleWithoutRequests(t *testing.T) {
	c := newCluster(t, 16)
	s := c.nodes[0].pushNewBundle()
	n := c.findNode(s, false)
	c.requireFor(time.Second, s, c.getAllValidators(), true, n)
	n.expectNotifications(s, "bundle", "check", "shard")
	if c.requestCount != 0 {
		t.Fatalf("node sent %d requests", c.requestCount)
	}
}

// corruptResponse damages whatever a response carries.
func corruptResponse(response *pb.PullResponse) {
	for _, data := range [][]byte{response.GetPacked(), response.GetShard().GetData()} {
		if len(data) > 0 {
			data[len(data)/2] ^= 1
		}
	}
}

func TestFaultyHoldersCannotWithholdEvidence(t *testing.T) {
	for name, misbehave := range map[string]func(*pb.PullResponse) bool{
		"silent":  func(*pb.PullResponse) bool { return false },
		"corrupt": func(response *pb.PullResponse) bool { corruptResponse(response); return true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 64)
			c.intercept = dropPushesTo(63)
			s := c.nodes[0].pushNewBundle()
			// The correct validators have long forgotten the bundle; t faulty ones claim to hold it.
			for _, n := range c.nodes[:21] {
				n.Retain(s.id)
			}
			c.runFor(time.Minute)
			c.intercept = func(from, _ int, message *pb.EvidenceMessage) (time.Duration, bool) {
				return 0, from >= 21 || misbehave(message.GetPullResponse())
			}
			c.requireFor(2*time.Second, s, validatorset.NewRange(43), true, c.nodes[63])
			c.nodes[63].expectNotifications(s, "bundle", "check", "shard")
		})
	}
}

func TestFetchSucceedsOverSlowLinks(t *testing.T) {
	c := newCluster(t, 16)
	c.intercept = dropPushesTo(5)
	s := c.nodes[0].pushNewBundle()
	c.intercept = func(int, int, *pb.EvidenceMessage) (time.Duration, bool) { return 2 * time.Second, true }
	c.requireFor(6*time.Second, s, c.getAllValidators(), false, c.nodes[5])
	c.nodes[5].expectComplete(s)
}

func TestPullIsNotHedgedWithinTheLatenessOfAllPushes(t *testing.T) {
	const inboundDelay = 1500 * time.Millisecond
	for _, hasTimelyPush := range []bool{false, true} {
		c := newCluster(t, 16)
		receiver, s := c.nodes[5], c.nodes[0].prepareSubmission(c.newBundle())
		c.intercept = func(_, to int, _ *pb.EvidenceMessage) (time.Duration, bool) {
			if to == receiver.index {
				return inboundDelay, true
			}
			return 0, true
		}
		s.recipients.Readers.Remove(receiver.index)
		receiver.Retain(s.id)
		c.nodes[0].pushSubmission(s)
		if c.runFor(inboundDelay); hasTimelyPush {
			receiver.HandleMessage(1, c.nodes[1].prepareSubmission(c.newBundle()).buildPush(receiver.index))
		}
		c.requireFor(2*time.Second, s, s.recipients.Readers, false, receiver)
		if c.requestCount > 1 != hasTimelyPush {
			t.Errorf("with a timely push: %t, the pull took %d requests", hasTimelyPush, c.requestCount)
		}
		if !hasTimelyPush {
			receiver.expectComplete(s)
		}
	}
}

func TestPendingBundleIsRebuiltAfterAClusterRestart(t *testing.T) {
	for _, validatorCount := range []int{4, 16} {
		c := newCluster(t, validatorCount)
		for range 8 {
			c.nodes[0].pushNewBundle(sharedItem)
		}
		s := c.nodes[0].pushNewBundle(sharedItem)
		clear(c.nodes[1].shards)
		for index := range c.nodes {
			c.restartNode(index)
		}
		c.requireFor(time.Second, s, c.getAllValidators(), false, c.nodes...)
		for _, n := range c.nodes {
			n.expectComplete(s)
			if n.appendCount != 1 {
				t.Fatalf("node %d appended %d shards, expected one for its new acknowledgement", n.index, n.appendCount)
			}
		}
	}
}

func TestInvalidAttemptIsNeverCheckedNorRetried(t *testing.T) {
	for name, forge := range map[string]func(*cluster) submission{
		"shards of another bundle": func(c *cluster) submission {
			other, _ := c.nodes[0].codec.packBundle(c.newBundle())
			return c.nodes[0].forgeSubmission(c.newBundle(), other.complete)
		},
		"shards of nothing": func(c *cluster) submission { return c.nodes[0].forgeSubmission(c.newBundle(), nil) },
		"shards that omit a cached item": func(c *cluster) submission {
			for range 8 {
				c.nodes[0].pushNewBundle(sharedItem)
			}
			b := c.newBundle(sharedItem)
			_, sparse := c.nodes[0].codec.packBundle(b)
			return c.nodes[0].forgeSubmission(b, sparse)
		},
		"non-canonical manifest": func(c *cluster) submission {
			b := c.newBundle()
			verified, _ := c.nodes[0].codec.packBundle(b)
			verified.packed.manifest = append(verified.packed.manifest, 0x08, 0x01) // Repeats the version field.
			s := c.nodes[0].forgeSubmission(b, verified.packed.marshal())
			digest := signing.Hash("manifest", verified.packed.manifest)
			s.attempt.SignedProposal.Proposal.ManifestDigest = digest[:]
			s.encoded.pushed = verified.packed.marshal()
			return c.renewSubmission(s, 0)
		},
		"forged client signature": func(c *cluster) submission {
			s := c.nodes[0].prepareSubmission(c.newBundle())
			s.attempt.SignedProposal.ExpiresAtMs++
			return s.withProposal(s.attempt.GetSignedProposal())
		},
		"policy of another domain": func(c *cluster) submission {
			s := c.nodes[0].prepareSubmission(c.newBundle())
			s.attempt.PolicyDigest = c.fixture.Log.FindDomain("access").GetPolicyDigest()
			s.id = signing.HashAttempt(s.attempt)
			return s
		},
		"forged attestation": func(c *cluster) submission {
			b := c.newBundle()
			b.Manifest.Items[0].Attestation.IssuedAtMs++
			verified, _ := c.nodes[0].codec.packBundle(b)
			return c.nodes[0].forgeSubmission(b, verified.complete)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			s := c.nodes[0].pushSubmission(forge(c))
			c.requireFor(time.Second, s, c.getAllValidators(), true, c.nodes[1:]...)
			requestCount := c.requestCount
			c.requireFor(5*time.Second, s, c.getAllValidators(), true, c.nodes[1:]...)
			expected := []string{"bundle", "shard"}
			if name == "non-canonical manifest" { // No judge reads it.
				expected = []string{"shard"}
			}
			for _, n := range c.nodes[1:] {
				n.expectNotifications(s, expected...)
			}
			if c.requestCount != requestCount {
				t.Fatalf("nodes sent %d more requests after the verdict", c.requestCount-requestCount)
			}
		})
	}
}

func TestCheckerRecoversFromAnotherPacking(t *testing.T) {
	c := newCluster(t, 7)
	s := c.nodes[0].prepareSubmission(c.newBundle())
	n := c.findNode(s, true)
	repacked := packSeparately(s.bundle)
	repacked.version = packedVersion
	c.intercept = func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
		if push := getFirstPush(message); push != nil && to == n.index {
			push.Packed = repacked.marshal()
		}
		return 0, true
	}
	c.nodes[0].pushSubmission(s)
	n.expectNotifications(s, "bundle", "shard")
	c.requireFor(time.Second, s, c.getAllValidators(), false, n)
	n.expectComplete(s)
}

// retrieveBundle runs Retrieve to its end.
func (n *node) retrieveBundle(encoding *pb.Encoding, digest signing.Digest) (retrieved *bundle.Bundle, err error) {
	callCount := 0
	n.Retrieve(makeEntry(encoding, digest[:]), func(b *bundle.Bundle, failure error) { retrieved, err, callCount = b, failure, callCount+1 })
	if callCount != 0 {
		n.cluster.t.Fatal("Retrieve called done before it returned")
	}
	n.cluster.runFor(shardPullTimeout + time.Second)
	if callCount != 1 {
		n.cluster.t.Fatalf("Retrieve called done %d times", callCount)
	}
	return retrieved, err
}

func TestRetrieveNeedsExactlyTPlusOneValidShards(t *testing.T) {
	c := newCluster(t, 16)
	s := c.nodes[0].pushNewBundle()
	for _, n := range c.nodes {
		n.Release(s.id)
	}
	root := signing.Digest(s.encoded.Encoding.GetShardRoot())
	for index := range 10 {
		switch n := c.nodes[index]; index % 4 {
		case 0:
			n.shards[root].Data[0] ^= 1
		case 1:
			n.isStopped = true
		case 2:
			n.shards[root] = s.encoded.shards[15]
		case 3:
			delete(n.shards, root)
		}
	}
	reader := c.nodes[0]
	b, err := reader.retrieveBundle(s.encoded.Encoding, s.bundle.GetDigest())
	if err != nil || !proto.Equal(b.GetEvidence(), s.bundle.GetEvidence()) {
		t.Fatalf("6 valid shards gave another bundle or error %v", err)
	}
	if _, err := reader.retrieveBundle(s.encoded.Encoding, signing.Digest{}); !errors.Is(err, bundle.ErrWrongDigest) {
		t.Errorf("error for another manifest is %v, expected ErrWrongDigest", err)
	}
	if _, err := reader.retrieveBundle(nil, signing.Digest{}); err == nil {
		t.Error("a missing encoding was accepted")
	}
	c.nodes[10].isStopped = true
	if _, err := reader.retrieveBundle(s.encoded.Encoding, s.bundle.GetDigest()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error with 5 valid shards is %v, expected ErrUnavailable", err)
	}
	reader.expectIdle()
}

func TestRepairShardAppendsOnlyWhatIsMissing(t *testing.T) {
	c := newCluster(t, 7)
	s := c.nodes[0].pushNewBundle()
	root := signing.Digest(s.encoded.Encoding.GetShardRoot())
	delete(c.nodes[1].shards, root)
	c.nodes[2].shards[root].Data[0] ^= 1
	for index, expectedCount := range []int{1, 2, 2, 1} {
		n, err := c.nodes[index], errors.New("done was not called")
		n.RepairShard(makeEntry(s.encoded.Encoding, nil), func(failure error) { err = failure })
		c.runFor(time.Second)
		require.NoError(t, n.coder.VerifyShard(s.encoded.Encoding, n.shards[root], index))
		if err != nil || n.appendCount != expectedCount {
			t.Fatalf("node %d has error %v and %d appends, expected %d", index, err, n.appendCount, expectedCount)
		}
	}
}

// runLossyNetwork delivers bundles despite loss, delay and corruption, and returns the bytes sent.
func runLossyNetwork(t *testing.T, seed uint64) int {
	c, random := newCluster(t, 7), rand.New(rand.NewPCG(seed, 0))
	c.intercept = func(from, _ int, message *pb.EvidenceMessage) (time.Duration, bool) {
		if from == 6 {
			corruptResponse(message.GetPullResponse())
		}
		return time.Duration(random.Int64N(int64(300 * time.Millisecond))), random.IntN(4) > 0
	}
	for range 8 {
		ingress := c.nodes[random.IntN(6)]
		s := ingress.pushNewBundle(sharedItem)
		c.requireFor(time.Duration(random.IntN(3))*requireInterval, s, c.getAllValidators(), true, c.nodes...)
		if random.IntN(3) > 0 { // The others are released in the middle of their fetches.
			c.requireFor(time.Minute, s, c.getAllValidators(), true, c.nodes...)
			for _, n := range c.nodes {
				n.expectNotifications(s, "bundle", "check", "shard")
			}
		}
		for _, n := range c.nodes {
			n.Release(s.id)
		}
	}
	c.runFor(2 * time.Second)
	for _, n := range c.nodes {
		n.expectIdle()
	}
	return c.sentBytes
}

func TestLossyNetworkConvergesDeterministically(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(20) {
		if first, second := runLossyNetwork(t, seed), runLossyNetwork(t, seed); first != second {
			t.Fatalf("seed %d sent %d bytes, and %d in a second run", seed, first, second)
		}
	}
}

func TestLargeBundleIsPulledOnceOverAFullLinkAndInTimeFromSilentPeers(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		c := newCluster(t, 16)
		c.intercept = dropPushesTo(5)
		s := c.nodes[0].pushNewBundle(bundle.Item{Name: "dump", Kind: "tool-output", Content: generateRandomBytes(1, 1<<20)})
		c.runFor(time.Second)
		c.intercept = func(_, _ int, message *pb.EvidenceMessage) (time.Duration, bool) {
			if len(message.GetPullResponse().GetPacked()) > 0 {
				return 1500 * time.Millisecond, !isSilent
			}
			return 0, true
		}
		c.requireFor(4*time.Second, s, c.getAllValidators(), false, c.nodes[5])
		if c.nodes[5].expectComplete(s); !isSilent && c.requestCount != 1 {
			t.Errorf("the pull took %d requests, expected 1", c.requestCount)
		}
	}
}
