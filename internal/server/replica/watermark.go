package replica

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// watermarkWriteInterval bounds the rate of writes, because an object store charges for each request.
	watermarkWriteInterval = 5 * time.Second
	watermarkReadInterval  = time.Second
	// firstSigningVersion is the block version of the first release that signs its watermarks.
	firstSigningVersion = 4
)

var errReadInProgress = errors.New("the read is in progress")

// WatermarkMemory carries the watermark from one replica of a process to the next, so that a new epoch does not wait
// for the object store. The zero value is that of a new process.
type WatermarkMemory struct {
	// height was recorded by this validator. unsignedHeight may have been stored by a predecessor, and is dropped after recovery.
	height, unsignedHeight uint64
	// isKnown is set once the watermark was read, or start-up recovery has completed without it.
	isKnown bool
}

func (m *WatermarkMemory) raiseHeight(height uint64) {
	m.height, m.isKnown = max(m.height, height), true
}

// watermark keeps a finalized height in the object store, in the background. It writes only after it has read, so a true height never falls.
type watermark struct {
	environment *environment.Environment
	bucket      archive.Bucket
	owner       safety.Owner
	memory      *WatermarkMemory
	// requiresSignature is the result of isUnsignedHeightInherited. The first height after recovery then replaces any without this validator's signature.
	requiresSignature bool
	// onRead is called after each read, also a failed one.
	onRead func()

	readError, writeError      error
	storedHeight, targetHeight uint64
	isWriting, hasWritten      bool
}

// isUnsignedHeightInherited reports that the validator joined under a release that signs watermarks, so that a predecessor has stored
// any other, perhaps with a false height. A validator that joined earlier may have written an unsigned one, which therefore binds it.
func isUnsignedHeightInherited(log *genesis.Log, self int) bool {
	firstEpoch := archive.Config{Log: log, Self: self}.FindFirstOwnEpoch()
	return firstEpoch > genesis.Epoch && log.ListEpochProofs()[firstEpoch-genesis.Epoch-1].GetCertificate().GetHeader().GetVersion() >= firstSigningVersion
}

// getMinHeight returns the greatest recorded height, and an error while a greater one may be unread.
func (w *watermark) getMinHeight() (uint64, error) {
	if w.memory.isKnown {
		return max(w.memory.height, w.memory.unsignedHeight), nil
	}
	return 0, w.readError
}

func (w *watermark) startRead() {
	var height, archivedHeight uint64
	var signature []byte
	var err error
	w.environment.Scheduler.RunJob(runloop.PoolWatermark, func() {
		if height, signature, err = safety.ReadWatermark(w.bucket, w.owner); err == nil && (height == 0 || !w.requiresSignature) {
			archivedHeight, err = offline.FindLastArchivedHeight(w.bucket, w.owner.LogID)
		}
	}, func() {
		if w.readError = err; errors.Is(err, safety.ErrCorrupt) && w.targetHeight > 0 { // A target follows recovery, so it may replace the object.
			w.readError = nil
		}
		if w.readError == nil {
			if !w.requiresSignature || w.isOwnSignature(height, signature) {
				w.storedHeight = max(height, archivedHeight)
			} else if w.targetHeight == 0 {
				w.memory.unsignedHeight = max(height, archivedHeight)
			}
			w.memory.raiseHeight(w.storedHeight)
			w.startWrite()
		} else {
			w.environment.Scheduler.RunAfter(watermarkReadInterval, w.startRead)
		}
		w.onRead()
	})
}

func (w *watermark) isOwnSignature(height uint64, signature []byte) bool {
	committee := w.environment.Log.Committee
	return committee.Verifier.Verify(signing.Claim{Key: committee.Keys[w.environment.Self], Message: w.owner.BuildWatermarkMessage(height), Signature: signature})[0]
}

// raiseHeight records that the block at height is finalized. It may be called only after start-up recovery.
func (w *watermark) raiseHeight(height uint64) {
	w.memory.raiseHeight(height)
	w.targetHeight, w.memory.unsignedHeight = max(w.targetHeight, height), 0
	w.startWrite()
}

func (w *watermark) startWrite() {
	height := w.targetHeight
	if w.isWriting || w.readError != nil || height <= w.storedHeight {
		return
	}
	w.isWriting = true
	signature := w.environment.Signer.Sign(w.owner.BuildWatermarkMessage(height))
	var err error
	w.environment.Scheduler.RunJob(runloop.PoolWatermark, func() { err = safety.WriteWatermark(w.bucket, w.owner, height, signature) }, func() {
		delay := watermarkWriteInterval
		if err == nil && !w.hasWritten { // The write at the start must not delay that for the first new entry.
			delay = 0
		} else if err != nil && w.writeError == nil {
			w.environment.Logger.Error("writing the watermark failed", "error", err)
		}
		if w.writeError = err; err == nil {
			w.storedHeight, w.hasWritten = height, true
		}
		w.environment.Scheduler.RunAfter(delay, func() {
			w.isWriting = false
			w.startWrite()
		})
	})
}
