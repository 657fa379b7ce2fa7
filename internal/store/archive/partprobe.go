package archive

import (
	"crypto/sha256"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

// partProbe detects the loss of parts that a rationaleHandover has copied. Holders confirm segments and not parts,
// so each part is read again after their confirmations.
type partProbe struct {
	// unconfirmed holds the parts that were copied since the last requestProbe, and due those that remain to be read.
	unconfirmed, due []copiedPart
	isBusy           bool
}

// copiedPart identifies a packed part of segment number.
type copiedPart struct {
	number uint64
	digest signing.Digest
}

func (p *partProbe) addPart(number uint64, digest signing.Digest) {
	p.unconfirmed = append(p.unconfirmed, copiedPart{number, digest})
}

func (p *partProbe) requestProbe() { p.due, p.unconfirmed = append(p.due, p.unconfirmed...), nil }

func (e *environment) isRetained(number uint64) bool {
	firstNumber, _ := e.getCatalog().getFirstRetained()
	return number >= firstNumber
}

// detectPartLoss blocks.
func (e *environment) detectPartLoss(part copiedPart) (bool, error) {
	hasDigest := func(stored []byte) bool { return sha256.Sum256(stored) == part.digest }
	for _, set := range slices.Backward(custodySets) {
		if _, isStored, err := e.findMatchingPart(part.number, 0, e.formatSetSuffix(set), hasDigest); isStored || err != nil {
			return false, err
		}
	}
	return e.isRetained(part.number), nil
}

func (h *rationaleHandover) awaitsProbe() bool { return len(h.probe.due) > 0 }

// probeParts reads the due parts, one at a time. awaitsProbe is still true during onLoss.
func (h *rationaleHandover) probeParts(onLoss func()) {
	if !h.awaitsProbe() || h.probe.isBusy {
		return
	}
	h.probe.isBusy = true
	part, hasLoss := h.probe.due[0], false
	var err error
	h.env.Scheduler.RunJob(runloop.PoolArchive, func() { hasLoss, err = h.env.detectPartLoss(part) }, func() {
		if err != nil {
			h.env.Logger.Warn("reading a copied part of the rationales failed", "segment", part.number, "error", err)
			h.env.Scheduler.RunAfter(retryDelay, func() { h.probe.isBusy = false })
			return
		}
		if h.probe.isBusy = false; hasLoss {
			h.env.Logger.Error("the object store has lost copied rationales; repeating the handover", "validator", h.getPeerName())
			onLoss()
			h.probe.due = nil
			return
		}
		h.probe.due = h.probe.due[1:]
		h.probeParts(onLoss)
	})
}
