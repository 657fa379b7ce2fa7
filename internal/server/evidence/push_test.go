package evidence

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var sharedItem = bundle.Item{Name: "policy", Kind: "policy", Content: generateText(-1, 40_000)}

func TestPushReachesEveryValidatorWithoutRequests(t *testing.T) {
	for _, validatorCount := range []int{4, 7, 64} {
		c := newCluster(t, validatorCount)
		s := c.nodes[0].pushNewBundle()
		c.nodes[0].expectNotifications(s, "bundle", "check", "shard")
		for _, n := range c.nodes[1:] {
			n.expectComplete(s)
		}
		c.requireFor(time.Second, s, c.getAllValidators(), false, c.nodes...)
		if c.requestCount != 0 {
			t.Fatalf("%d validators sent %d requests", validatorCount, c.requestCount)
		}
		for _, n := range c.nodes {
			n.Release(s.id)
			n.expectIdle()
		}
	}
}

func TestCommitteesWithOneDataShard(t *testing.T) {
	for validatorCount := 1; validatorCount <= 3; validatorCount++ {
		fixture := genesistest.New(4, signingtest.Verifier{})
		source := fixture.Log.Genesis
		source.Configuration.Validators, source.Configuration.Profiles = source.Configuration.Validators[:validatorCount], nil
		fixture.Log = mustCreate(genesis.New(source, signingtest.Verifier{}))
		c := newClusterOf(t, fixture)
		s := c.nodes[0].pushNewBundle()
		for index := range c.nodes {
			c.nodes[index].expectComplete(s)
			c.restartNode(index)
		}
		c.requireFor(requireInterval, s, c.getAllValidators(), false, c.nodes...)
		for _, n := range c.nodes {
			n.expectComplete(s)
		}
		if _, err := c.nodes[0].retrieveBundle(s.encoded.Encoding, s.bundle.GetDigest()); err != nil {
			t.Fatalf("%d validators: %v", validatorCount, err)
		}
	}
}

func TestEncodeIsSafeForConcurrentUse(t *testing.T) {
	c := newCluster(t, 4)
	submissions := make([]submission, 32)
	var group sync.WaitGroup
	for index := range submissions {
		b := c.newBundle(sharedItem)
		group.Go(func() {
			submissions[index] = newSubmission(c.fixture, b, mustCreate(c.nodes[0].Encode(c.fixture.Log, withTestSalt(b))))
		})
	}
	group.Wait()
	for _, s := range submissions {
		c.nodes[1].expectComplete(c.nodes[0].pushSubmission(s))
	}
}

func TestLargestBundlesAreNotDropped(t *testing.T) {
	c := newCluster(t, 4)
	content := generateRandomBytes(0, int(c.fixture.Log.Parameters.GetMaxBundleBytes())-5500)
	var submissions []submission
	for range 3 {
		s := c.nodes[0].prepareSubmission(c.newBundle(bundle.Item{Name: "dump", Kind: "blob", Content: content}))
		c.nodes[1].HandleMessage(0, s.buildPush(1))
		submissions = append(submissions, s)
	}
	c.runFor(time.Millisecond)
	for _, s := range submissions {
		c.nodes[1].expectComplete(s)
	}
	_, err := c.nodes[0].Encode(c.fixture.Log, c.newBundle(bundle.Item{Name: "dump", Kind: "blob", Content: append(content, 0)}))
	if !errors.Is(err, bundle.ErrTooLarge) {
		t.Fatalf("error is %v, expected ErrTooLarge", err)
	}
}

func TestSharedItemIsOmittedAndPulledByARestartedValidator(t *testing.T) {
	c := newCluster(t, 7)
	var pushSizes []int
	for index := range 8 {
		s := c.nodes[index%7].pushNewBundle(sharedItem)
		c.nodes[(index+1)%7].expectComplete(s)
		pushSizes = append(pushSizes, len(s.encoded.pushed))
	}
	if pushSizes[7] > pushSizes[0]-len(packContent(sharedItem.Content, nil))*9/10 || c.requestCount != 0 {
		t.Fatalf("pushes have sizes %v and caused %d requests, expected an omission and no request", pushSizes, c.requestCount)
	}
	c.restartNode(3)
	for range 6 {
		s := c.nodes[0].pushNewBundle(sharedItem)
		for _, n := range c.nodes[1:] {
			n.expectComplete(s)
		}
	}
	if c.requestCount != 2 {
		t.Fatalf("restarted node sent %d requests, expected 2 before it caches the item", c.requestCount)
	}
}

func TestOtherCompressionOfASharedItemDoesNotEnterTheCache(t *testing.T) {
	c := newCluster(t, 4)
	for range 6 {
		b := c.newBundle(sharedItem)
		packed := packSeparately(b)
		packed.version, packed.items[3] = packedVersion, sharedItem.Content
		s := c.nodes[3].forgeSubmission(b, packed.marshal())
		s.encoded.pushed = packed.marshal()
		c.nodes[3].pushSubmission(s)
		c.nodes[1].expectComplete(s)
	}
	s := c.nodes[0].pushNewBundle(sharedItem)
	for _, n := range c.nodes[1:] {
		n.expectComplete(s)
	}
	if uint64(len(s.encoded.pushed)) == s.encoded.Encoding.GetPackedSize() || c.requestCount != 0 {
		t.Fatalf("push has %d bytes and caused %d requests, expected an omission and no request", len(s.encoded.pushed), c.requestCount)
	}
}

func TestBadShardIsDerivedFromThePushedBundle(t *testing.T) {
	c := newCluster(t, 7)
	c.intercept = func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
		switch push := getFirstPush(message); to % 3 {
		case 0:
			push.ShardData, push.ShardProof = nil, nil
		case 1:
			push.ShardData[0] ^= 1
		case 2:
			push.ShardProof[0] ^= 1
		}
		return 0, true
	}
	s := c.nodes[0].pushNewBundle()
	for _, n := range c.nodes[1:] {
		n.expectComplete(s)
	}
}

func TestPushWithoutItemsDeliversOnlyTheShard(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].prepareSubmission(c.newBundle())
	s.encoded.pushed = nil
	c.nodes[0].pushSubmission(s)
	c.nodes[1].expectNotifications(s, "shard")
	if c.requestCount != 0 {
		t.Fatalf("validators sent %d requests", c.requestCount)
	}
}

func TestCorruptCopyDoesNotBlockTheIngressPush(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].prepareSubmission(c.newBundle())
	for _, n := range c.nodes[1:3] {
		corrupt := s.buildPush(n.index)
		getFirstPush(corrupt).Packed[len(s.encoded.pushed)-10] ^= 1
		getFirstPush(corrupt).ShardData[0] ^= 1
		n.HandleMessage(3, corrupt)
		n.HandleMessage(0, s.buildPush(n.index))
		n.HandleMessage(0, s.buildPush(n.index))
		c.runFor(time.Millisecond)
		n.expectComplete(s)
		if n.appendCount != 1 {
			t.Fatalf("node %d appended %d shards", n.index, n.appendCount)
		}
	}
}

func TestUnretainedAttemptExpires(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].pushNewBundle()
	c.nodes[1].Retain(s.id)
	c.runFor(c.nodes[0].evidenceTimeout + sweepInterval)
	c.nodes[0].expectNotifications(s, "bundle", "check", "shard", "expiry")
	c.nodes[0].expectIdle()
	c.nodes[1].expectComplete(s)
}

func TestLatePushStoresOnlyItsShard(t *testing.T) {
	c := newCluster(t, 4)
	s := c.nodes[0].prepareSubmission(c.newBundle())
	c.nodes[1].Retain(s.id)
	c.nodes[1].Release(s.id)
	c.nodes[2].HandleMessage(0, s.buildPush(2)) // The release comes while the job runs.
	c.nodes[2].Release(s.id)
	c.nodes[0].pushSubmission(s)
	c.nodes[0].pushSubmission(s)
	for _, n := range c.nodes[1:3] {
		n.expectNotifications(s)
		n.expectShard(s)
		n.expectIdle()
		if n.appendCount != 1 {
			t.Fatalf("node %d appended %d shards", n.index, n.appendCount)
		}
	}
	// A dropped attempt may be ordered again.
	c.requireFor(requireInterval, s, c.getAllValidators(), false, c.nodes[1])
	c.nodes[1].expectNotifications(s, "bundle", "shard")
}

func TestEncodeRefusesWhatInspectRefuses(t *testing.T) {
	fixture := genesistest.New(4, signingtest.Verifier{})
	c := newClusterOf(t, fixture)
	injected := c.newBundle(bundle.Item{Name: "errors", Kind: bundle.KindErrorInjection})
	if _, err := c.nodes[0].Encode(c.fixture.Log, injected); err != nil {
		t.Fatal(err)
	}
	fixture.Log.Genesis.Simulation = false
	forged := c.newBundle()
	c.nodes[0].prepareSubmission(forged) // The valid signature is now cached.
	forged.Manifest.Items[0].Attestation.Signature[0] ^= 1
	for expectedText, b := range map[string]*bundle.Bundle{"only a simulation log": injected, "invalid signature": forged} {
		_, encodeErr := c.nodes[0].Encode(c.fixture.Log, b)
		for _, err := range []error{encodeErr, fixture.Log.InspectBundle(b, fixture.Log.Committee.Verifier)} {
			if err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("error is %v, expected it to contain %q", err, expectedText)
			}
		}
	}
}

// pushRound pushes a new bundle from node 0 every interval, sends a ballot, and returns the sizes of the batches that node 1 is sent.
func (c *cluster) pushRound(pushCount int, interval time.Duration, extraItems ...bundle.Item) (batchSizes []int) {
	c.intercept = func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
		if batch := message.GetPushBatch(); batch != nil && to == 1 {
			batchSizes = append(batchSizes, len(batch.GetPushes()))
		}
		return 0, true
	}
	var submissions []submission
	for range pushCount {
		s := c.nodes[0].prepareSubmission(c.newBundle(extraItems...))
		c.nodes[0].Push(s.attempt, s.encoded, s.recipients)
		submissions = append(submissions, s)
		c.runFor(interval)
	}
	c.nodes[0].HandleBallot()
	c.runFor(10 * networkDelay)
	for _, s := range submissions {
		c.nodes[1].expectComplete(s)
	}
	return batchSizes
}

func TestPushesWaitForTheirBallotOnlyUnderASustainedLoad(t *testing.T) {
	newDump := func(size int) []bundle.Item {
		return []bundle.Item{{Name: "dump", Kind: "blob", Content: generateRandomBytes(0, size)}}
	}
	loadedRounds := slices.Repeat([]int{5}, 8)
	for name, testCase := range map[string]struct {
		earlierPushCounts []int
		interval          time.Duration
		extraItems        []bundle.Item
		expectedSizes     []int
	}{
		"isolated":      {nil, pushDelay, nil, []int{1, 1, 1}},
		"burst":         {nil, pushDelay / 2, nil, []int{2, 1}},
		"after a burst": {[]int{40}, pushDelay, nil, []int{1, 1, 1}},
		"loaded":        {loadedRounds, 100 * time.Millisecond, nil, []int{3}},
		"after a load":  {append(slices.Clone(loadedRounds), 0, 0, 0), pushDelay, nil, []int{1, 1, 1}},
		"batch size":    {loadedRounds, 0, newDump(maxBatchPackedBytes / 2), []int{2, 1}},
		"message size":  {loadedRounds, 0, newDump(maxMessageDataBytes / 2), []int{1, 1, 1}},
	} {
		c := newCluster(t, 16)
		for _, pushCount := range testCase.earlierPushCounts {
			c.pushRound(pushCount, 0)
		}
		if sizes := c.pushRound(3, testCase.interval, testCase.extraItems...); !slices.Equal(sizes, testCase.expectedSizes) {
			t.Errorf("%s: batch sizes are %v, expected %v", name, sizes, testCase.expectedSizes)
		}
	}
}

func TestMalformedPushDoesNotAffectItsBatch(t *testing.T) {
	c := newCluster(t, 4)
	valid, corrupt := c.nodes[0].prepareSubmission(c.newBundle()), c.nodes[0].prepareSubmission(c.newBundle())
	corruptPush := getFirstPush(corrupt.buildPush(1))
	corruptPush.ShardData[0] ^= 1
	corruptPush.Packed = corruptPush.Packed[:100]
	c.nodes[1].HandleMessage(0, wrapPushes(&pb.Push{Attempt: []byte{0xff}}, corruptPush, getFirstPush(valid.buildPush(1))))
	c.runFor(time.Millisecond)
	c.nodes[1].expectNotifications(corrupt)
	c.nodes[1].expectComplete(valid)
}

func TestInvalidAttemptFailsOnlyItsOwnCheck(t *testing.T) {
	c := newCluster(t, 4)
	var submissions []submission
	for _, alter := range []func(*pb.Attestation, *pb.Attempt){
		func(attestation *pb.Attestation, _ *pb.Attempt) { attestation.Attestor = "stranger" },
		func(attestation *pb.Attestation, _ *pb.Attempt) { attestation.Signature[0] ^= 1 },
		func(_ *pb.Attestation, attempt *pb.Attempt) { attempt.SignedProposal.ExpiresAtMs++ },
		func(_ *pb.Attestation, attempt *pb.Attempt) { attempt.PolicyDigest = []byte{1} },
		func(_ *pb.Attestation, attempt *pb.Attempt) { attempt.ItemFingerprints = nil },
	} {
		b := c.newBundle()
		alter(b.Manifest.Items[0].Attestation, &pb.Attempt{SignedProposal: &pb.SignedProposal{}})
		verified, _ := c.nodes[0].codec.packBundle(b)
		invalid := c.renewSubmission(c.nodes[0].forgeSubmission(b, verified.complete), 0)
		alter(&pb.Attestation{Signature: []byte{0}}, invalid.attempt)
		invalid.id = signing.HashAttempt(invalid.attempt)
		submissions = append(submissions, invalid, c.renewSubmission(c.nodes[0].prepareSubmission(c.newBundle()), 0))
	}
	checker := c.findNode(submissions[0], true)
	var pushes []*pb.Push
	for _, s := range submissions {
		s.recipients.Checkers.Add(checker.index)
		pushes = append(pushes, getFirstPush(s.buildPush(checker.index)))
	}
	checker.HandleMessage(0, wrapPushes(pushes...))
	c.runFor(time.Millisecond)
	for index := 0; index < len(submissions); index += 2 {
		checker.expectNotifications(submissions[index], "bundle", "shard")
		checker.expectNotifications(submissions[index+1], "bundle", "check", "shard")
	}
}

func TestIgnoredBundleIsPulledOnceRequired(t *testing.T) {
	c := newCluster(t, 4)
	behind := c.nodes[1]
	behind.IgnorePushedBundles(true)
	s := c.nodes[0].pushNewBundle()
	behind.expectNotifications(s, "shard")
	c.requireFor(requireInterval, s, c.getAllValidators(), true, behind)
	behind.expectNotifications(s, "shard", "bundle", "check")
}
