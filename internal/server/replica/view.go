package replica

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// View is the part of the log that the replica may serve: the entries that a signed checkpoint covers.
type View struct {
	Certificate *pb.QuorumCertificate
	// Replaced is closed when GetView returns another view.
	Replaced <-chan struct{}
	// HasAllEntries is false while entries are being restored from peers; a failed lookup then proves nothing.
	HasAllEntries bool

	replaced chan struct{}
}

// GetView returns nil until the replica has recovered and caught up. It is safe for concurrent use.
func (r *Replica) GetView() *View { return r.view.Load() }

// GetLedgerTimeMs returns the ledger time of a recent block. It is safe for concurrent use.
func (r *Replica) GetLedgerTimeMs() int64 { return r.ingress.ledgerTimeMs.Load() }

func (v *View) getLogSize() uint64 {
	if v == nil {
		return 0
	}
	return v.Certificate.GetHeader().GetCheckpoint().GetLogSize()
}

// publishView makes the latest certified checkpoint visible, if it changes what readers can get.
func (r *Replica) publishView() {
	certificate, current := r.chain.certificate, r.GetView()
	if certificate == nil || (current == nil && !r.isParticipating() && !r.config.IsReadOnly) {
		return
	}
	_, hasGap := r.config.Store.GetEntryGap()
	logSize := certificate.GetHeader().GetCheckpoint().GetLogSize()
	if current != nil && current.getLogSize() == logSize && current.HasAllEntries == !hasGap {
		return
	}
	if !r.config.IsReadOnly {
		r.watermark.Raise(certificate.GetHeader().GetCheckpoint().GetHeight())
	}
	replaced := make(chan struct{})
	r.replaceView(&View{Certificate: certificate, Replaced: replaced, HasAllEntries: !hasGap, replaced: replaced})
	r.ingress.releaseCovered(logSize)
}

func (r *Replica) replaceView(view *View) {
	if previous := r.view.Swap(view); previous != nil {
		close(previous.replaced)
	}
}
