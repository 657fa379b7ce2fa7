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
	lostRecord string
}

// uploadPage requires pageMutex. It keeps the previous record if that is unverified, because the new one could hide a rollback.
func (e *environment) uploadPage(segmentNumber uint64, key string, page []byte) error {
	isConclusive := e.checkLatestPage()
	if err := e.Bucket.Put(key, page); err != nil || !isConclusive || e.pageProbe.hasLoss.Load() {
		return err
	}
	e.pageProbe.lostRecord = ""
	offset := max(len(page)-probedPageBytes, 0)
	return e.Store.GetRationaleSpool().Put(latestPageKey, fmt.Appendf(nil, latestPageFormat, segmentNumber, key, offset, len(page)-offset, sha256.Sum256(page[offset:])))
}

// probeLatestPage does not wait for uploadPage, which makes the same check. It blocks.
func (e *environment) probeLatestPage() {
	if e.pageMutex.TryLock() {
		defer e.pageMutex.Unlock()
		e.checkLatestPage()
	}
}

// checkLatestPage requires pageMutex. It returns false if the read failed without proving a loss.
func (e *environment) checkLatestPage() (isConclusive bool) {
	record, _ := e.Store.GetRationaleSpool().Get(latestPageKey)
	var segmentNumber, offset, length uint64
	var key, expectedDigest string
	_, err := fmt.Sscanf(string(record), latestPageFormat, &segmentNumber, &key, &offset, &length, &expectedDigest)
	if err != nil || string(record) == e.pageProbe.lostRecord || !strings.HasSuffix(key, e.formatOwnSuffix()) {
		return true
	}
	stored, err := e.Bucket.GetRange(key, offset, length)
	if digest := sha256.Sum256(stored); (isLoss(err) || err == nil && string(digest[:]) != expectedDigest) && e.isRetained(segmentNumber) {
		e.pageProbe.lostRecord = string(record)
		e.pageProbe.hasLoss.Store(true)
	}
	return err == nil || isLoss(err)
}
