// Package offline reads the archive from object stores alone, without a validator or a data directory.
package offline

import (
	"fmt"
	"slices"
	"time"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// anchorTimeout is the time for which Open waits for the last t-f object stores once t+1+f have returned anchors.
// Any number of those can be stale, but of t+1 current stores, f+1 have then confirmed the latest redactions.
const anchorTimeout = 5 * time.Second

// Archive reads the archive straight from object stores, without a validator or a data directory. It is safe for concurrent use.
type Archive struct {
	readers *read.Factory
	stores  []*OfflineStore
	anchor  *pb.ArchiveAnchor
	votes   anchorVotes
	// reportTimeout is not nil while the anchor is only a candidate.
	reportTimeout func(*OfflineStore)
}

// Open selects the longest catalog that more than f of buckets have, that a quorum's certificate covers, and whose end
// is readable. It adds the epochs of the anchors to verifier, and passes reportError each failed read of an anchor.
func Open(verifier *verify.Verifier, buckets []objectstore.Bucket, reportError func(bucketIndex int, err error)) (*Archive, error) {
	type storeResult struct {
		index int
		set   anchorSet
		errs  []error
	}
	stores, sets, results := make([]*OfflineStore, len(buckets)), make([]anchorSet, len(buckets)), make(chan storeResult, len(buckets))
	for index, bucket := range buckets {
		stores[index] = &OfflineStore{Bucket: bucket, index: index}
		stores[index].isSuspect.Store(true)
		go func() {
			set, errs := ReadAnchors(verifier, stores[index])
			results <- storeResult{index, set, errs}
		}()
	}
	var timeout <-chan time.Time
	for outstanding, usableCount := slices.Clone(stores), 0; len(outstanding) > 0; {
		select {
		case result := <-results:
			store, log := stores[result.index], verifier.GetLatestEpoch()
			sets[store.index], outstanding = result.set, slices.DeleteFunc(outstanding, func(other *OfflineStore) bool { return other == store })
			for _, err := range result.errs {
				reportError(store.index, err)
			}
			if len(result.set.Anchors) > 0 {
				store.isSuspect.Store(false)
				usableCount++
			}
			tolerance := log.Committee.GetFaultTolerance()
			if timeout = nil; usableCount > tolerance+log.ByzantineCount && len(outstanding) <= tolerance-log.ByzantineCount {
				timeout = time.After(anchorTimeout)
			}
		case <-timeout:
			if o, err := selectAnchor(verifier, stores, sets, reportError); err == nil {
				for _, store := range outstanding {
					reportError(store.index, fmt.Errorf("its anchors are ignored: the read timed out %v after those of the other object stores", anchorTimeout))
				}
				return o, nil
			}
		}
	}
	return selectAnchor(verifier, stores, sets, reportError)
}

func selectAnchor(verifier *verify.Verifier, stores []*OfflineStore, sets []anchorSet, reportError func(bucketIndex int, err error)) (*Archive, error) {
	log := verifier.GetLatestEpoch()
	votes := anchorVotes{sets, log.ByzantineCount}
	err := fmt.Errorf("fewer than %d object stores have the same anchor of log %s", log.ByzantineCount+1, log.ID)
	for _, firstNumber := range votes.listFirstNumbers() { // A store that has missed a deletion confirms only the later segments.
		for _, candidate := range votes.listCandidates(firstNumber) {
			anchor := candidate.anchor
			env := &environment.Environment{Config: environment.Config{Log: log}}
			env.Catalog.Store(new(format.Catalog(anchor.GetCatalog())))
			o := &Archive{readers: read.NewFactory(env, nil), stores: stores, anchor: anchor, votes: votes}
			o.reportTimeout = func(store *OfflineStore) {
				reportError(store.index, fmt.Errorf("it has not answered within %v, so a later segment that needs it may be omitted", candidateTimeout))
			}
			if candidate.needsTrailers && !o.isConfirmedByTrailers() {
				continue
			}
			if err = o.verifyAnchor(verifier); err == nil {
				o.reportTimeout = nil
				return o, nil
			}
		}
	}
	return nil, err
}

// verifyAnchor proves the last entry, which takes all right hashes.
func (o *Archive) verifyAnchor(verifier *verify.Verifier) error {
	_, endIndex := o.GetIndexRange()
	if err := verifier.VerifyCheckpoint(o.anchor.GetCertificate()); err != nil || endIndex == 0 {
		return err
	}
	receipt, err := o.GetReceipt(endIndex - 1)
	if err != nil {
		return err
	}
	checkpoint, leaf := receipt.GetCheckpoint().GetHeader().GetCheckpoint(), rfc6962.DefaultHasher.HashLeaf(signing.Marshal(receipt.GetEntry()))
	return proof.VerifyInclusion(rfc6962.DefaultHasher, endIndex-1, checkpoint.GetLogSize(), leaf, receipt.GetInclusionProof(), checkpoint.GetLogRoot())
}

// GetIndexRange returns the half-open range of the archived entries.
func (o *Archive) GetIndexRange() (first, end uint64) {
	catalog := o.readers.Env.GetCatalog()
	_, first = catalog.GetFirstRetained()
	return first, catalog.GetEnd().Index
}

// IsRedacted reports whether hasRedaction holds for the redactions of more than f object stores.
func (o *Archive) IsRedacted(hasRedaction func(*storage.Redactions) bool) bool {
	return o.votes.isConfirmed(func(set anchorSet) bool { return slices.ContainsFunc(set.redactions, hasRedaction) })
}

// MayBeRedacted is IsRedacted for any one object store, which may be the only current one, or lie.
func (o *Archive) MayBeRedacted(hasRedaction func(*storage.Redactions) bool) bool {
	return slices.ContainsFunc(o.votes.sets, func(set anchorSet) bool { return slices.ContainsFunc(set.redactions, hasRedaction) })
}

// GetReceipt is Reader.GetReceipt under the anchor's checkpoint.
func (o *Archive) GetReceipt(index uint64) (*pb.Certificate, error) {
	return Read(o, func(r *read.Reader) (*pb.Certificate, error) { return r.GetReceipt(index, o.anchor.GetCertificate()) })
}

// Read is the blocking counterpart of archive.Read. The Reader cannot search.
func Read[T any](o *Archive, operation func(*read.Reader) (T, error)) (T, error) {
	return read.RunBlocking(o.readers, anchorStore{o.anchor}, o.restoreRun, operation)
}

// anchorStore is a hotStore that has only the right hashes of an anchor.
type anchorStore struct{ anchor *pb.ArchiveAnchor }

func (anchorStore) GetEntries(uint64, uint64, int) ([][]byte, error) { return nil, storage.ErrNotFound }

func (anchorStore) GetEntryRange(uint64, uint64, int, uint64) (*pb.EntryRange, error) {
	return nil, storage.ErrNotFound
}

func (anchorStore) GetBlock(uint64) (*pb.Block, error) { return nil, storage.ErrNotFound }

func (s anchorStore) GetNodes(ids []compact.NodeID) (hashes [][]byte, err error) {
	known := compact.RangeNodes(format.Catalog(s.anchor.GetCatalog()).GetEnd().Index, format.GetCertifiedSize(s.anchor.GetCertificate()), nil)
	for _, id := range ids {
		position := slices.Index(known, id)
		if position < 0 || position >= len(s.anchor.GetRightHashes()) {
			return nil, storage.ErrNotFound
		}
		hashes = append(hashes, s.anchor.GetRightHashes()[position])
	}
	return hashes, nil
}

// GetRationaleIndex returns the index of the sealed rationales. Its methods block.
func (o *Archive) GetRationaleIndex() read.RationaleIndex {
	return read.RationaleIndex{
		GetUnsealed: func() format.RationaleList { return format.RationaleList{} },
		RunRead: func(operation func(*read.Reader) error, done func(error)) {
			_, err := Read(o, func(r *read.Reader) (struct{}, error) { return struct{}{}, operation(r) })
			done(err)
		},
	}
}
