package replica

// publishView makes the latest certified checkpoint visible, if it changes what readers can get.
func (r *Replica) publishView() {
	certificate, current := r.finalized.GetCertificate(), r.GetView()
	if certificate == nil || (current == nil && !r.IsParticipating() && !r.config.IsReadOnly) {
		return
	}
	logSize := certificate.GetHeader().GetCheckpoint().GetLogSize()
	if r.config.IsReadOnly && !r.archive.LoadLaterAnchor(logSize, r.publishView) {
		return
	}
	_, hasGap := r.config.Store.GetEntryGap()
	if current != nil && current.GetLogSize() == logSize && current.HasAllEntries == !hasGap {
		return
	}
	if !r.config.IsReadOnly {
		r.watermark.SetMinLocalRecord(r.core.GetMinRecord())
		r.watermark.Raise(certificate.GetHeader().GetCheckpoint().GetHeight())
		r.watermark.RaiseLogSize(logSize)
	}
	r.executor.PublishView(!hasGap)
	r.ingress.ReleaseCovered(logSize)
}
