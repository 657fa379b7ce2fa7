package archive

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// partProbe detects a rollback of the object store that loses parts of a rationaleHandover, but no object of a segment.
// Such a rollback loses the latest upload, so that is read again after the next upload and after the holders' confirmations.
type partProbe struct {
	latest              copiedPart
	isRequested, isBusy bool
}

// copiedPart is a part of segment number. The zero value stands for no part.
type copiedPart struct {
	number uint64
	packed []byte
	// isUploaded is false if the object store already had the part.
	isUploaded bool
	// isSuperseded is set after a later upload, also by a call that failed, whose retry may find its part stored.
	isSuperseded bool
	// followsLoss is set if an earlier part of the handover is lost.
	followsLoss bool
}

// putCopiedPart stores a part of segment number, and returns the value of partProbe.latest that follows previous. It blocks.
func (e *environment) putCopiedPart(previous copiedPart, number uint64, packed []byte) (copiedPart, error) {
	isUploaded, err := e.putRestoredPart(number, packed)
	if isUploaded && number == previous.number && bytes.Equal(packed, previous.packed) && e.isRetained(number) {
		previous.followsLoss = true // The second upload of previous would hide its loss.
	}
	if previous.isSuperseded = previous.isSuperseded || isUploaded; err != nil || previous.isUploaded && !previous.isSuperseded {
		return previous, err
	}
	hasLoss, err := e.detectPartLoss(previous)
	if err != nil {
		return previous, err
	}
	return copiedPart{number: number, packed: packed, isUploaded: previous.isSuperseded, followsLoss: hasLoss}, nil
}

func (e *environment) isRetained(number uint64) bool {
	firstNumber, _ := e.getCatalog().getFirstRetained()
	return number >= firstNumber
}

// detectPartLoss reports whether part or an earlier one is lost. It blocks.
func (e *environment) detectPartLoss(part copiedPart) (bool, error) {
	if part.packed == nil || part.followsLoss {
		return part.followsLoss, nil
	}
	for _, set := range slices.Backward(custodySets) {
		if _, isStored, err := e.findRationalePart(part.number, 0, e.formatSetSuffix(set), part.packed); isStored || err != nil {
			return false, err
		}
	}
	return e.isRetained(part.number), nil
}

func (h *rationaleHandover) awaitsProbe() bool { return h.probe.isRequested || h.probe.isBusy }

// probeLatestPart runs a requested probe. awaitsProbe is still true during onLoss.
func (h *rationaleHandover) probeLatestPart(onLoss func()) {
	if !h.probe.isRequested || h.probe.isBusy {
		return
	}
	h.probe.isRequested, h.probe.isBusy = false, true
	latest, hasLoss := h.probe.latest, false
	var err error
	h.env.Scheduler.RunJob(runloop.PoolArchive, func() { hasLoss, err = h.env.detectPartLoss(latest) }, func() {
		if err != nil {
			h.env.Logger.Warn("reading a copied part of the rationales failed", "segment", latest.number, "error", err)
			h.env.Scheduler.RunAfter(retryDelay, func() { h.probe.isRequested, h.probe.isBusy = true, false })
			return
		}
		if hasLoss {
			h.env.Logger.Error("the object store has lost copied rationales; repeating the handover", "validator", h.getPeerName())
			onLoss()
		}
		h.probe.isBusy = false
	})
}
