package archive

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var updatesGoldenFiles = flag.Bool("update", false, "rewrite the golden files")

// TestGoldenSegment pins every byte of a segment, the compressor's output included. Validators whose builds differ
// cannot seal together, so a change of these files is a change of the protocol.
//
// Its input is made here, so that it does not depend on the ledger or on the shipped policies.
func TestGoldenSegment(t *testing.T) {
	log := &genesis.Log{}
	*log = *newCluster(t, clusterOptions{workloadShape: workloadShape{validatorCount: 4}, segmentBytes: 1500, snapshotInterval: 1}).fixture.Log
	log.ID = signing.Digest{1, 2, 3}
	store, _, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", LogID: log.ID, OpenIndex: storage.OpenMemoryIndex})
	require.NoError(t, err)
	defer store.Close()
	coder, shape := require.Value(erasure.NewCoder(4, 2)), workloadShape{evidenceBytes: 100}
	for index := range uint64(20) {
		encoding, shards := coder.Encode(shape.makeEvidence(index))
		proposal := &pb.Proposal{Client: "client", Change: &pb.Change{Resource: makeResource(index)}}
		entry := &pb.Entry{Version: 1, Index: index, Epoch: 1, Height: index + 1, LedgerTimeMs: startTimeMs + int64(index), Decision: &pb.Decision{
			SignedProposal: &pb.SignedProposal{Proposal: proposal}, Outcome: pb.Outcome_OUTCOME_COMMITTED, Encoding: encoding,
		}}
		store.AppendShard(shards[3])
		store.AppendBlock(signing.Digest{byte(index)}, &pb.Block{
			Header: &pb.BlockHeader{Epoch: 1, Height: index + 1}, Payload: makeRationale(index), ParentCertificate: &pb.QuorumCertificate{Signers: []byte{1}},
		})
		encoded := signing.Marshal(entry)
		store.Finalize(index+1, signing.Digest{byte(index)}, index, []storage.Entry{{Encoded: encoded, LeafHash: rfc6962.DefaultHasher.HashLeaf(encoded)}})
	}
	const goldenDirectory = "testdata/bucket"
	actual := storage.NewObjectDirectory(vfs.NewMem(), "/")
	service := NewService(environment.Config{Log: log, Self: 3, Store: store, Bucket: actual}, nil)
	child := &pb.Segment{Version: 1, Number: 30, SubtreeFirstNumber: 30, SealedAtMs: startTimeMs}
	builder := seal.NewBuilder(service.env, 31, storage.Position{Index: 3, Height: 4}, 0)
	for !builder.IsComplete {
		require.Value(builder.AddItems(storage.Position{Index: 20, Height: 21}))
	}
	object := builder.Finish([]*pb.Segment{child})
	require.NoError(t, actual.Put(service.env.FormatOwnKey(builder.Segment), object))
	require.NoError(t, actual.Put(format.FormatRationaleKey(log.ID, 31, 0, service.env.FormatOwnSuffix()), packOldPart(makeRationale(3))))

	golden, directoryKey := storage.NewObjectDirectory(vfs.Default, goldenDirectory), format.FormatDirectoryKey(log.ID, 31)
	if *updatesGoldenFiles {
		require.NoError(t, os.RemoveAll(goldenDirectory))
	}
	for _, key := range require.Value(actual.List(directoryKey)) {
		if *updatesGoldenFiles {
			require.NoError(t, golden.Put(key, require.Value(actual.Get(key))))
		}
		if expected, err := golden.Get(key); !bytes.Equal(require.Value(actual.Get(key)), expected) {
			t.Errorf("object differs from %s (error: %v)", filepath.Join(goldenDirectory, key), err)
		}
	}

	require.NoError(t, builder.Layout.VerifyObject(object, log.ID, builder.Segment))
	other := proto.CloneOf(builder.Segment)
	other.EndIndex++
	for offset := range object {
		damaged := bytes.Clone(object)
		damaged[offset] ^= 1
		if builder.Layout.VerifyObject(damaged, log.ID, builder.Segment) == nil || builder.Layout.VerifyObject(object, log.ID, other) == nil {
			t.Fatalf("an object verifies with damage at offset %d, or for another record", offset)
		}
	}
}
