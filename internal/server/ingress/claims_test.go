package ingress

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestQueriesLeaveAClientItsReserveForResults(t *testing.T) {
	const hotBytes = 1 << 20
	store, _, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", HotBytes: hotBytes, OpenIndex: storage.OpenMemoryIndex})
	require.NoError(t, err)
	defer store.Close()
	store.AppendShard(&pb.Shard{ShardRoot: make([]byte, 32), Data: make([]byte, hotBytes*7/8)})
	submitter := NewClaimSubmitter(Config{Environment: &environment.Environment{Store: store, Log: &genesis.Log{Validators: make([]*pb.Validator, 4)}}})
	queryCount := 0
	for submitter.reserveDiskSpace(&Claim{client: "gateway", isQuery: true}) == nil {
		queryCount++
	}
	if err := submitter.reserveDiskSpace(&Claim{client: "gateway"}); queryCount == 0 || err != nil {
		t.Errorf("after %d queries, a result gets %v; expected at least one query and nil", queryCount, err)
	}
}
