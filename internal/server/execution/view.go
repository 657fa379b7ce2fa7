package execution

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const maxEarlierLogSizes = 32

// View is the part of the log that the replica may serve: the entries that a signed checkpoint covers.
type View struct {
	Certificate *pb.QuorumCertificate
	// Replaced is closed when GetView returns another view.
	Replaced <-chan struct{}
	// HasAllEntries is false while entries are being restored from peers; a failed lookup then proves nothing.
	HasAllEntries bool
	// EarlierLogSizes has the log sizes of up to maxEarlierLogSizes preceding views, in ascending order.
	EarlierLogSizes []uint64

	replaced chan struct{}
}

// GetLogSize returns the number of entries that the view covers, or 0 if v is nil.
func (v *View) GetLogSize() uint64 {
	if v == nil {
		return 0
	}
	return v.Certificate.GetHeader().GetCheckpoint().GetLogSize()
}

// GetView returns nil until the replica has recovered and caught up. It is safe for concurrent use.
func (f *FinalizedLedger) GetView() *View { return f.view.Load() }

// PublishView makes the checkpoint of the latest certificate visible to readers.
func (e *Executor) PublishView(hasAllEntries bool) {
	replaced := make(chan struct{})
	view := &View{Certificate: e.finalized.certificate, Replaced: replaced, HasAllEntries: hasAllEntries, replaced: replaced}
	if previous := e.finalized.GetView(); previous != nil {
		sizes := append(slices.Clone(previous.EarlierLogSizes), previous.GetLogSize())
		view.EarlierLogSizes = sizes[max(len(sizes)-maxEarlierLogSizes, 0):]
	}
	e.replaceView(view)
}

// ClearView makes GetView return nil.
func (e *Executor) ClearView() { e.replaceView(nil) }

func (e *Executor) replaceView(view *View) {
	if previous := e.finalized.view.Swap(view); previous != nil {
		close(previous.replaced)
	}
}
