package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func makeDissent(height uint64) *pb.Dissent {
	proposalID, keyID := makeDigest("proposal", height), makeDigest("key", height)
	return &pb.Dissent{ProposalId: proposalID[:], KeyId: keyID[:], Height: height, Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}}
}

func TestSyncedDissentsSurviveSnapshotsAndAPowerLoss(t *testing.T) {
	h, fs := newHistory(1), vfs.NewCrashableMem()
	store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
	store.AppendDissent(makeDissent(1))
	store.AppendDissent(makeDissent(2))
	store.DeleteDissents(func(dissent *pb.Dissent) bool { return dissent.GetHeight() == 1 })
	h.appendRound(store, 1)
	h.finalizeBlock(store, 1)
	require.NoError(t, h.saveSnapshot(store, 1))
	store.AppendDissent(makeDissent(3))
	require.NoError(t, store.Sync())

	reopened, _ := openStore(t, makeOptions(fs.CrashClone(vfs.CrashCloneCfg{}), OpenMemoryIndex))
	for height, expected := range map[uint64]*pb.Dissent{1: nil, 2: makeDissent(2), 3: makeDissent(3)} {
		if actual := reopened.FindDissent(makeDigest("proposal", height)); !proto.Equal(actual, expected) {
			t.Errorf("dissent %d is {%v}, expected {%v}", height, actual, expected)
		}
	}
}
