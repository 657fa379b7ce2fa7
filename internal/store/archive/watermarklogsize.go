package archive

import "time"

// logSizeWriteDelay lets the write for a later vote carry the log size, so that a busy log needs no further sync.
const logSizeWriteDelay = time.Second

// RaiseLogSize records in the background that logSize entries are certified. It must follow Raise for the same checkpoint.
func (w *Watermark) RaiseLogSize(logSize uint64) {
	if w.local == nil || logSize <= w.local.pendingLogSize {
		return
	}
	w.local.pendingLogSize = logSize
	w.scheduler.RunAfter(logSizeWriteDelay, func() { w.raiseCopy(w.local, watermarkRecord{logSize: logSize}) })
}

// GetRecordedLogSize returns the log size of a certified checkpoint that is not above the local copy's height, or 0.
func (w *Watermark) GetRecordedLogSize() uint64 {
	if w.local == nil {
		return 0
	}
	return w.local.storedRecord.logSize
}
