package evidence

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestAbbreviatedPushYieldsOnlyItsOwnBundle(t *testing.T) {
	var items []bundle.Item
	for index := range 20 {
		items = append(items, bundle.Item{Name: strconv.Itoa(index), Kind: "text", Content: generateText(index, 10*index)})
	}
	b, codec := mustCreate(bundle.New(items)), newTestCodec()
	original, pushed := codec.packBundle(b)
	digest := b.GetDigest()
	verified, _, err := codec.unpackBundle(pushed, digest[:])
	if err != nil || !isAbbreviated(pushed) || !bytes.Equal(verified.getPackedBytes(), original.complete) {
		t.Fatalf("push of version %d gives other packed bytes, or the error %v", pushed[0], err)
	}
	_, _, err = codec.unpackStoredBundle(pushed, digest[:])
	require.ErrorIs(t, err, errItemOmitted)

	for offset := range pushed {
		altered := bytes.Clone(pushed)
		altered[offset] ^= 1 << (offset % 8)
		for _, data := range [][]byte{altered, pushed[:offset]} {
			if _, unpacked, err := codec.unpackBundle(data, digest[:]); err == nil && !proto.Equal(unpacked.bundle.GetEvidence(), b.GetEvidence()) {
				t.Fatalf("a push that is altered or truncated at byte %d gives another bundle", offset)
			}
		}
	}
	oversized := abbreviateBundle(original.packed)
	oversized.manifest = binary.AppendUvarint(nil, bundle.MaxManifestBytes+1)
	_, _, err = codec.unpackBundle(oversized.marshal(), digest[:])
	require.ErrorContains(t, err, "the limit is")
}

func TestTimelyReaderComputesItsShard(t *testing.T) {
	const late, ignoring, restarted = 1, 2, 3
	c := newCluster(t, 10)
	c.intercept = func(_, _ int, message *pb.EvidenceMessage) (time.Duration, bool) {
		if push := getFirstPush(message); push.GetShardData() != nil || push.GetChecker() && push.GetShardProof() != nil {
			t.Error("a push has a part of the shard that its reader can compute")
		}
		return 0, true
	}
	for index := range 12 {
		if index == 8 { // By now the pushes omit sharedItem.
			c.restartNode(restarted)
		}
		s := c.nodes[0].prepareSubmission(c.newBundle(sharedItem))
		s.recipients.Timely = s.recipients.Readers
		c.nodes[late].Retain(s.id)
		c.nodes[late].Release(s.id)
		c.nodes[ignoring].IgnorePushedBundles(true)
		c.nodes[0].pushSubmission(s)
		for _, n := range c.nodes {
			n.expectShard(s)
		}
		c.nodes[late].expectNotifications(s)
		c.nodes[late].expectIdle()
	}
	if c.requestCount != 2 {
		t.Fatalf("validators sent %d requests, expected the 2 that refill a cache", c.requestCount)
	}
}
