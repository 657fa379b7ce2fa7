package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	legacy "github.com/pilgrim-cloud/declog/internal/legacy/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// SealReplay computes the sealing times of segments whose records an earlier release did not store.
// Such a segment can have been sealed after the upgrade, so the rules of the clocks and of sealing must remain those
// of the legacy ledger.
type SealReplay struct {
	*legacy.SealReplay
	log *genesis.Log
}

// NewSealReplay returns a replay that expects the blocks from the first height of segment firstNumber on.
func NewSealReplay(log *genesis.Log, firstNumber uint64) *SealReplay {
	return &SealReplay{SealReplay: legacy.NewSealReplay(log, firstNumber), log: log}
}

// AddBlock executes the next finalized block.
func (r *SealReplay) AddBlock(block *pb.Block) {
	if isLegacyVersion(block.GetHeader().GetVersion()) {
		r.SealReplay.AddBlock(block)
		return
	}
	batch := DecodeBatchAt(block.GetHeader().GetVersion(), block.GetPayload())
	batch.VerifySignatures(r.log.FindEpoch(block.GetHeader().GetEpoch()))
	var ballots []*pb.Ballot
	for _, record := range batch.Ballots {
		if record.IsValid {
			ballots = append(ballots, record.Ballot)
		}
	}
	r.AddBallots(block.GetHeader(), ballots)
}

// GetTimeOriginMs returns the ledger time at which the steady clock was 0. No later block changes it.
func (l *Ledger) GetTimeOriginMs() int64 { return l.getMonotonicTimeMs() - l.steadyMs }
