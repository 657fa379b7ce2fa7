package evidence

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// redactionStore is the part of a ShardStore that redactions use.
type redactionStore struct {
	redactions storage.Redactions
	entries    []*pb.Entry
}

func (s *redactionStore) GetRedactions() *storage.Redactions { return &s.redactions }

func (s *redactionStore) GetEntries(first, _ uint64, _ int) ([][]byte, error) {
	if first >= uint64(len(s.entries)) {
		return nil, storage.ErrNotFound
	}
	return [][]byte{signing.Marshal(s.entries[first])}, nil
}

func makeEntry(encoding *pb.Encoding, manifestDigest []byte) *pb.Entry {
	proposal := &pb.SignedProposal{Proposal: &pb.Proposal{ManifestDigest: manifestDigest}}
	return &pb.Entry{Epoch: genesis.Epoch, Decision: &pb.Decision{SignedProposal: proposal, Encoding: encoding}}
}

func (c *cluster) redactItem(s submission, content []byte) {
	manifestDigest, itemDigest := s.bundle.GetDigest(), sha256.Sum256(content)
	redacted := governance.IdentifyBundle(makeEntry(s.encoded.Encoding, manifestDigest[:]))
	for _, n := range c.nodes {
		n.redactions = *storage.NewRedactions(&pb.RedactionList{ItemDigests: [][]byte{itemDigest[:]}, Bundles: []*pb.WithheldBundle{{Bundle: redacted}}})
	}
}

// countServingNodes returns the number of validators that give validator 0 the bundle, and that give it a shard.
func (c *cluster) countServingNodes(s submission) (bundleCount, shardCount int) {
	c.intercept = func(_, _ int, message *pb.EvidenceMessage) (time.Duration, bool) {
		bundleCount += min(len(message.GetPullResponse().GetPacked()), 1)
		shardCount += min(len(message.GetPullResponse().GetShard().GetData()), 1)
		return 0, false
	}
	for _, n := range c.nodes[1:] {
		n.handlePullRequest(0, &pb.PullRequest{Target: &pb.PullRequest_AttemptId{AttemptId: s.id[:]}})
		n.handlePullRequest(0, &pb.PullRequest{Target: &pb.PullRequest_ShardRoot{ShardRoot: s.encoded.Encoding.GetShardRoot()}})
	}
	c.runFor(time.Second)
	c.intercept = nil
	return bundleCount, shardCount
}

func TestRedactionWithholdsEveryAttemptAndTheCachedItem(t *testing.T) {
	c := newCluster(t, 4)
	first := c.nodes[0].pushNewBundle()
	retry := first
	for bytes.Equal(retry.encoded.Encoding.GetShardRoot(), first.encoded.Encoding.GetShardRoot()) { // Cached items change the packing.
		retry = c.nodes[0].prepareSubmission(first.bundle)
	}
	c.nodes[0].pushSubmission(retry)
	secret := slices.MaxFunc(first.bundle.Contents, func(a, b []byte) int { return len(a) - len(b) })
	other := c.nodes[0].pushNewBundle(bundle.Item{Name: "copy", Kind: "log", Content: secret})
	for _, s := range []submission{first, retry, other} {
		if bundleCount, shardCount := c.countServingNodes(s); bundleCount != 3 || shardCount != 3 {
			t.Fatalf("before the redaction, %d validators serve the bundle and %d a shard, expected 3", bundleCount, shardCount)
		}
	}
	c.redactItem(first, secret)
	for _, s := range []submission{first, retry} {
		if bundleCount, shardCount := c.countServingNodes(s); bundleCount != 0 || shardCount != 0 {
			t.Errorf("%d validators serve the redacted bundle and %d a shard", bundleCount, shardCount)
		}
	}
	if bundleCount, _ := c.countServingNodes(other); bundleCount != 0 {
		t.Errorf("%d validators serve the item in another bundle", bundleCount)
	}
}

func TestForgedManifestPrefixWithholdsNoOtherEntry(t *testing.T) {
	c := newCluster(t, 4)
	leaked, unrelated := c.nodes[0].pushNewBundle(), c.nodes[0].pushNewBundle()
	leakedDigest, unrelatedDigest := leaked.bundle.GetDigest(), unrelated.bundle.GetDigest()
	for _, n := range c.nodes {
		n.entries = []*pb.Entry{makeEntry(unrelated.encoded.Encoding, unrelatedDigest[:])}
		n.shards[signing.Digest(unrelated.encoded.Encoding.GetShardRoot())].ManifestPrefix = storage.GetManifestPrefix(leakedDigest[:])
	}
	c.redactItem(leaked, nil)
	if _, err := c.nodes[0].retrieveBundle(unrelated.encoded.Encoding, unrelatedDigest); err != nil {
		t.Error(err)
	}
}
