// Package read reads history from the local store, or else from the validators' objects, and verifies it against the catalog.
package read

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/index"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxBatchStripes leaves a part of the fetcher to other reads.
const maxBatchStripes = MaxActiveFetches / 2

// Reader reads history from the local store, and what that lacks from the archive. Its methods may wait for the
// local disk but never for the network: they return ErrNotFetched instead. It is not safe for concurrent use.
type Reader struct {
	Env     *environment.Environment
	factory *Factory
	store   hotStore
	Catalog format.Catalog
	fetched map[format.RunKey]*format.DecodedRun
	missing []format.Run
	// lookups holds the lookups that searches have planned, and missingLookups those that have not run.
	lookups        map[lookupKey][]*index.Lookup
	missingLookups []*index.Lookup
}

// hotStore is the part of storage.Store from which a Reader takes entries, blocks and tree nodes.
type hotStore interface {
	GetEntries(first, maxCount uint64, maxBytes int) ([][]byte, error)
	GetEntryRange(first, maxCount uint64, maxBytes int, logSize uint64) (*pb.EntryRange, error)
	GetBlock(height uint64) (*pb.Block, error)
	GetNodes(ids []compact.NodeID) ([][]byte, error)
}

// runFetcher restores runs from the validators' objects. It calls done once, in a later turn of the loop.
type runFetcher interface {
	FetchRun(requested format.Run, done func(*format.DecodedRun, error))
}

// Factory holds what all Readers share. Only fetcher is confined to the loop.
type Factory struct {
	Env               *environment.Environment
	fetcher           runFetcher
	Caches            unitCaches
	CorrectionIndexes atomic.Pointer[[]uint64]
	// Index is nil unless the Readers can search.
	Index *index.Index
}

func NewFactory(env *environment.Environment, fetcher runFetcher) *Factory {
	return &Factory{Env: env, fetcher: fetcher, Caches: newUnitCaches()}
}

// CloneWithFetcher returns a factory that shares the caches of f.
func (f *Factory) CloneWithFetcher(fetcher runFetcher) *Factory {
	return &Factory{Env: f.Env, fetcher: fetcher, Caches: f.Caches}
}

func (f *Factory) NewReader() *Reader {
	return &Reader{Env: f.Env, factory: f, store: f.Env.Store, Catalog: f.Env.GetCatalog()}
}

func Run[T any](factory *Factory, operation func(*Reader) (T, error), done func(T, error)) {
	reader := factory.NewReader()
	reader.fetched = map[format.RunKey]*format.DecodedRun{}
	var result T
	var err error
	var attempt func()
	attempt = func() {
		factory.Env.Scheduler.RunJob(runloop.PoolDisk, func() {
			reader.missing = nil
			result, err = operation(reader)
		}, func() {
			if !errors.Is(err, ErrNotFetched) {
				done(result, err)
				return
			}
			reader.fetchMissing(func(fetchErr error) {
				if fetchErr == nil {
					attempt()
				} else {
					done(result, fetchErr)
				}
			})
		})
	}
	attempt()
}

// RunBlocking is Run without a loop. It takes hot data from store, and the missing runs from restoreRun.
func RunBlocking[T any](factory *Factory, store hotStore, restoreRun func(format.Run) (*format.DecodedRun, error), operation func(*Reader) (T, error)) (T, error) {
	reader := factory.NewReader()
	reader.store, reader.fetched = store, map[format.RunKey]*format.DecodedRun{}
	for {
		reader.missing = nil
		result, err := operation(reader)
		if !errors.Is(err, ErrNotFetched) {
			return result, err
		}
		for _, requested := range reader.missing {
			if reader.fetched[requested.GetKey()], err = restoreRun(requested); err != nil {
				return result, err
			}
		}
	}
}

func (r *Reader) fetchMissing(done func(error)) {
	if lookups := r.missingLookups; len(lookups) > 0 {
		r.missingLookups = nil
		r.factory.Index.RunLookups(lookups, func() { done(nil) })
		return
	}
	outstandingCount := len(r.missing)
	var firstErr error
	for _, requested := range r.missing {
		r.factory.fetcher.FetchRun(requested, func(decoded *format.DecodedRun, err error) {
			r.fetched[requested.GetKey()], firstErr = decoded, cmp.Or(firstErr, err)
			if outstandingCount--; outstandingCount == 0 {
				done(firstErr)
			}
		})
	}
}

// isSealed reports whether the entry at index is in the archive.
func (r *Reader) isSealed(index uint64) bool { return index < r.Catalog.GetEnd().Index }

// GetEntries is storage.Store.GetEntries for both tiers. An archived result ends with its stripe.
func (r *Reader) GetEntries(first, maxCount uint64, maxBytes int) ([][]byte, error) {
	entries, err := r.store.GetEntries(first, maxCount, maxBytes)
	if err == nil || !r.isSealed(first) {
		return entries, err
	}
	_, _, stripe, err := r.findEntryStripe(first)
	if err != nil {
		return nil, err
	}
	entries = stripe.Entries[first-stripe.FirstIndex:]
	return entries[:min(uint64(len(entries)), maxCount)], nil
}

// GetEntry returns the decoded entry at index.
func (r *Reader) GetEntry(index uint64) (*pb.Entry, error) {
	encoded, err := r.GetEntries(index, 1, 0)
	var entry *pb.Entry
	if err == nil {
		entry, err = format.DecodeEntry(encoded[0])
	}
	if err != nil {
		return nil, fmt.Errorf("read entry %d: %w", index, err)
	}
	return entry, nil
}

// LoadConfiguration returns the configuration that reference names, or that of genesis if reference is nil.
func (r *Reader) LoadConfiguration(reference *pb.ConfigurationReference) (*genesis.Log, error) {
	if reference == nil {
		return r.Env.Log.GetRoot(), nil
	}
	entry, err := r.GetEntry(reference.GetEntryIndex())
	if err != nil {
		return nil, err
	}
	return r.Env.Log.OpenVersion(entry.GetGovernance().GetInstalled())
}

func (r *Reader) locateEntryStripe(index uint64) (*pb.Segment, *pb.EntryStripe, error) {
	segment, err := r.FindSegmentByIndex(index)
	if err != nil {
		return nil, nil, err
	}
	header, err := r.LoadHeader(segment)
	if err != nil {
		return nil, nil, err
	}
	stripes := header.GetEntryStripes()
	return segment, stripes[slices.IndexFunc(stripes, func(stripe *pb.EntryStripe) bool { return index < stripe.GetEndIndex() })], nil
}

func (r *Reader) findEntryStripe(index uint64) (*pb.Segment, *pb.EntryStripe, *format.EntryStripe, error) {
	segment, stripe, err := r.locateEntryStripe(index)
	if err != nil {
		return nil, nil, nil, err
	}
	content, err := r.loadEntryStripe(segment, stripe)
	return segment, stripe, content, err
}

// GetBlock returns the finalized block at height. An archived block has no parent certificate.
func (r *Reader) GetBlock(height uint64) (*pb.Block, error) {
	blocks, err := r.GetBlocks(height, height+1)
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// GetBlocks returns a nonempty prefix of the blocks from firstHeight up to, but excluding, endHeight. It has one block
// from the store, or those of up to maxBatchStripes archived stripes, which are fetched at once.
func (r *Reader) GetBlocks(firstHeight, endHeight uint64) (blocks []*pb.Block, firstErr error) {
	if block, err := r.store.GetBlock(firstHeight); err == nil || firstHeight >= r.Catalog.GetEnd().Height {
		return []*pb.Block{block}, err
	}
	endHeight = min(endHeight, r.Catalog.GetEnd().Height)
	for height, stripeCount := firstHeight, 0; height < endHeight && stripeCount < maxBatchStripes; stripeCount++ {
		segment, err := r.FindSegmentByHeight(height)
		if err != nil {
			return nil, err
		}
		header, err := r.LoadHeader(segment)
		if err != nil {
			firstErr, height = cmp.Or(firstErr, err), segment.GetEndHeight()
			continue
		}
		stripes := header.GetBlockStripes()
		stripe := stripes[slices.IndexFunc(stripes, func(stripe *pb.BlockStripe) bool { return height < stripe.GetEndHeight() })]
		list, err := loadUnit(r, r.factory.Caches.blocks, format.MakeUnitRun(segment, stripe.GetBlocks()), unpackInto)
		if firstErr = cmp.Or(firstErr, err); firstErr == nil {
			blocks = append(blocks, list.GetBlocks()[uint64(len(list.GetBlocks()))-(stripe.GetEndHeight()-height):]...)
		}
		height = stripe.GetEndHeight()
	}
	return blocks[:min(uint64(len(blocks)), endHeight-firstHeight)], firstErr
}

// GetPackedBundle returns the packed evidence of a sealed decision, verified against its shard root.
func (r *Reader) GetPackedBundle(index uint64) ([]byte, error) {
	// Backups of different times may have too few shards of a bundle that was sealed after them.
	if own, later := r.Catalog, r.Env.LaterAnchor.Catalog.Load(); later != nil && index >= own.GetEnd().Index {
		r.Catalog = *later
		defer func() { r.Catalog = own }()
	}
	_, evidence, err := r.FindEvidenceRun(index)
	if err != nil {
		return nil, err
	}
	if len(evidence.Encodings) == 0 {
		return nil, newNoEvidenceError(index)
	}
	decoded, err := r.LoadRun(evidence)
	if err != nil {
		return nil, err
	}
	return decoded.Contents[0], nil
}

func newNoEvidenceError(index uint64) error {
	return fmt.Errorf("%w: entry %d has no evidence", storage.ErrNotFound, index)
}

func (r *Reader) FindEvidenceRun(index uint64) (format.Layout, format.Run, error) {
	segment, stripe, content, err := r.findEntryStripe(index)
	if err != nil {
		return format.Layout{}, format.Run{}, err
	}
	layout, err := r.Env.GetLayout(segment)
	if err != nil {
		return layout, format.Run{}, err
	}
	return layout, layout.MakeEvidenceRun(segment, stripe, content, index, index+1), nil
}

// GetReceipt returns the certificate of an entry under checkpoint, without the excerpt of its configuration.
func (r *Reader) GetReceipt(index uint64, checkpoint *pb.QuorumCertificate) (*pb.Certificate, error) {
	certificate := &pb.Certificate{Version: signing.FormatVersion, LogId: r.Env.Log.ID[:], Checkpoint: checkpoint}
	var entryErr, proofErr error
	certificate.Entry, entryErr = r.GetEntry(index)
	if certificate.InclusionProof, proofErr = r.proveInclusion(index, checkpoint.GetHeader().GetCheckpoint().GetLogSize()); proofErr != nil {
		proofErr = fmt.Errorf("prove entry %d: %w", index, proofErr)
	}
	return certificate, cmp.Or(entryErr, proofErr)
}

func (r *Reader) proveInclusion(index, logSize uint64) ([][]byte, error) {
	nodes, err := proof.Inclusion(index, logSize)
	if err != nil {
		return nil, err
	}
	return r.buildProof(nodes, index)
}

// ProveConsistency returns the RFC 6962 consistency proof between two log sizes.
func (r *Reader) ProveConsistency(size1, size2 uint64) ([][]byte, error) {
	nodes, err := proof.Consistency(size1, size2)
	if err != nil {
		return nil, err
	}
	return r.buildProof(nodes, size1-1)
}

func (r *Reader) buildProof(nodes proof.Nodes, subjectIndex uint64) ([][]byte, error) {
	hashes, err := r.getNodes(nodes.IDs, subjectIndex)
	if err != nil {
		return nil, err
	}
	return nodes.Rehash(hashes, format.RangeFactory.Hash)
}

// GetEntryRange is storage.Store.GetEntryRange for both tiers.
func (r *Reader) GetEntryRange(first, maxCount uint64, maxBytes int, logSize uint64) (*pb.EntryRange, error) {
	return r.GetEntryStripes(first, maxCount, maxBytes, logSize, 1)
}

// GetEntryStripes is GetEntryRange for up to maxStripeCount archived stripes, which are fetched at once. It fails if any is unavailable.
func (r *Reader) GetEntryStripes(first, maxCount uint64, maxBytes int, logSize uint64, maxStripeCount int) (*pb.EntryRange, error) {
	result, err := r.store.GetEntryRange(first, maxCount, maxBytes, logSize)
	if err == nil || first >= logSize {
		return result, err
	}
	result, err = &pb.EntryRange{FirstIndex: first}, nil
	next, end, byteCount := first, first+min(maxCount, logSize-first), 0
	for count := 0; count == 0 || count < maxStripeCount && next < end && byteCount+format.MaxEntryStripeBytes <= maxBytes; count++ {
		entries, readEnd, readErr := r.readStripe(next, end, maxBytes-byteCount)
		for _, entry := range entries {
			byteCount += len(entry)
		}
		result.Entries, next, err = append(result.Entries, entries...), readEnd, cmp.Or(err, readErr)
	}
	if err != nil {
		return nil, err
	}
	var leftErr, rightErr error
	end = first + uint64(len(result.Entries))
	result.LeftHashes, leftErr = r.getNodes(compact.RangeNodes(0, first, nil), first)
	result.RightHashes, rightErr = r.getNodes(compact.RangeNodes(end, logSize, nil), max(end, first+1)-1)
	return result, cmp.Or(leftErr, rightErr)
}

// getNodes returns the hashes of nodes on the path of the entry at subjectIndex, or to the right of that path.
func (r *Reader) getNodes(ids []compact.NodeID, subjectIndex uint64) ([][]byte, error) {
	hashes, err := r.store.GetNodes(ids)
	if err == nil {
		return hashes, nil
	}
	hashes = make([][]byte, len(ids))
	var firstErr error
	for position, id := range ids { // The loop goes on after an error, so that all missing units are fetched at once.
		hashes[position], err = r.getNode(id, subjectIndex)
		firstErr = cmp.Or(firstErr, err)
	}
	return hashes, firstErr
}

func (r *Reader) getNode(id compact.NodeID, subjectIndex uint64) ([]byte, error) {
	hashes, err := r.store.GetNodes([]compact.NodeID{id})
	first, end := id.Coverage()
	index := end - 1
	switch {
	case err == nil:
		return hashes[0], nil
	case !r.isSealed(first):
		return nil, err
	case !r.isSealed(index):
		left, leftErr := r.getNode(compact.NewNodeID(id.Level-1, 2*id.Index), subjectIndex)
		right, rightErr := r.getNode(compact.NewNodeID(id.Level-1, 2*id.Index+1), subjectIndex)
		return format.RangeFactory.Hash(left, right), cmp.Or(rightErr, leftErr)
	case index < subjectIndex:
		// A later stripe has the node in its frontier, even if retention has deleted the entries under the node.
		_, _, stripe, err := r.findEntryStripe(min(subjectIndex, r.Catalog.GetEnd().Index-1))
		if err != nil {
			return nil, err
		}
		return stripe.GetNode(id)
	}
	record, err := r.walkCatalog(
		func(segment *pb.Segment) bool { return index < segment.GetEndIndex() },
		func(segment *pb.Segment) bool { return format.FindNode(segment.GetNodes(), id) != nil })
	if hash := format.FindNode(record.GetNodes(), id); hash != nil || err != nil {
		return hash, err
	}
	segment, stripe, err := r.locateEntryStripe(index)
	if hash := format.FindNode(stripe.GetNodes(), id); hash != nil || err != nil {
		return hash, err
	}
	content, err := r.loadEntryStripe(segment, stripe)
	if err != nil {
		return nil, err
	}
	return content.GetNode(id)
}
