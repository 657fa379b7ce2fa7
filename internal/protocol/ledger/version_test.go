package ledger

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var historyDirectory = flag.String("histories", "testdata/version*/histories", "pattern of the directories with the output of a record-histories.sh")

// TestReplayGivesTheCheckpointsOfEarlierReleases executes each history that releases 0.2 to 0.5 recorded, and then its last payload
// again in blocks of the current version.
func TestReplayGivesTheCheckpointsOfEarlierReleases(t *testing.T) {
	require.SkipIfShort(t)
	paths := require.Value(filepath.Glob(filepath.Join(*historyDirectory, "*.binpb.zst")))
	if len(paths) == 0 {
		t.Fatalf("%s has no history", *historyDirectory)
	}
	decoder := require.Value(zstd.NewReader(nil))
	t.Cleanup(decoder.Close)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			reader, source := bytes.NewReader(require.Value(decoder.DecodeAll(require.Value(os.ReadFile(path)), nil))), &pb.Genesis{}
			require.NoError(t, protodelim.UnmarshalFrom(reader, source))
			log := require.Value(genesis.New(source, signingtest.Verifier{}))
			r := &replay{t: t, log: log, continuous: New(log), restored: New(log)}
			var block *pb.Block
			for reader.Len() > 0 {
				if r.continuous.GetNextMembership() != nil {
					proof := &pb.EpochProof{}
					require.NoError(t, protodelim.UnmarshalFrom(reader, proof))
					r.log = require.Value(r.log.OpenEpochs(proof))
					r.continuous, r.restored = r.restoreLedger(), r.restoreLedger()
				}
				block = &pb.Block{}
				expected := &pb.Checkpoint{}
				require.NoError(t, protodelim.UnmarshalFrom(reader, block))
				require.NoError(t, protodelim.UnmarshalFrom(reader, expected))
				if actual := r.executeBlock(block); !proto.Equal(actual, expected) {
					t.Fatalf("checkpoint is %v, expected %v", actual, expected)
				}
			}
			for blockCount := 0; blockCount < 2 && r.continuous.GetNextMembership() == nil; blockCount++ {
				block = proto.CloneOf(block)
				block.Header.Version, block.Header.Height = signing.ProtocolVersion, block.GetHeader().GetHeight()+1
				r.executeBlock(block)
			}
		})
	}
}

// replay executes blocks on a ledger from the start of the epoch, and on one that is restored from every snapshot.
type replay struct {
	t                    *testing.T
	log                  *genesis.Log
	continuous, restored *Ledger
	snapshot             *Snapshot
}

func (r *replay) restoreLedger() *Ledger {
	restored, _, err := Restore(r.log, r.snapshot.Parts)
	require.NoError(r.t, err)
	return restored
}

func (r *replay) executeBlock(block *pb.Block) *pb.Checkpoint {
	r.t.Helper()
	result := r.continuous.Execute(block.GetHeader(), DecodeBatch(block.GetPayload()))
	if actual := r.restored.Execute(block.GetHeader(), DecodeBatch(block.GetPayload())).Checkpoint; !proto.Equal(actual, result.Checkpoint) {
		r.t.Fatalf("checkpoint of the restored ledger is %v, expected %v", actual, result.Checkpoint)
	}
	if result.Snapshot != nil {
		r.snapshot = result.Snapshot
		r.restored = r.restoreLedger()
	}
	return result.Checkpoint
}
