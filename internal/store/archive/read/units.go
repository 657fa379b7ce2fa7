package read

import (
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// A decoded header has about 100 KB.
	cachedHeaderCount = 32
	CachedStripeCount = 16
)

// ErrNotFetched means that a Reader needs data from the validators' object stores. Read fetches it.
var ErrNotFetched = errors.New("archived data is not fetched")

// unitCaches hold decoded units. They are safe for concurrent use.
type unitCaches struct {
	Headers *lru.Cache[format.RunKey, *pb.SegmentHeader]
	Entries *lru.Cache[format.RunKey, *format.EntryStripe]
	blocks  *lru.Cache[format.RunKey, *pb.BlockList]
	filters *lru.Cache[format.RunKey, *pb.StripeFilters]
	// rationales covers the stripes of about 10 s at peak load, which the votes of slow judges span.
	rationales *lru.Cache[format.RunKey, *pb.RationaleBundleList]
	// identities holds the results of IdentifyBundle by entry index.
	identities *lru.Cache[uint64, *pb.RedactedBundle]
}

func NewCache[T any](size int) *lru.Cache[format.RunKey, T] {
	cache, _ := lru.New[format.RunKey, T](size) // It fails only if size is not positive.
	return cache
}

func newUnitCaches() unitCaches {
	identities, _ := lru.New[uint64, *pb.RedactedBundle](cachedIdentityCount) // It fails only if the size is not positive.
	return unitCaches{
		identities: identities, rationales: NewCache[*pb.RationaleBundleList](4 * CachedStripeCount),
		Headers: NewCache[*pb.SegmentHeader](cachedHeaderCount), Entries: NewCache[*format.EntryStripe](CachedStripeCount),
		blocks: NewCache[*pb.BlockList](CachedStripeCount), filters: NewCache[*pb.StripeFilters](CachedStripeCount),
	}
}

// LoadRun returns a run that was fetched for this reader, or notes it as missing and returns ErrNotFetched.
func (r *Reader) LoadRun(requested format.Run) (*format.DecodedRun, error) {
	if decoded := r.fetched[requested.GetKey()]; decoded != nil {
		return decoded, nil
	}
	if r.Env.LaterAnchor.IsDeleted(requested.Segment) {
		return nil, fmt.Errorf("segment %d: %w", requested.Segment.GetNumber(), format.ErrPruned)
	}
	if !slices.ContainsFunc(r.missing, func(other format.Run) bool { return other.GetKey() == requested.GetKey() }) {
		r.missing = append(r.missing, requested)
	}
	return nil, ErrNotFetched
}

func loadUnit[T any](r *Reader, cache *lru.Cache[format.RunKey, *T], unit format.Run, decode func([]byte, *T) error) (*T, error) {
	if cached, isCached := cache.Get(unit.GetKey()); isCached {
		return cached, nil
	}
	decoded, err := r.LoadRun(unit)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := decode(decoded.Contents[0], value); err != nil {
		return nil, err
	}
	cache.Add(unit.GetKey(), value)
	return value, nil
}

func (r *Reader) LoadHeader(segment *pb.Segment) (*pb.SegmentHeader, error) {
	return loadUnit(r, r.factory.Caches.Headers, format.MakeUnitRun(segment, segment.GetHeader()), unpackInto)
}

func (r *Reader) loadEntryStripe(segment *pb.Segment, stripe *pb.EntryStripe) (*format.EntryStripe, error) {
	return loadUnit(r, r.factory.Caches.Entries, format.MakeUnitRun(segment, stripe.GetEntries()), format.DecodeEntryStripe)
}

func unpackInto[T proto.Message](packed []byte, message T) error {
	return format.UnpackMessage(packed, message)
}
