package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	watermarkName = "watermark"
	// epochRecordSuffix follows watermarkName in the key of the epoch record.
	epochRecordSuffix = ".epoch"
	// remoteWatermarkInterval bounds the rate of writes, because an object store charges for each request.
	remoteWatermarkInterval = 5 * time.Second
	// StalledWatermarkTime is the wait for a local record beyond which its disk counts as stalled.
	StalledWatermarkTime = 5 * time.Second
	// maxStalledWaiterCount bounds the callbacks that wait in memory for a stalled disk.
	maxStalledWaiterCount = 1024
)

var errReadInProgress = errors.New("the read is in progress")

// Watermark records the height of a checkpoint outside the data directory, so that validators whose disks are
// all empty or old can tell that from a log that never came further. Its methods are called on the loop.
type Watermark struct {
	logID     signing.Digest
	scheduler runloop.Scheduler
	logger    *slog.Logger
	copies    []*watermarkCopy
	// local is the element of copies that votes wait for, or nil.
	local *watermarkCopy
	// epochRecord is a second local record, or nil. It covers only the checkpoints that end an epoch, so it is rarely written.
	// If local is corrupt, it still shows whether the validator has signed the end of an epoch.
	epochRecord *watermarkCopy
	// loadedHeight is the greatest height that was read.
	loadedHeight uint64
	// minLocalHeight is set by SetMinLocalRecord.
	minLocalHeight uint64
	memory         *WatermarkMemory
	onLoad         func()
	// waiting holds the calls of RunWhenRecorded, in their order.
	waiting []watermarkWaiter
}

// WatermarkMemory carries the watermark from one replica of a process to the next, so that a new epoch does not wait
// for the object store. The zero value is that of a new process.
type WatermarkMemory struct {
	height uint64
	// isKnown is set once the object store's copy was read, or start-up recovery has completed without it.
	isKnown bool
}

func (m *WatermarkMemory) raiseHeight(height uint64) {
	m.height, m.isKnown = max(m.height, height), true
}

type watermarkWaiter struct {
	record    watermarkRecord
	endsEpoch bool
	callback  func()
	queuedAt  time.Duration
}

type watermarkCopy struct {
	bucket Bucket
	key    string
	pool   runloop.Pool
	// interval follows a write, and retryInterval a failed one.
	interval, retryInterval time.Duration
	// loadError is nil once the copy has been read. It is not written before.
	loadError, writeError error
	// storedRecord is valid if isStored or as a lower bound, and targetRecord if hasTarget.
	storedRecord, targetRecord watermarkRecord
	isStored, hasTarget        bool
	isBusy, hasWritten         bool
	// pendingLogSize is part of each write, but causes none.
	pendingLogSize uint64
}

func (c *watermarkCopy) coversRecord(record watermarkRecord) bool {
	return c.isStored && c.storedRecord.mergeRecord(record) == c.storedRecord
}

// LoadWatermark starts to read the copies in config.Bucket and, unless it is nil, in local. It calls onLoad after each,
// and after a failed read of local. memory may be nil.
func LoadWatermark(config Config, local Bucket, memory *WatermarkMemory, onLoad func()) *Watermark {
	w := &Watermark{logID: config.Log.ID, scheduler: config.Scheduler, logger: config.Logger, onLoad: onLoad, memory: cmp.Or(memory, &WatermarkMemory{})}
	w.loadedHeight = w.memory.height
	key := FormatLocalWatermarkKey(w.logID, config.Log.ListPeers()[config.Self])
	w.copies = []*watermarkCopy{{
		bucket: config.Bucket, key: formatWatermarkKey(w.logID) + config.formatOwnSuffix(),
		pool: runloop.PoolWatermark, interval: remoteWatermarkInterval, retryInterval: maxWriteBackoff,
	}}
	if local != nil {
		w.local = &watermarkCopy{bucket: local, key: key, pool: runloop.PoolOrdering, retryInterval: retryDelay}
		w.copies = append(w.copies, w.local)
	}
	for _, target := range w.copies {
		target.loadError = errReadInProgress
		w.loadCopy(target)
	}
	if local != nil {
		w.epochRecord = &watermarkCopy{bucket: local, key: key + epochRecordSuffix, pool: runloop.PoolOrdering, retryInterval: retryDelay, loadError: errReadInProgress}
		w.loadCopy(w.epochRecord)
	}
	return w
}

// HasEpochRecord reports whether the loaded height covers each end of an epoch that the validator has signed, even without the local copy.
func (w *Watermark) HasEpochRecord() bool { return w.epochRecord != nil && w.epochRecord.isStored }

// IsLocalCopyMissing reports whether the local copy is absent, unread or only a lower bound.
func (w *Watermark) IsLocalCopyMissing() bool { return w.local != nil && !w.local.isStored }

// IsLocalCopyAbsent reports whether a read has found no local copy.
func (w *Watermark) IsLocalCopyAbsent() bool {
	return w.IsLocalCopyMissing() && w.local.loadError == nil && !w.IsLocalCopyLowerBound()
}

// IsLocalCopyLowerBound reports whether the local copy is a migrated record that may not cover the validator's signatures.
func (w *Watermark) IsLocalCopyLowerBound() bool {
	return w.local != nil && w.local.storedRecord.isLowerBound
}

// IsLocalCopyCorrupt reports whether the local copy exists and cannot be decoded.
func (w *Watermark) IsLocalCopyCorrupt() bool {
	return w.local != nil && errors.Is(w.local.loadError, errCorruptObject)
}

// IsLocalCopyInitial reports whether the local copy has the value of CreateWatermark.
func (w *Watermark) IsLocalCopyInitial() bool {
	return w.local != nil && w.local.isStored && w.local.storedRecord.height == 0
}

// GetLoadedHeight returns the greatest height that earlier runs recorded, and an error while a copy is unread.
func (w *Watermark) GetLoadedHeight() (uint64, error) {
	for _, target := range w.copies {
		if target.loadError != nil && (target == w.local || !w.memory.isKnown) {
			return w.loadedHeight, target.loadError
		}
	}
	return w.loadedHeight, nil
}

// GetRecordedVotes returns the votes in the local copy, which are zero if it has none.
func (w *Watermark) GetRecordedVotes() (entryVote, lastVote VotePosition) {
	if w.local == nil {
		return entryVote, lastVote
	}
	return w.local.storedRecord.entryVote, w.local.storedRecord.lastVote
}

// SetMinLocalRecord leaves a missing or corrupt local record in that state until height is reached. Its replacement also covers vote.
// A lower record would deny signatures of earlier runs, while a lost one denies none.
func (w *Watermark) SetMinLocalRecord(height uint64, vote VotePosition) {
	if w.minLocalHeight = height; w.local != nil {
		w.local.targetRecord = w.local.targetRecord.mergeRecord(watermarkRecord{entryVote: vote, lastVote: vote})
	}
}

func (w *Watermark) isLocal(target *watermarkCopy) bool {
	return target == w.local || target == w.epochRecord
}

// remainsLost reports whether target is a missing or corrupt local record that height must not replace.
func (w *Watermark) remainsLost(target *watermarkCopy, height uint64) bool {
	return w.isLocal(target) && target.loadError == nil && !target.isStored && height < w.minLocalHeight
}

// Raise records in the background that the block at height is finalized.
func (w *Watermark) Raise(height uint64) {
	w.memory.raiseHeight(height)
	for _, target := range w.copies {
		if height > 0 || target == w.local {
			w.raiseCopy(target, watermarkRecord{height: height})
		}
	}
	if w.epochRecord != nil && !w.isEpochRecordInitialized() {
		w.raiseEpochRecord(height)
	}
}

func (w *Watermark) isEpochRecordInitialized() bool {
	return w.epochRecord.hasTarget && w.epochRecord.targetRecord.height >= w.minLocalHeight
}

// raiseEpochRecord also covers earlier runs, which may have had no such record.
func (w *Watermark) raiseEpochRecord(height uint64) {
	w.raiseCopy(w.epochRecord, watermarkRecord{height: max(height, w.loadedHeight)})
}

// RunWhenRecorded runs callback once the local copy durably covers height and entryVote or remains lost, after the callbacks of earlier calls.
// lastVote is written in the background, because a sync in the first rounds of a term would exceed its timeout on a slow disk.
// If endsEpoch, it also waits for the epoch record. Like Raise, it may be called only after start-up recovery.
func (w *Watermark) RunWhenRecorded(height uint64, entryVote, lastVote VotePosition, endsEpoch bool, callback func()) {
	if w.local == nil {
		callback()
		return
	}
	waiter := watermarkWaiter{watermarkRecord{height: height, entryVote: entryVote}, endsEpoch, callback, w.scheduler.GetElapsed()}
	if w.raiseCopy(w.local, watermarkRecord{height: height, entryVote: entryVote, lastVote: lastVote}); len(w.waiting) == 0 && w.isRecorded(waiter) {
		callback()
		return
	}
	if w.waiting = append(w.waiting, waiter); endsEpoch || !w.isEpochRecordInitialized() {
		w.raiseEpochRecord(height)
	}
}

func (w *Watermark) isRecorded(waiter watermarkWaiter) bool {
	permitsVote := func(target *watermarkCopy, record watermarkRecord) bool {
		return target.coversRecord(record) || w.remainsLost(target, record.height)
	}
	return permitsVote(w.local, waiter.record) && (!waiter.endsEpoch || permitsVote(w.epochRecord, watermarkRecord{height: waiter.record.height}))
}

func (w *Watermark) releaseWaiting() {
	for len(w.waiting) > 0 && w.isRecorded(w.waiting[0]) {
		callback := w.waiting[0].callback
		w.waiting = slices.Delete(w.waiting, 0, 1)
		callback()
	}
}

func (w *Watermark) raiseCopy(target *watermarkCopy, record watermarkRecord) {
	target.targetRecord, target.hasTarget = target.targetRecord.mergeRecord(record), true
	w.writeCopy(target)
}

func (w *Watermark) loadCopy(target *watermarkCopy) {
	var record watermarkRecord
	var isStored bool
	var err error
	read := func() { record, isStored, err = readWatermark(target.bucket, w.logID, target.key) }
	if w.isLocal(target) {
		read = func() { record, isStored, err = readWatermarkRecord(target.bucket, target.key) }
	}
	w.scheduler.RunJob(target.pool, read, func() {
		if errors.Is(err, errCorruptObject) && target.hasTarget { // A target follows recovery, which peers have vouched for.
			err = nil
		}
		if target.loadError = err; err != nil {
			w.scheduler.RunAfter(retryDelay, func() { w.loadCopy(target) })
			if target == w.local {
				w.onLoad()
			}
			return
		}
		target.storedRecord, target.isStored, w.loadedHeight = record, isStored && !record.isLowerBound, max(w.loadedHeight, record.height)
		if !w.isLocal(target) {
			w.memory.raiseHeight(record.height)
		}
		w.onLoad()
		w.writeCopy(target)
		w.releaseWaiting()
	})
}

func (w *Watermark) writeCopy(target *watermarkCopy) {
	if target.isBusy || target.loadError != nil || !target.hasTarget || target.coversRecord(target.targetRecord) || w.remainsLost(target, target.targetRecord.height) {
		return
	}
	target.isBusy = true
	record := target.targetRecord.mergeRecord(target.storedRecord).mergeRecord(watermarkRecord{logSize: target.pendingLogSize})
	var err error
	w.scheduler.RunJob(target.pool, func() { err = writeWatermark(target.bucket, target.key, record) }, func() {
		delay := target.interval
		switch {
		case err == nil && !target.hasWritten: // The write at the start must not delay that for the first new entry.
			delay = 0
		case err != nil:
			if delay = target.retryInterval; target.writeError == nil {
				w.logger.Error("writing the watermark failed", "error", err)
			}
		}
		if target.writeError = err; err == nil {
			target.storedRecord, target.isStored, target.hasWritten = record, true, true
		}
		w.scheduler.RunAfter(delay, func() {
			target.isBusy = false
			w.writeCopy(target)
		})
		w.releaseWaiting()
	})
}

// GetWriteError returns an error while the latest write of a copy has failed, or the epoch record cannot be written.
func (w *Watermark) GetWriteError() error {
	for _, target := range w.copies {
		if target.writeError != nil {
			return fmt.Errorf("write the watermark: %w", target.writeError)
		}
	}
	if w.epochRecord != nil && w.epochRecord.getBlockingError() != nil {
		return fmt.Errorf("write %s in watermark_directory: %w", w.epochRecord.key, w.epochRecord.getBlockingError())
	}
	return nil
}

// CheckProgress returns an error while a callback of RunWhenRecorded waits for a stalled disk.
func (w *Watermark) CheckProgress() error {
	if len(w.waiting) == 0 {
		return nil
	}
	if duration := w.scheduler.GetElapsed() - w.waiting[0].queuedAt; duration > StalledWatermarkTime {
		return fmt.Errorf("a write of the watermark has not ended after %v", duration.Round(time.Second))
	}
	return nil
}

// GetLocalError returns the error for which the callbacks of RunWhenRecorded wait, or nil. A stall is one if too many wait.
func (w *Watermark) GetLocalError() error {
	if len(w.waiting) == 0 {
		return nil
	}
	if err := w.CheckProgress(); err != nil && len(w.waiting) > maxStalledWaiterCount {
		return fmt.Errorf("%w, and %d votes await it; the limit is %d", err, len(w.waiting), maxStalledWaiterCount)
	}
	if err := w.local.getBlockingError(); err != nil || !w.waiting[0].endsEpoch {
		return err
	}
	return w.epochRecord.getBlockingError()
}

func (c *watermarkCopy) getBlockingError() error {
	if errors.Is(c.loadError, errReadInProgress) || errors.Is(c.loadError, errCorruptObject) { // The next read ends either.
		return nil
	}
	return cmp.Or(c.loadError, c.writeError)
}

func formatWatermarkKey(logID signing.Digest) string {
	return path.Join(formatLogKey(logID), watermarkName)
}

// readWatermark returns the greater of the recorded height and that of the last archived block, and whether either exists.
func readWatermark(bucket Bucket, logID signing.Digest, key string) (record watermarkRecord, isStored bool, err error) {
	record, isStored, err = readWatermarkRecord(bucket, key)
	if err == nil && !isStored && key != formatWatermarkKey(logID) { // Releases before protocol version 3 named no owner.
		record, isStored, err = readWatermarkRecord(bucket, formatWatermarkKey(logID))
	}
	if err != nil {
		return record, false, err
	}
	archivedHeight, err := findLastArchivedHeight(bucket, logID)
	return record.mergeRecord(watermarkRecord{height: archivedHeight}), isStored || archivedHeight > 0, err
}

func findLastArchivedHeight(bucket Bucket, logID signing.Digest) (uint64, error) {
	directoryKeys, err := bucket.List(formatLogKey(logID))
	if err != nil {
		return 0, err
	}
	for _, directoryKey := range slices.Backward(directoryKeys) {
		if name := path.Base(directoryKey); strings.HasPrefix(name, watermarkName) || strings.HasPrefix(name, anchorName) {
			continue
		}
		keys, err := bucket.List(directoryKey)
		if err != nil {
			return 0, err
		}
		for _, key := range slices.Backward(keys) {
			object, err := bucket.Get(key)
			if err != nil {
				return 0, err
			}
			if segment := DecodeTrailer(object).GetSegment(); segment != nil {
				return segment.GetEndHeight() - 1, nil
			}
		}
	}
	return 0, nil
}
