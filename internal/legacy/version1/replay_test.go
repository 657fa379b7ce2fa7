package version1_test

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var historyDirectory = flag.String("histories", "testdata/histories", "directory with the output of testdata/record-histories.sh")

// TestReplayGivesTheCheckpointsOfTheRelease executes each history on a ledger from genesis, and on one that is restored
// from every snapshot. Both then execute the history's last payload again, in the first block of version 2.
func TestReplayGivesTheCheckpointsOfTheRelease(t *testing.T) {
	require.SkipIfShort(t)
	paths := require.Value(filepath.Glob(filepath.Join(*historyDirectory, "*.binpb")))
	if len(paths) == 0 {
		t.Fatalf("%s has no history", *historyDirectory)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			reader, source, block := bytes.NewReader(require.Value(os.ReadFile(path))), &pb.Genesis{}, &pb.Block{}
			require.NoError(t, protodelim.UnmarshalFrom(reader, source))
			log, err := genesis.New(source, signingtest.Verifier{})
			require.NoError(t, err)
			continuous, restored := ledger.New(log), ledger.New(log)
			for reader.Len() > 0 {
				expected := &pb.Checkpoint{}
				require.NoError(t, protodelim.UnmarshalFrom(reader, block))
				require.NoError(t, protodelim.UnmarshalFrom(reader, expected))
				result := executeOnBoth(t, continuous, restored, block)
				if !proto.Equal(result.Checkpoint, expected) {
					t.Fatalf("checkpoint is %v, expected %v", result.Checkpoint, expected)
				}
				if result.Snapshot != nil {
					restored, _, err = ledger.Restore(log, result.Snapshot.Parts)
					require.NoError(t, err)
				}
			}
			if continuous.GetNextMembership() == nil {
				checkHandover(t, continuous, restored, block)
			}
		})
	}
}

func executeOnBoth(t *testing.T, continuous, restored *ledger.Ledger, block *pb.Block) *ledger.Result {
	t.Helper()
	result := continuous.Execute(block.GetHeader(), ledger.DecodeBatch(block.GetPayload()))
	if actual := restored.Execute(block.GetHeader(), ledger.DecodeBatch(block.GetPayload())).Checkpoint; !proto.Equal(actual, result.Checkpoint) {
		t.Fatalf("checkpoint of the restored ledger is %v, expected %v", actual, result.Checkpoint)
	}
	return result
}

func checkHandover(t *testing.T, continuous, restored *ledger.Ledger, last *pb.Block) {
	t.Helper()
	next, previousSize := proto.CloneOf(last), continuous.GetCheckpoint().GetLogSize()
	next.Header.Version, next.Header.Height = signing.ProtocolVersion, last.GetHeader().GetHeight()+1
	result := executeOnBoth(t, continuous, restored, next)
	for offset, entry := range result.Entries {
		if entry.Entry.GetIndex() != previousSize+uint64(offset) || entry.Entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
			t.Errorf("entry %d of the handover is %v, expected the next index and no commit", offset, entry.Entry)
		}
	}
	if !continuous.IsEpochEnding() {
		require.ErrorIs(t, continuous.CheckAdmission(&pb.SignedProposal{}, signing.Digest{}), ledger.ErrUpgradeRequired)
	}
	if size := result.Checkpoint.GetLogSize(); size != previousSize+uint64(len(result.Entries)) || continuous.CountPending() > 0 {
		t.Errorf("log grew from %d to %d with %d entries and %d pending proposals, expected none pending", previousSize, size, len(result.Entries), continuous.CountPending())
	}
}
