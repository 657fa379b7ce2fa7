package mempool

import (
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/signing"
)

const maxLateFraction, averagedBlockCount = 0.5, 16

// evidenceLag measures whether attempts wait for their evidence rather than for rounds. An attempt is normally available one block after its own.
type evidenceLag struct {
	// admitted holds the attempts of the last two blocks, the earlier block first.
	admitted [2][]signing.Digest
	// lateFraction is the moving average, by block, of the attempts that are unavailable two blocks after their own.
	lateFraction float64
}

func (l *evidenceLag) recordBlock(state *execution.SpeculativeLedger, admitted []signing.Digest) {
	due, lateCount := l.admitted[0], 0
	l.admitted = [2][]signing.Digest{l.admitted[1], admitted}
	for _, id := range due {
		if attempt := state.FindAttempt(id); attempt != nil && !attempt.IsAvailable() {
			lateCount++
		}
	}
	if len(due) > 0 {
		l.lateFraction += (float64(lateCount)/float64(len(due)) - l.lateFraction) / averagedBlockCount
	}
}

// IsCongested is consensus.Demand.IsCongested.
func (m *Mempool) IsCongested() bool { return m.evidenceLag.lateFraction > maxLateFraction }
