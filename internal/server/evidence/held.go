package evidence

import (
	"fmt"
	"sync"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

// heldBundle is a record's verified bundle in packed form, in memory or in the spool.
//
// Invariant: bytes from the spool are verified again like a push, so a faulty disk can lose a bundle but not change it.
// A lost bundle is obtained again like a missing one, and takes its place in the same heldBundle, to which the
// results of DetachBundle refer.
type heldBundle struct {
	contentSize    uint64
	packedSize     int
	manifestDigest signing.Digest
	// isReplaced is set once bytes that match the shard root have replaced a wrong packing.
	isReplaced bool
	// isLost is set from the time at which the loop sees readErr until holdBundle.
	isLost bool

	// The loop holds mutex to write the location, and a job to read it and to write readErr.
	mutex sync.Mutex
	// resident is nil while the bundle is at extent.
	resident *verifiedBundle
	extent   spoolExtent
	// readErr is the error of a read of extent.
	readErr error
}

func (h *heldBundle) setLocation(resident *verifiedBundle, extent spoolExtent) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.resident, h.extent, h.readErr = resident, extent, nil
}

// recordReadError returns err, and keeps it unless the bundle has left extent.
func (h *heldBundle) recordReadError(extent spoolExtent, err error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.extent.segment == extent.segment && h.extent.offset == extent.offset {
		h.readErr = err
	}
	return err
}

func (h *heldBundle) getReadError() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.readErr
}

func (r *record) hasBundle() bool { return r.held != nil && !r.held.isLost }

// HasBundle reports whether the attempt's bundle is held, and no read of it has failed. If one has, Require obtains
// it again, after which the results of DetachBundle work as before.
func (s *Service) HasBundle(attemptID signing.Digest) bool {
	r := s.records[attemptID]
	if r == nil {
		return false
	}
	s.dropUnreadableBundle(r)
	return r.hasBundle()
}

// dropUnreadableBundle follows each job that may have read the record's bundle.
func (s *Service) dropUnreadableBundle(r *record) {
	if !r.hasBundle() || r.held.resident != nil {
		return
	}
	if err := r.held.getReadError(); err != nil {
		s.dropPackedBundle(r)
		r.held.isLost, r.hasWrongPacking = true, false
		s.reportUnreadableBundle(r.id, err)
	}
}

// loadBundle returns the packed form of h, and its contents if needsContents. It runs outside the loop.
// A read of the spool may fail once the attempt is released.
func (h *heldBundle) loadBundle(maxBundleBytes uint64, needsContents bool) (*verifiedBundle, *bundle.Bundle, error) {
	h.mutex.Lock()
	verified, extent := h.resident, h.extent
	h.mutex.Unlock()
	if verified == nil {
		data, err := extent.readBytes()
		if err != nil {
			return nil, nil, h.recordReadError(extent, err)
		}
		uncached := codec{maxBundleBytes: maxBundleBytes, cache: &itemCache{}}
		verified, unpacked, err := uncached.unpackWithSalt(data, extent.salt, h.manifestDigest[:])
		if err != nil {
			return nil, nil, h.recordReadError(extent, fmt.Errorf("unpack a bundle from the spool: %w", err))
		}
		return verified, unpacked.bundle, nil
	}
	verified = new(*verified)
	var err error
	if verified.manifest, err = decodeManifest(verified.packed.manifest); err != nil || !needsContents {
		return verified, nil, err
	}
	unpacked := verified.newContents()
	return verified, unpacked.bundle, verified.decodeRemainingItems(&unpacked, &itemCache{}, bundle.OpenContent)
}

// holdBundle gives the record verified, in place of any earlier packing, and charges it to account.
func (s *Service) holdBundle(r *record, account int, verified *verifiedBundle) {
	if r.held == nil {
		r.held = &heldBundle{contentSize: verified.packed.contentSize}
		copy(r.held.manifestDigest[:], r.attempt.GetSignedProposal().GetProposal().GetManifestDigest())
		s.recordLargeBundle(r)
	} else {
		s.dropPackedBundle(r)
		r.held.isReplaced, r.held.isLost = !r.held.isLost, false
	}
	r.held.packedSize = verified.packed.getSize()
	resident := new(*verified)
	resident.manifest = nil
	r.held.setLocation(resident, spoolExtent{})
	s.resizeRecord(r, account, verified.heldBytes)
}

// dropPackedBundle refunds the memory or the spool space of r.held. Jobs that have begun keep a resident bundle.
func (s *Service) dropPackedBundle(r *record) {
	switch held := r.held; {
	case held.isLost:
	case held.resident == nil:
		s.spool.releaseExtent(held.extent)
	default:
		s.spool.removeCandidate(r)
		s.shrinkRecord(r, held.resident.heldBytes)
	}
}

// getPinnedBytes includes the uncompressed items, which share the packed bundle's memory and keep it from the spool.
func (r *record) getPinnedBytes() uint64 {
	if r.contents.bundle == nil {
		return 0
	}
	return max(r.contents.heldBytes, r.held.contentSize)
}

// dropContents refunds the memory of the bundle that HandleBundle delivered, and returns its buffer.
func (s *Service) dropContents(r *record) *[]byte {
	dropped := r.contents
	s.unpackedBytes -= r.getPinnedBytes()
	r.contents = contents{}
	s.shrinkRecord(r, dropped.heldBytes)
	return dropped.buffer
}

// HasMemoryForContents reports whether the Handler may keep a further bundle unpacked while its judge runs.
func (s *Service) HasMemoryForContents() bool {
	return s.unpackedBytes <= s.memory.memoryBytes/unpackedMemoryDivisor
}

// RecycleBundle is DetachBundle for a bundle that nothing reads any more.
func (s *Service) RecycleBundle(attemptID signing.Digest) (unpack func() (*bundle.Bundle, error)) {
	unpack, recycle := s.DetachBundle(attemptID)
	recycle()
	return unpack
}

// DetachBundle stops accounting for the bundle that HandleBundle delivered, and lets its packed form move to the spool.
// The attempt must not have been released. unpack returns a new copy. recycle may be called once, and reuses the memory
// of the delivered one, whose contents nothing may read afterwards. Both are safe for concurrent use.
// Neither refers to the Service, because a judge call keeps them after the end of the epoch.
func (s *Service) DetachBundle(attemptID signing.Digest) (unpack func() (*bundle.Bundle, error), recycle func()) {
	r := s.records[attemptID]
	buffer, held, maxBundleBytes := s.dropContents(r), r.held, s.codec.maxBundleBytes
	s.spool.addCandidate(r)
	return func() (*bundle.Bundle, error) {
		_, unpacked, err := held.loadBundle(maxBundleBytes, true)
		return unpacked, err
	}, func() { recycleBuffer(buffer) }
}
