package rationale

// conversionReport keeps the ledger's record of this validator's conversion equal to its actual state.
type conversionReport struct {
	// isFinished is nil until the state is known.
	isFinished *bool
	// syncNumber is the sync that makes the converted texts durable, and sentSequence the latest ballot with the report.
	syncNumber, sentSequence uint64
}

// ReportConversion takes whether this validator has queued all its rationales from before protocol version 4.
func (h *Holder) ReportConversion(isFinished bool) {
	if h.conversion.isFinished == nil || *h.conversion.isFinished != isFinished {
		h.conversion.isFinished, h.conversion.syncNumber = &isFinished, h.config.Syncer.GetNextSyncNumber()
	}
	if h.needsConversionReport() {
		h.config.Outbox.RequestBallot()
	}
}

func (h *Holder) needsConversionReport() bool {
	return h.conversion.isFinished != nil && h.config.Outbox.IsSettled(h.conversion.sentSequence) &&
		*h.conversion.isFinished != h.config.Speculative.HasConverted(h.authors[h.config.Self].name)
}
