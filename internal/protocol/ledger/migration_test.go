package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/migration"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestBlocksArePreparedAndExecutedAcrossTheUpgrade(t *testing.T) {
	log := require.Value(genesis.ReadFile("../../../verify/testdata/forged-attempt/genesis.json"))
	l := New(log)
	for index, version := range []uint32{migration.Version, migration.Version, signing.ProtocolVersion, signing.ProtocolVersion} {
		header, batch := &pb.BlockHeader{Version: version, Epoch: log.GetEpoch(), Height: uint64(index + 1)}, DecodeBatch(nil)
		batch.VerifySignatures(log)
		l.Prepare(header.GetHeight(), batch)
		requireEqual(t, "height", l.Execute(header, batch).Checkpoint.GetHeight(), header.GetHeight())
		requireEqual(t, "use of the version 1 ledger", l.legacy != nil, version == migration.Version)
	}
}
