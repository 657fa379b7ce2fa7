package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

// ErrRolledBack means that no validator has the end of the history. Continuing would give old indexes to new entries.
var ErrRolledBack = errors.New("refusing to begin a second history")

var errReadOnly = fmt.Errorf("%w: it runs with --read-only", ingress.ErrUnavailable)

// loadWatermark keeps consensus from signing until it knows how far earlier runs have come.
func (r *Replica) loadWatermark() {
	updateCore := func() {
		height, err := r.watermark.GetLoadedHeight()
		if r.config.IsReadOnly {
			height = math.MaxUint64
		}
		r.core.SetWatermark(consensus.Watermark{Height: height, IsIncomplete: err != nil})
	}
	r.watermark = archive.LoadWatermark(newArchiveConfig(r.config), r.config.WatermarkBucket, func() {
		updateCore()
		r.Tick()
	})
	updateCore()
}

// checkWatermark returns the reason for which the watermark holds up recovery, or nil.
func (r *Replica) checkWatermark() error {
	if r.config.IsReadOnly {
		return errReadOnly
	}
	if _, err := r.core.CheckWatermark(); err != nil {
		return fmt.Errorf("%w: %w; it waits for a validator that has the rest", ingress.ErrUnavailable, err)
	}
	if _, err := r.watermark.GetLoadedHeight(); err != nil && !r.core.GetStatus().IsRecovered {
		return fmt.Errorf("%w: it has not read its watermark: %w", ingress.ErrUnavailable, err)
	}
	return nil
}

func (r *Replica) stopIfRolledBack() {
	if isFinal, err := r.core.CheckWatermark(); isFinal && !r.config.IsReadOnly {
		r.config.Fail(fmt.Errorf("%w: %w; restore a later copy of the data directories, read this one with --read-only, or read the archive with 'declog recover'", ErrRolledBack, err))
	}
}
