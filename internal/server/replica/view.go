package replica

import "bytes"

// publishView makes the latest certified checkpoint visible, if it changes what readers can get.
func (r *Replica) publishView() {
	if r.config.IsReadOnly && r.finalized.GetCertificate() == nil {
		r.adoptEpochProof()
	}
	certificate, current := r.finalized.GetCertificate(), r.GetView()
	if certificate == nil || r.haltCause != nil || (current == nil && !r.IsParticipating() && !r.config.IsReadOnly) {
		return
	}
	logSize := certificate.GetHeader().GetCheckpoint().GetLogSize()
	if logSize > r.replayedLogSize && len(r.core.ListTrustedCheckpoints()) > 0 { // The fetched entries may be of a second history.
		return
	}
	if r.config.IsReadOnly && !r.archive.LoadLaterAnchor(logSize, r.publishView) {
		return
	}
	_, hasGap := r.config.Store.GetEntryGap()
	if current != nil && current.GetLogSize() == logSize && current.HasAllEntries == !hasGap {
		return
	}
	if !r.config.IsReadOnly {
		r.watermark.raiseHeight(certificate.GetHeader().GetCheckpoint().GetHeight())
	}
	r.executor.PublishView(!hasGap)
	r.ingress.ReleaseCovered(logSize)
}

// adoptEpochProof uses the last certificate of the previous epoch if that covers exactly the finalized entries,
// because this epoch may never have certified a block.
func (r *Replica) adoptEpochProof() {
	proofs := r.config.Log.ListEpochProofs()
	if len(proofs) == 0 {
		return
	}
	if certificate := proofs[len(proofs)-1].GetCertificate(); bytes.Equal(certificate.GetHeader().GetCheckpoint().GetLogRoot(), r.finalized.GetCheckpoint().GetLogRoot()) {
		r.executor.SetCertificate(certificate)
	}
}
