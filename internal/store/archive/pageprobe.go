package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
)

const (
	// latestPageKey is in the spool of rationales. It has the segment number and key of the page that was uploaded last,
	// and the offset, length and digest of that page's end.
	latestPageKey    = "latest-page"
	latestPageFormat = "%d %s %d %d %x"
	// probedPageBytes include a hash from the last shard's proof.
	probedPageBytes = 64
)

var errLostPage = errors.New("the latest page of rationale shards is absent or differs from its upload")

// pageProbe detects a rollback of the object store that loses pages, but no object that probeBucket reads.
// Such a rollback loses the latest upload, whose record survives a restart. Appended shards leave the recorded range unchanged.
type pageProbe struct {
	// hasLoss is set until Service.Advance has started the repair.
	hasLoss atomic.Bool
	// lostRecord is the record whose loss was detected last, unless an upload has followed. environment.pageMutex guards it.
	lostRecord pageRecord
}

// uploadPage requires pageMutex. It keeps the previous record if that is unverified, because the new one could hide a rollback.
func (e *environment) uploadPage(segmentNumber uint64, key string, page []byte) error {
	record := e.loadPageRecord()
	isConclusive := e.checkLatestPage(record)
	if record.key == key && !record.matchesRange(page[min(uint64(len(page)), record.offset):]) { // The upload would count as a loss.
		if err := e.Store.GetRationaleSpool().Delete(latestPageKey); err != nil {
			return err
		}
	}
	if err := e.Bucket.Put(key, page); err != nil || !isConclusive || e.pageProbe.hasLoss.Load() {
		return err
	}
	e.pageProbe.lostRecord = pageRecord{}
	offset := max(len(page)-probedPageBytes, 0)
	return e.Store.GetRationaleSpool().Put(latestPageKey, fmt.Appendf(nil, latestPageFormat, segmentNumber, key, offset, len(page)-offset, sha256.Sum256(page[offset:])))
}

// probeLatestPage does not wait for uploadPage, which makes the same check. It blocks.
func (e *environment) probeLatestPage() {
	if e.pageMutex.TryLock() {
		defer e.pageMutex.Unlock()
		e.checkLatestPage(e.loadPageRecord())
	}
}

// checkLatestPage requires pageMutex. It returns false if the read failed without proving a loss.
func (e *environment) checkLatestPage(record pageRecord) (isConclusive bool) {
	if record == e.pageProbe.lostRecord || !strings.HasSuffix(record.key, e.formatOwnSuffix()) {
		return true
	}
	stored, err := e.Bucket.GetRange(record.key, record.offset, record.length)
	if (isLoss(err) || err == nil && !record.matchesRange(stored)) && e.isRetained(record.segmentNumber) {
		e.pageProbe.lostRecord = record
		e.pageProbe.hasLoss.Store(true)
	}
	return err == nil || isLoss(err)
}

// pageRecord is the content of latestPageKey.
type pageRecord struct {
	segmentNumber, offset, length uint64
	key, digest                   string
}

// loadPageRecord returns the zero value if the file is absent or unreadable.
func (e *environment) loadPageRecord() (r pageRecord) {
	encoded, _ := e.Store.GetRationaleSpool().Get(latestPageKey)
	if _, err := fmt.Sscanf(string(encoded), latestPageFormat, &r.segmentNumber, &r.key, &r.offset, &r.length, &r.digest); err != nil {
		return pageRecord{}
	}
	return r
}

// matchesRange takes the bytes of a page from offset on.
func (r pageRecord) matchesRange(data []byte) bool {
	digest := sha256.Sum256(data[:min(uint64(len(data)), r.length)])
	return string(digest[:]) == r.digest
}
