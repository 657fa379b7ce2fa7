package archive

import (
	"slices"
	"sync"
)

// uploadTracker makes the deletion of a segment's objects wait for the uploads to it. It is safe for concurrent use.
type uploadTracker struct {
	mutex sync.Mutex
	// segmentNumbers has an element for each upload in progress.
	segmentNumbers []uint64
}

func (t *uploadTracker) startUpload(segmentNumber uint64) (endUpload func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.segmentNumbers = append(t.segmentNumbers, segmentNumber)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		index := slices.Index(t.segmentNumbers, segmentNumber)
		t.segmentNumbers = slices.Delete(t.segmentNumbers, index, index+1)
	}
}

func (t *uploadTracker) hasUploadBelow(endNumber uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.segmentNumbers, func(number uint64) bool { return number < endNumber })
}

// uploadIfRetained skips upload if retention has dropped the segment. It reads the catalog after the registration,
// so a deletion that does not wait for the upload implies that it is skipped.
func (e *environment) uploadIfRetained(segmentNumber uint64, upload func() error) error {
	defer e.uploads.startUpload(segmentNumber)()
	if firstNumber, _ := e.getCatalog().getFirstRetained(); segmentNumber < firstNumber {
		return nil
	}
	return upload()
}

// putRetained is putReadable within uploadIfRetained.
func (e *environment) putRetained(segmentNumber uint64, key string, object []byte) error {
	return e.uploadIfRetained(segmentNumber, func() error { return putReadable(e.Bucket, key, object) })
}
