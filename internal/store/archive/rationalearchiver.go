package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	maxRationalePartBytes = 4 << 20
	// lateBallotBlocks follow the last block that a validator has stored, and may have ballots that it sent before it stopped.
	lateBallotBlocks = 1024
)

// rationaleArchiver moves the texts behind this validator's votes in sealed blocks to its object store.
// No peer can restore them before that, so this does not depend on the build of the segment. They pass through a spool in the
// data directory, so an outage of the object store neither loses them nor stops eviction.
type rationaleArchiver struct {
	env     *environment
	readers *readerFactory
	writer  *bucketWriter
	source  *rationaleSource
	// onMissing receives the segments that may have votes whose texts the data directory lacks.
	onMissing func(numberRange)

	// savedHeight is the end of the blocks whose rationales are in the spool or in the object store.
	savedHeight             uint64
	scan                    rationaleScan
	isScanning, needsRescan bool

	isSpoolEmpty, isUploading, isMeasuring bool
	// nextPartNumber follows the part of segment uploadedNumber that was uploaded last.
	uploadedNumber uint64
	nextPartNumber int
}

// rationaleScan belongs to a job while isScanning is set.
type rationaleScan struct {
	nextHeight uint64
	// The blocks below remoteEndHeight that the store lacks are read from the archive.
	remoteEndHeight uint64
	// texts are of blocks of segment.
	segment        *pb.Segment
	texts          [][]byte
	attemptHeights []uint64
	textBytes      int
	// missingHeights contains the scanned blocks that the store lacks, or of which it lacks a text.
	missingHeights numberRange
}

func newRationaleArchiver(env *environment, readers *readerFactory, writer *bucketWriter, savedHeight uint64) *rationaleArchiver {
	a := &rationaleArchiver{env: env, readers: readers, writer: writer, source: &rationaleSource{env: env}, savedHeight: max(savedHeight, 1)}
	if a.scan.nextHeight = a.savedHeight; savedHeight > 1 {
		a.scan.remoteEndHeight = savedHeight + lateBallotBlocks
	}
	return a
}

// requestRescan archives again the rationales that are still in the hot window.
func (a *rationaleArchiver) requestRescan() { a.savedHeight, a.needsRescan = 1, true }

func (a *rationaleArchiver) isComplete() bool {
	return a.savedHeight >= a.env.getCatalog().GetEnd().Height && (a.isSpoolEmpty && !a.isUploading || len(a.env.getCatalog()) == 0)
}

// measureSpool does not depend on the uploads, which may hang.
func (a *rationaleArchiver) measureSpool() {
	store := a.env.Store
	wasFull := store.IsRationaleSpoolFull()
	if a.isMeasuring || len(a.env.getCatalog()) == 0 || a.isSpoolEmpty && !a.isUploading && !wasFull {
		return
	}
	a.isMeasuring = true
	// uploadSpool repeats the listing, and so handles its errors.
	a.env.Scheduler.RunJob(runloop.PoolDisk, func() { _ = store.MeasureRationaleSpool() }, func() {
		if store.IsRationaleSpoolFull() && !wasFull {
			a.env.Logger.Warn("votes omit their rationales until the spooled ones are uploaded to the object store")
		}
		a.env.Scheduler.RunAfter(retryDelay, func() { a.isMeasuring = false })
	})
}

func (a *rationaleArchiver) archiveSealed() {
	a.measureSpool()
	a.uploadSpool()
	if a.isScanning || a.savedHeight >= a.env.getCatalog().GetEnd().Height {
		return
	}
	if a.needsRescan {
		a.scan, a.needsRescan, a.nextPartNumber = rationaleScan{nextHeight: 1}, false, 0
	}
	a.isScanning = true
	runRead(a.readers, a.scanBlocks, func(hasSpooled bool, err error) {
		if a.isSpoolEmpty = a.isSpoolEmpty && !hasSpooled; len(a.scan.texts) == 0 && !a.needsRescan {
			a.savedHeight = a.scan.nextHeight
		}
		if !a.scan.missingHeights.isEmpty() {
			a.onMissing(a.env.getCatalog().boundSegments(a.scan.missingHeights))
			a.scan.missingHeights = numberRange{}
		}
		delay := stepPause
		if err != nil {
			delay = retryDelay
		}
		a.env.Scheduler.RunAfter(delay, func() {
			a.isScanning = false
			a.archiveSealed()
		})
	})
}

// scanBlocks examines a bounded number of sealed blocks, and ends after it has written a part to the spool.
// A failed call can be repeated.
func (a *rationaleArchiver) scanBlocks(r *Reader) (hasSpooled bool, err error) {
	scan, endHeight := &a.scan, r.catalog.GetEnd().Height
	for range maxStepItems {
		if len(scan.texts) > 0 && (scan.textBytes >= maxRationalePartBytes || scan.nextHeight >= scan.segment.GetEndHeight()) {
			return true, a.spoolTexts()
		}
		if scan.nextHeight >= endHeight {
			break
		}
		digests, nextHeight, err := a.readDigests(r)
		if err == nil {
			err = a.addTexts(r, digests)
		}
		if err != nil && !errors.Is(err, ErrPruned) {
			return false, err
		}
		scan.nextHeight = min(nextHeight, endHeight)
	}
	return false, nil
}

// readDigests returns the digests in the next block, and the height of the following block that may have some.
func (a *rationaleArchiver) readDigests(r *Reader) (digests []rationaleDigest, nextHeight uint64, err error) {
	height := a.scan.nextHeight
	digests, isCached := a.source.findDigests(height)
	var block *pb.Block
	if !isCached {
		block, err = a.env.Store.GetBlock(height)
	}
	switch {
	case err == nil:
		a.scan.remoteEndHeight = height + lateBallotBlocks
	case !isAbsentFromStore(err):
	case height < a.scan.remoteEndHeight:
		block, err = r.GetBlock(height)
	default:
		nextHeight, err = a.env.Store.SkipMissingBlocks(height + 1)
		a.scan.missingHeights = a.scan.missingHeights.join(numberRange{height, nextHeight})
		return nil, nextHeight, err
	}
	if block != nil {
		digests = decodeRationaleDigests(a.env, block)
	}
	return digests, height + 1, err
}

func isAbsentFromStore(err error) bool {
	return errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrCorrupt)
}

// readRationales omits the texts that the store lacks.
func (e *environment) readRationales(digests []rationaleDigest) (texts [][]byte, attemptHeights []uint64, err error) {
	isReindexing := e.Store.IsReindexing()
	for _, digest := range digests {
		if text, err := e.Store.GetRationale(digest.Digest); err == nil {
			texts, attemptHeights = append(texts, text), append(attemptHeights, digest.attemptHeight)
		} else if isReindexing || !isAbsentFromStore(err) {
			return nil, nil, err
		}
	}
	return texts, attemptHeights, nil
}

// addTexts adds all texts of the next block that the store has, or none.
func (a *rationaleArchiver) addTexts(r *Reader, digests []rationaleDigest) error {
	scan := &a.scan
	texts, attemptHeights, err := a.env.readRationales(digests)
	if err != nil {
		return err
	}
	if len(texts) > 0 && scan.nextHeight >= scan.segment.GetEndHeight() {
		if scan.segment, err = r.findSegmentByHeight(scan.nextHeight); err != nil {
			return err
		}
	}
	if len(texts) < len(digests) {
		scan.missingHeights = scan.missingHeights.join(numberRange{scan.nextHeight, scan.nextHeight + 1})
	}
	scan.attemptHeights = append(scan.attemptHeights, attemptHeights...)
	for _, text := range texts {
		scan.texts, scan.textBytes = append(scan.texts, text), scan.textBytes+len(text)
	}
	return nil
}

// spoolTexts writes one part. It names the part by its content, so that a rescan never replaces one with more texts.
func (a *rationaleArchiver) spoolTexts() error {
	scan, textCount := &a.scan, countFittingTexts(a.scan.texts)
	packed := packRationales(scan.texts[:textCount], scan.attemptHeights[:textCount]...)
	key := fmt.Sprintf("%012d-%020d-%.16x", scan.segment.GetNumber(), scan.nextHeight, sha256.Sum256(packed))
	if err := a.env.Store.GetRationaleSpool().Put(key, packed); err != nil {
		return err
	}
	for _, text := range scan.texts[:textCount] {
		scan.textBytes -= len(text)
	}
	scan.texts, scan.attemptHeights = slices.Delete(scan.texts, 0, textCount), slices.Delete(scan.attemptHeights, 0, textCount)
	return nil
}

type spooledPart struct {
	key           string
	segmentNumber uint64
}

// listSpooledParts leaves out temporary files.
func listSpooledParts(spool Bucket) (parts []spooledPart, err error) {
	keys, err := spool.List("")
	for _, key := range keys {
		part := spooledPart{key: key}
		if _, scanErr := fmt.Sscanf(key, "%12d-", &part.segmentNumber); scanErr == nil && path.Ext(key) == "" {
			parts = append(parts, part)
		}
	}
	return parts, err
}

func (a *rationaleArchiver) uploadSpool() {
	if a.isUploading || a.isSpoolEmpty {
		return
	}
	a.isUploading, a.isSpoolEmpty = true, true
	var parts []spooledPart
	var err error
	a.env.Scheduler.RunJob(runloop.PoolDisk, func() { parts, err = listSpooledParts(a.env.Store.GetRationaleSpool()) }, func() { a.uploadParts(parts, err) })
}

// uploadParts moves parts to the object store, unless the previous step has failed with previousErr.
func (a *rationaleArchiver) uploadParts(parts []spooledPart, previousErr error) {
	if previousErr != nil {
		a.env.Scheduler.RunAfter(max(a.writer.backoff, retryDelay), func() { a.isUploading, a.isSpoolEmpty, a.nextPartNumber = false, false, 0 })
		return
	}
	if len(parts) == 0 {
		a.isUploading = false
		return
	}
	part, partNumber, spool := parts[0], 0, a.env.Store.GetRationaleSpool()
	if part.segmentNumber == a.uploadedNumber {
		partNumber = a.nextPartNumber
	}
	a.writer.runWrite(func() error {
		packed, err := spool.Get(part.key)
		if err == nil {
			partNumber, err = a.env.putRationales(part.segmentNumber, partNumber, packed)
		}
		if err != nil {
			return err
		}
		return spool.Delete(part.key)
	}, func(err error) {
		a.uploadedNumber, a.nextPartNumber = part.segmentNumber, partNumber+1
		a.uploadParts(parts[1:], err)
	})
}
