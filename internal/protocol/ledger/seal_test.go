package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// No snapshot contains the seal requests. The harness compares each checkpoint with that of a restored ledger.
func TestSealRequestsCauseOneSnapshotThatRestoresToTheSameCheckpoint(t *testing.T) {
	for name, requestBlockCount := range map[string]int{"before the snapshot": 1, "also in the snapshot's block": minSealIntervalBlocks + 4} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 512 }))
			snapshotCount := 0
			for blockIndex := range minSealIntervalBlocks + 4 {
				for validator := 0; validator <= h.Log.ByzantineCount && blockIndex < requestBlockCount; validator++ {
					body := &pb.Ballot{Validator: uint32(validator), RequestsSeal: true}
					h.extraBallots = append(h.extraBallots, ballot.Sign(h.Log.Committee.Scope, h.Validators[validator], body, nil))
				}
				if h.executeBlock(0).Snapshot != nil {
					snapshotCount++
				}
			}
			requireEqual(t, "snapshot count", snapshotCount, 1)
		})
	}
}
