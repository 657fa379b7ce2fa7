package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// A decoded header has about 100 KB.
	cachedHeaderCount = 32
	cachedStripeCount = 16
)

// ErrNotFetched means that a Reader needs data from the validators' object stores. Read fetches it.
var ErrNotFetched = errors.New("archived data is not fetched")

// run is a byte range that every object of a segment has: the row of one unit, or the rows of consecutive bundles.
type run struct {
	segment   *pb.Segment
	offset    uint64
	encodings []*pb.Encoding
	isUnit    bool
	// bundles has an element for each encoding, unless isUnit is set.
	bundles []archivedBundle
}

// archivedBundle is either the evidence of an encoded entry or a bundle of rationales.
type archivedBundle struct {
	entry      []byte
	rationales *pb.RationaleBundle
}

func (b archivedBundle) String() string {
	if b.rationales != nil {
		return fmt.Sprintf("rationale bundle %d of %s", b.rationales.GetNumber(), b.rationales.GetAuthor())
	}
	return fmt.Sprintf("entry %d", findEntryIndex(b.entry))
}

func (b archivedBundle) getEncoding() *pb.Encoding {
	return cmp.Or(b.rationales.GetEncoding(), findEncoding(b.entry))
}

// repairShard appends this validator's shard of missing to the store, and then runs done.
func (e *environment) repairShard(missing archivedBundle, done func(error)) {
	if missing.rationales != nil {
		e.RepairRationaleShard(missing.rationales, done)
	} else if entry, err := decodeEntry(missing.entry); err == nil {
		e.RepairShard(entry, done)
	} else {
		done(err)
	}
}

type runKey struct {
	segmentNumber, offset uint64
	encodingCount         int
}

func (r run) getKey() runKey { return runKey{r.segment.GetNumber(), r.offset, len(r.encodings)} }

func (l layout) getRunSize(r run) (size uint64) {
	for _, encoding := range r.encodings {
		size += l.GetShardSize(encoding.GetPackedSize())
	}
	if r.isUnit {
		size += uint64(l.GetProofSize(0))
	}
	return size
}

func makeUnitRun(segment *pb.Segment, extent *pb.Extent) run {
	return run{segment: segment, offset: extent.GetOffset(), encodings: []*pb.Encoding{extent.GetEncoding()}, isUnit: true}
}

// decodedRun holds the verified content of each encoding, and this validator's bytes of the run.
type decodedRun struct {
	contents [][]byte
	row      []byte
}

// entryStripe is a decoded stripe. nodes holds the frontier before its entries and every node that they complete.
type entryStripe struct {
	firstIndex uint64
	entries    [][]byte
	nodes      map[compact.NodeID][]byte
}

// unitCaches hold decoded units. They are safe for concurrent use.
type unitCaches struct {
	headers *lru.Cache[runKey, *pb.SegmentHeader]
	entries *lru.Cache[runKey, *entryStripe]
	blocks  *lru.Cache[runKey, *pb.BlockList]
	filters *lru.Cache[runKey, *pb.StripeFilters]
}

func newCache[T any](size int) *lru.Cache[runKey, T] {
	cache, _ := lru.New[runKey, T](size) // It fails only if size is not positive.
	return cache
}

func newUnitCaches() unitCaches {
	return unitCaches{
		headers: newCache[*pb.SegmentHeader](cachedHeaderCount), entries: newCache[*entryStripe](cachedStripeCount),
		blocks: newCache[*pb.BlockList](cachedStripeCount), filters: newCache[*pb.StripeFilters](cachedStripeCount),
	}
}

// loadRun returns a run that was fetched for this reader, or notes it as missing and returns ErrNotFetched.
func (r *Reader) loadRun(requested run) (*decodedRun, error) {
	if decoded := r.fetched[requested.getKey()]; decoded != nil {
		return decoded, nil
	}
	if r.env.laterAnchor.isDeleted(requested.segment) {
		return nil, fmt.Errorf("segment %d: %w", requested.segment.GetNumber(), ErrPruned)
	}
	if !slices.ContainsFunc(r.missing, func(other run) bool { return other.getKey() == requested.getKey() }) {
		r.missing = append(r.missing, requested)
	}
	return nil, ErrNotFetched
}

func loadUnit[T any](r *Reader, cache *lru.Cache[runKey, *T], unit run, decode func([]byte, *T) error) (*T, error) {
	if cached, isCached := cache.Get(unit.getKey()); isCached {
		return cached, nil
	}
	decoded, err := r.loadRun(unit)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := decode(decoded.contents[0], value); err != nil {
		return nil, err
	}
	cache.Add(unit.getKey(), value)
	return value, nil
}

func (r *Reader) loadHeader(segment *pb.Segment) (*pb.SegmentHeader, error) {
	return loadUnit(r, r.factory.caches.headers, makeUnitRun(segment, segment.GetHeader()), unpackInto)
}

func (r *Reader) loadEntryStripe(segment *pb.Segment, stripe *pb.EntryStripe) (*entryStripe, error) {
	return loadUnit(r, r.factory.caches.entries, makeUnitRun(segment, stripe.GetEntries()), decodeEntryStripe)
}

func unpackInto[T proto.Message](packed []byte, message T) error {
	return unpackMessage(packed, message)
}

func decodeEntryStripe(packed []byte, stripe *entryStripe) error {
	var stored pb.EntryRange
	if err := unpackMessage(packed, &stored); err != nil {
		return err
	}
	*stripe = entryStripe{firstIndex: stored.GetFirstIndex(), entries: stored.GetEntries(), nodes: map[compact.NodeID][]byte{}}
	tree, err := rangeFactory.NewRange(0, stripe.firstIndex, stored.GetLeftHashes())
	if err != nil {
		return err
	}
	for position, id := range compact.RangeNodes(0, stripe.firstIndex, nil) {
		stripe.nodes[id] = stored.GetLeftHashes()[position]
	}
	for _, encoded := range stripe.entries {
		if err := tree.Append(rfc6962.DefaultHasher.HashLeaf(encoded), func(id compact.NodeID, hash []byte) { stripe.nodes[id] = hash }); err != nil {
			return err
		}
	}
	return nil
}

// makeEvidenceRun returns the run of the bundles of the stripe's entries from index first to end.
func (l layout) makeEvidenceRun(segment *pb.Segment, stripe *pb.EntryStripe, content *entryStripe, first, end uint64) run {
	evidence := run{segment: segment, offset: stripe.GetEvidenceOffset()}
	for offset, encoded := range content.entries[:end-content.firstIndex] {
		switch encoding := findEncoding(encoded); {
		case encoding == nil:
		case content.firstIndex+uint64(offset) < first:
			evidence.offset += l.GetShardSize(encoding.GetPackedSize())
		default:
			evidence.encodings, evidence.bundles = append(evidence.encodings, encoding), append(evidence.bundles, archivedBundle{entry: encoded})
		}
	}
	return evidence
}
