package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	networkDelay = time.Millisecond
	jobDuration  = 100 * time.Microsecond
	// requireInterval is how often the tests repeat Require, as the replica does.
	requireInterval = 100 * time.Millisecond
)

// cluster runs services on a virtual clock. Each has one worker per pool.
type cluster struct {
	t       testing.TB
	fixture *genesistest.Fixture
	nodes   []*node
	now     time.Duration
	events  []event
	// intercept may modify a copy of each message. It returns the extra delay, and whether to deliver the message.
	intercept func(from, to int, message *pb.EvidenceMessage) (time.Duration, bool)
	// isBlockDelayed makes every attempt count as not yet proposed.
	isBlockDelayed bool

	requestCount, sentBytes, bundleCount int
}

type event struct {
	at       time.Duration
	callback func()
}

// node implements every dependency of its Service. Only shards survive a restart.
type node struct {
	redactionStore
	*Service
	cluster     *cluster
	index       int
	isStopped   bool
	busyUntil   map[runloop.Pool]time.Duration
	shards      map[signing.Digest]*pb.Shard
	appendCount int
	// notifications holds the names of the Handler calls, in order.
	notifications map[signing.Digest][]string
	bundles       map[signing.Digest]*bundle.Bundle
	// checkRequests holds the attempts that the node pushed, or that a push asked it to check.
	checkRequests map[signing.Digest]bool
}

// submission is a bundle with its attempt, as an ingress prepares it.
type submission struct {
	id         signing.Digest
	attempt    *pb.Attempt
	encoded    *Encoded
	bundle     *bundle.Bundle
	recipients Recipients
}

func newCluster(t testing.TB, validatorCount int) *cluster {
	return newClusterOf(t, genesistest.New(validatorCount, signingtest.Verifier{}))
}

func newClusterOf(t testing.TB, fixture *genesistest.Fixture) *cluster {
	c := &cluster{t: t, fixture: fixture}
	for index := range fixture.Log.Validators {
		c.nodes = append(c.nodes, c.startNode(index, map[signing.Digest]*pb.Shard{}))
	}
	return c
}

func (c *cluster) startNode(index int, shards map[signing.Digest]*pb.Shard) *node {
	n := &node{
		cluster: c, index: index, shards: shards, busyUntil: map[runloop.Pool]time.Duration{},
		notifications: map[signing.Digest][]string{}, bundles: map[signing.Digest]*bundle.Bundle{}, checkRequests: map[signing.Digest]bool{},
	}
	n.Service = NewService(Config{FindConfiguration: func(uint64) *genesis.Log { return c.fixture.Log },
		Log: c.fixture.Log, Self: index, Scheduler: n, Network: n, Store: n, Handler: n, Logger: slog.New(slog.DiscardHandler)})
	return n
}

func (c *cluster) restartNode(index int) {
	c.nodes[index].isStopped = true
	c.nodes[index] = c.startNode(index, c.nodes[index].shards)
}

func (c *cluster) scheduleEvent(delay time.Duration, callback func()) {
	at := c.now + delay
	index := sort.Search(len(c.events), func(index int) bool { return c.events[index].at > at })
	c.events = slices.Insert(c.events, index, event{at: at, callback: callback})
}

func (c *cluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[0].at <= end {
		next := c.events[0]
		c.events, c.now = c.events[1:], next.at
		next.callback()
	}
	c.now = end
}

// requireFor repeats Require on the given nodes for duration.
func (c *cluster) requireFor(duration time.Duration, s submission, holders validatorset.Set, needsCheck bool, nodes ...*node) {
	for range duration / requireInterval {
		for _, n := range nodes {
			n.Retain(s.id)
			n.Require(s.id, s.attempt, holders, needsCheck)
		}
		c.runFor(requireInterval)
	}
}

func (c *cluster) getAllValidators() validatorset.Set { return validatorset.NewRange(len(c.nodes)) }

// findNode returns the first node after node 0 that is, or is not, a checker of s.
func (c *cluster) findNode(s submission, isChecker bool) *node {
	index := slices.IndexFunc(c.nodes[1:], func(n *node) bool { return s.recipients.Checkers.Contains(n.index) == isChecker })
	return c.nodes[1+index]
}

// dropPushesTo returns an intercept function that loses the pushes to one node.
func dropPushesTo(index int) func(int, int, *pb.EvidenceMessage) (time.Duration, bool) {
	return func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
		return 0, to != index || message.GetPushBatch() == nil
	}
}

func generateText(seed, size int) []byte {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, "{\"principal\":\"user-%d\",\"action\":\"read\"}\n", random.IntN(1e6))
	}
	return text[:size]
}

func generateRandomBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(signing.Hash("seed", fmt.Append(nil, seed))).Read(data)
	return data
}

// newBundle returns a new bundle with an attested compressible item, an incompressible one, an empty one and extraItems.
func (c *cluster) newBundle(extraItems ...bundle.Item) *bundle.Bundle {
	c.bundleCount++
	attestor, text := domains.ListAttestors()[0], generateText(c.bundleCount, 4000)
	attestation := bundle.Attest(c.fixture.Log.ID, c.fixture.Attestors[attestor], attestor, "audit", "db", text, 1)
	b, err := bundle.New(append([]bundle.Item{
		{Name: "audit", Kind: "audit", Content: text, Attestation: attestation},
		{Name: "random", Kind: "blob", Content: generateRandomBytes(c.bundleCount, 1500)},
		{Name: "empty", Kind: "note"},
	}, extraItems...))
	if err != nil {
		c.t.Fatal(err)
	}
	return b
}

var testSalt = bytes.Repeat([]byte{7}, saltSize)

func signProposal(fixture *genesistest.Fixture, proposal *pb.Proposal, expiresAtMs int64) *pb.SignedProposal {
	return signing.SignSaltedProposal(fixture.Log.ID, fixture.Client, proposal, testSalt, expiresAtMs)
}

func withTestSalt(b *bundle.Bundle) *bundle.Bundle {
	return &bundle.Bundle{Manifest: b.Manifest, Contents: b.Contents, Salt: testSalt}
}

func newSubmission(fixture *genesistest.Fixture, b *bundle.Bundle, encoded *Encoded) submission {
	digest := b.GetDigest()
	proposal := &pb.Proposal{
		Version: signing.FormatVersion, Client: genesistest.ClientName, IdempotencyKey: "key", ManifestDigest: digest[:],
		Change: &pb.Change{Action: "dns.update_record", Resource: "zone", Content: "{}"},
	}
	validatorCount := len(fixture.Log.Validators)
	recipients := Recipients{Readers: validatorset.NewRange(validatorCount)}
	for offset := range max(validatorCount/4, 2) {
		recipients.Checkers.Add((int(digest[0]) + offset) % validatorCount)
	}
	return submission{encoded: encoded, bundle: b, recipients: recipients}.withProposal(signProposal(fixture, proposal, 0))
}

// withProposal returns another attempt with the same evidence.
func (s submission) withProposal(signed *pb.SignedProposal) submission {
	s.attempt = &pb.Attempt{SignedProposal: signed, Encoding: s.encoded.Encoding, ItemFingerprints: bundle.EncodeFingerprints(s.bundle.Manifest, "zone")}
	s.id = signing.HashAttempt(s.attempt)
	return s
}

func (n *node) prepareSubmission(b *bundle.Bundle) submission {
	encoded, err := n.Encode(n.config.Log, withTestSalt(b))
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	return newSubmission(n.cluster.fixture, b, encoded)
}

// forgeSubmission pushes b under the shards of committed, without any inspection.
func (n *node) forgeSubmission(b *bundle.Bundle, committed []byte) submission {
	verified, _ := n.codec.packBundle(b)
	verified.salt = testSalt
	if len(committed) >= packedHeaderSize {
		committed = addSalt(bytes.Clone(committed), testSalt)
	}
	encoding, shards := n.coder.Encode(committed)
	return newSubmission(n.cluster.fixture, b, &Encoded{Encoding: encoding, verified: verified, contents: contents{bundle: b}, pushed: verified.complete, shards: shards})
}

// pushSubmission pushes s and runs the cluster until an undisturbed push has been processed.
func (n *node) pushSubmission(s submission) submission {
	n.checkRequests[s.id] = true
	n.Push(s.attempt, s.encoded, s.recipients)
	n.FlushPushes()
	n.cluster.runFor(10 * networkDelay)
	return s
}

func (n *node) pushNewBundle(extraItems ...bundle.Item) submission {
	return n.pushSubmission(n.prepareSubmission(n.cluster.newBundle(extraItems...)))
}

func (s submission) buildPush(receiver int) *pb.EvidenceMessage {
	return wrapPushes(proto.CloneOf(s.buildSharedPush(receiver)))
}

// buildSharedPush returns a push that shares the memory of s.
func (s submission) buildSharedPush(receiver int) *pb.Push {
	shard := s.encoded.shards[receiver]
	return &pb.Push{Attempt: signing.Marshal(s.attempt), ShardData: shard.GetData(), ShardProof: shard.GetProof(), Packed: s.encoded.pushed, Salt: s.encoded.verified.salt, Checker: s.recipients.Checkers.Contains(receiver)}
}

func wrapPushes(pushes ...*pb.Push) *pb.EvidenceMessage {
	return &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: &pb.PushBatch{Pushes: pushes}}}
}

// getFirstPush returns nil if message has no push.
func getFirstPush(message *pb.EvidenceMessage) *pb.Push {
	if pushes := message.GetPushBatch().GetPushes(); len(pushes) > 0 {
		return pushes[0]
	}
	return nil
}

// expectNotifications checks the Handler calls for s in any order, and that each one was truthful.
func (n *node) expectNotifications(s submission, expected ...string) {
	t := n.cluster.t
	t.Helper()
	actual := slices.Sorted(slices.Values(n.notifications[s.id]))
	if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("node %d has notifications %v, expected %v", n.index, actual, expected)
	}
	if b := n.bundles[s.id]; b != nil && !proto.Equal(b.GetEvidence(), s.bundle.GetEvidence()) {
		t.Fatalf("node %d received another bundle", n.index)
	}
	if slices.Contains(actual, "shard") {
		n.expectShard(s)
	}
}

// expectComplete checks that the node has the bundle and its shard, and has checked s if a push made it a checker.
func (n *node) expectComplete(s submission) {
	n.cluster.t.Helper()
	expected := []string{"bundle", "shard"}
	if n.checkRequests[s.id] {
		expected = append(expected, "check")
	}
	n.expectNotifications(s, expected...)
}

func (n *node) expectShard(s submission) {
	n.cluster.t.Helper()
	expected := proto.CloneOf(s.encoded.shards[n.index])
	expected.ManifestPrefix = storage.GetManifestPrefix(s.attempt.GetSignedProposal().GetProposal().GetManifestDigest())
	if !proto.Equal(n.shards[signing.Digest(s.encoded.Encoding.GetShardRoot())], expected) {
		n.cluster.t.Fatalf("node %d does not store its shard", n.index)
	}
}

func (n *node) expectIdle() {
	n.cluster.t.Helper()
	heldBytes, jobCount := n.memory.held.usedBytes, n.computeJobs.countJobs()
	activeCount := n.fetches.activeCount + n.speculativeFetches.activeCount + n.retrievals.activeCount + n.repairs.activeCount
	if heldBytes+n.memory.unordered.usedBytes != 0 || jobCount+activeCount+len(n.records)+n.pulls.CountActive()+n.unretained.Len() != 0 {
		n.cluster.t.Fatalf("node %d holds %d bytes, %d jobs, %d operations, %d records and %d pulls, expected none",
			n.index, heldBytes, jobCount, activeCount, len(n.records), n.pulls.CountActive())
	}
}

func (n *node) GetElapsed() time.Duration { return n.cluster.now }
func (n *node) GetWallClockMs() int64     { return n.cluster.now.Milliseconds() }

func (n *node) RunAfter(delay time.Duration, callback func()) {
	n.cluster.scheduleEvent(delay, func() {
		if !n.isStopped {
			callback()
		}
	})
}

func (n *node) RunJob(pool runloop.Pool, work, done func()) {
	n.busyUntil[pool] = max(n.busyUntil[pool], n.cluster.now) + jobDuration
	n.RunAfter(n.busyUntil[pool]-n.cluster.now, func() {
		work()
		done()
	})
}

func (n *node) Send(peer int, lane runloop.Lane, sent *pb.PeerMessage) {
	c, message := n.cluster, proto.CloneOf(sent.GetEvidence())
	if peer == n.index || lane != runloop.LaneBulk {
		c.t.Fatalf("node %d sent to node %d on lane %d", n.index, peer, lane)
	}
	c.sentBytes += proto.Size(message)
	if message.GetPullRequest() != nil {
		c.requestCount++
	}
	extraDelay, isDelivered := time.Duration(0), true
	if c.intercept != nil {
		extraDelay, isDelivered = c.intercept(n.index, peer, message)
	}
	if isDelivered {
		c.nodes[peer].RunAfter(networkDelay+extraDelay, func() { c.nodes[peer].HandleMessage(n.index, message) })
	}
}

func (n *node) HandleMessage(peer int, message *pb.EvidenceMessage) {
	for _, push := range message.GetPushBatch().GetPushes() {
		if push.GetChecker() && len(push.GetPacked()) > 0 {
			n.checkRequests[signing.HashEncodedAttempt(push.GetAttempt())] = true
		}
	}
	n.Service.HandleMessage(peer, message)
}

func (n *node) Release(attemptID signing.Digest) {
	delete(n.checkRequests, attemptID)
	n.Service.Release(attemptID)
}

func (n *node) Broadcast(runloop.Lane, *pb.PeerMessage) {
	n.cluster.t.Fatal("every evidence message is specific to its receiver")
}

func (n *node) AppendShard(shard *pb.Shard) {
	n.shards[signing.Digest(shard.GetShardRoot())] = shard
	n.appendCount++
}

func (n *node) GetShard(root signing.Digest) (*pb.Shard, error) {
	if shard := n.shards[root]; shard != nil {
		return shard, nil
	}
	return nil, errors.New("shard is not stored")
}

func (n *node) addNotification(id signing.Digest, name string) {
	n.notifications[id] = append(n.notifications[id], name)
}

func (n *node) HandleShard(id signing.Digest)                 { n.addNotification(id, "shard") }
func (n *node) HandleCheck(id signing.Digest, _ *pb.Manifest) { n.addNotification(id, "check") }
func (n *node) HandleExpiry(id signing.Digest)                { n.addNotification(id, "expiry") }

func (n *node) IsProposed(signing.Digest) bool { return !n.cluster.isBlockDelayed }

func (n *node) HandleBundle(id, proposalID signing.Digest, attempt *pb.Attempt, b *bundle.Bundle, authenticChange *justification.Change) {
	if claim, err := n.config.Log.InspectAttempt(attempt); authenticChange != nil && (err != nil || !n.config.Log.Committee.Verifier.Verify(claim)[0]) {
		n.cluster.t.Fatalf("node %d reports the forged attempt %s as authentic", n.index, id)
	}
	if expected := signing.HashProposal(attempt.GetSignedProposal().GetProposal()); proposalID != expected {
		n.cluster.t.Fatalf("proposal ID is %s, expected %s", proposalID, expected)
	}
	n.addNotification(id, "bundle")
	n.bundles[id] = b
}

func (q *jobQueue) countJobs() int {
	count := q.runningCount
	for _, account := range q.waiting {
		for j := account.first; j != nil; j = j.next {
			count++
		}
	}
	return count
}
