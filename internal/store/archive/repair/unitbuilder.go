package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/transparency-dev/merkle/compact"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxHeaderBuilds bounds the segments that are read at once to rebuild their header and filters.
const maxHeaderBuilds = 2

// unitBuilder rebuilds the units of sealed segments from this validator's store. The receiver verifies them.
type unitBuilder struct {
	env         *environment.Environment
	Readers     *read.Factory
	areReadable func(segments format.NumberRange) bool
	// built holds packed headers and filters.
	built *lru.Cache[format.RunKey, []byte]
	// waiting holds, by segment number, the callbacks of each build in progress.
	waiting map[uint64][]func()
	// recoverAt holds, by segment number, the earliest time at which a failed recovery of the children is repeated.
	recoverAt map[uint64]time.Duration
	// isBackfillStarted is set unless backfillChildren is due.
	isBackfillStarted bool
}

func hasChildren(segment *pb.Segment) bool {
	return segment.GetSubtreeFirstNumber() < segment.GetNumber()
}

// backfillChildren stores, once per run, the children of the hot segments that another release or validator has built.
func (u *unitBuilder) backfillChildren() {
	if u.isBackfillStarted {
		return
	}
	if u.isBackfillStarted = true; !slices.ContainsFunc(u.env.GetCatalog(), hasChildren) {
		return
	}
	read.Run(u.Readers, func(r *read.Reader) (_ struct{}, firstErr error) {
		for pending := slices.Clone(r.Catalog); len(pending) > 0; pending = pending[1:] {
			segment := pending[0]
			if !hasChildren(segment) {
				continue
			}
			if _, err := u.env.Store.GetBlock(segment.GetEndHeight() - 1); err != nil { // The segment is not hot.
				continue
			}
			children := seal.LoadHeaderInputs(u.env, segment).GetChildren()
			if len(children) == 0 {
				header, err := r.LoadHeader(segment)
				bundles, listErr := r.ListRationaleBundles(segment)
				if children, firstErr = header.GetChildren(), cmp.Or(firstErr, err, listErr); listErr == nil {
					seal.StoreHeaderInputs(u.env, segment, children, bundles)
				}
			}
			pending = append(pending, children...)
		}
		return struct{}{}, firstErr
	}, func(_ struct{}, err error) {
		if err != nil {
			u.env.Scheduler.RunAfter(environment.MaxProbeInterval, func() { u.isBackfillStarted = false })
		}
	})
}

// serveUnit answers a peer only while the reports leave too few objects of the segment, which f liars cannot cause.
func (u *unitBuilder) serveUnit(request *pb.SegmentReadRequest, done func([]byte)) {
	number := request.GetNumber()
	if u.areReadable(format.NumberRange{First: number, End: number + 1}) {
		done(nil)
		return
	}
	read.Run(u.Readers, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		if err != nil {
			done(nil)
		} else {
			u.buildUnit(segment, request.GetOffset(), done)
		}
	})
}

// buildUnit passes done the packed unit at offset, or nil.
func (u *unitBuilder) buildUnit(segment *pb.Segment, offset uint64, done func([]byte)) {
	if offset == segment.GetHeader().GetOffset() {
		u.buildFromSegment(segment, offset, done)
		return
	}
	var isFilters bool
	read.Run(u.Readers, func(r *read.Reader) ([]byte, error) {
		header, err := r.LoadHeader(segment)
		if isFilters = err == nil && offset == header.GetFilters().GetOffset(); err != nil || isFilters {
			return nil, err
		}
		stripe, err := u.readStripe(segment, header, offset)
		if err != nil {
			return nil, err
		}
		return new(format.Packer).PackMessage(stripe), nil
	}, func(content []byte, _ error) {
		if isFilters {
			u.buildFromSegment(segment, offset, done)
		} else {
			done(content)
		}
	})
}

func (u *unitBuilder) readStripe(segment *pb.Segment, header *pb.SegmentHeader, offset uint64) (proto.Message, error) {
	firstIndex, firstHeight := segment.GetFirstIndex(), segment.GetFirstHeight()
	for _, stripe := range header.GetEntryStripes() {
		if stripe.GetEntries().GetOffset() == offset {
			return u.readEntries(firstIndex, stripe.GetEndIndex())
		}
		firstIndex = stripe.GetEndIndex()
	}
	for _, stripe := range header.GetBlockStripes() {
		if stripe.GetBlocks().GetOffset() == offset {
			return u.readBlocks(firstHeight, stripe.GetEndHeight())
		}
		firstHeight = stripe.GetEndHeight()
	}
	firstPosition := len(header.GetRationaleBundles())
	for _, stripe := range header.GetRationaleStripes() {
		endPosition := int(stripe.GetEndPosition())
		if stripe.GetBundles().GetOffset() == offset {
			if bundles := seal.LoadRationaleBundles(u.env, segment); len(bundles) >= endPosition {
				return &pb.RationaleBundleList{Bundles: bundles[firstPosition:endPosition]}, nil
			}
		}
		firstPosition = endPosition
	}
	return nil, storage.ErrNotFound
}

func (u *unitBuilder) readEntries(first, end uint64) (stripe *pb.EntryRange, err error) {
	stripe = &pb.EntryRange{FirstIndex: first}
	if stripe.Entries, err = u.env.Store.GetEntries(first, end-first, math.MaxInt); err == nil {
		stripe.LeftHashes, err = u.env.Store.GetNodes(compact.RangeNodes(0, first, nil))
	}
	return stripe, err
}

func (u *unitBuilder) readBlocks(first, end uint64) (*pb.BlockList, error) {
	stripe := &pb.BlockList{}
	for height := first; height < end; height++ {
		stored, err := u.env.Store.GetBlock(height)
		if err != nil {
			return nil, err
		}
		stripe.Blocks = append(stripe.Blocks, seal.RemoveParentCertificate(stored))
	}
	return stripe, nil
}

// buildFromSegment is buildUnit for the header and the filters, which depend on all stripes.
func (u *unitBuilder) buildFromSegment(segment *pb.Segment, offset uint64, done func([]byte)) {
	number := segment.GetNumber()
	key := format.RunKey{SegmentNumber: number, Offset: offset}
	respond := func() {
		content, _ := u.built.Get(key)
		done(content)
	}
	callbacks, isBuilding := u.waiting[number]
	if u.built.Contains(key) || !isBuilding && len(u.waiting) >= maxHeaderBuilds {
		respond()
		return
	}
	if u.waiting[number] = append(callbacks, respond); !isBuilding {
		b := seal.NewSealedBuilder(u.env, segment)
		b.OmitsRows, b.Rationales = true, format.RationaleList{}
		u.continueBuild(b)
	}
}

func (u *unitBuilder) continueBuild(b *seal.Builder) {
	var hasMore, lacksChildren bool
	u.env.Scheduler.RunJob(runloop.PoolDisk, func() {
		if b.Rationales.EndHeight != format.AllHeights {
			b.Rationales = format.RationaleList{Bundles: seal.LoadRationaleBundles(u.env, b.Sealed), EndHeight: format.AllHeights}
		}
		// A failure leaves the units absent, and the requester asks another validator.
		if hasMore, _ = b.AddItems(format.Catalog{b.Sealed}.GetEnd()); b.IsComplete {
			b.FinishHeader(seal.LoadHeaderInputs(u.env, b.Sealed).GetChildren())
			u.cacheUnit(b.Sealed, b.Header.GetFilters(), &b.Filters)
			if lacksChildren = hasChildren(b.Sealed) && len(b.Header.GetChildren()) == 0; !lacksChildren {
				u.cacheUnit(b.Sealed, b.Segment.GetHeader(), &b.Header)
			}
		}
	}, func() {
		switch {
		case hasMore && !b.IsComplete:
			u.env.Scheduler.RunAfter(environment.StepPause, func() { u.continueBuild(b) })
		case lacksChildren && u.env.Scheduler.GetElapsed() >= u.recoverAt[b.Sealed.GetNumber()]:
			u.recoverHeader(b)
		default:
			u.finishBuild(b)
		}
	})
}

// recoverHeader completes a header that lacks only its children.
func (u *unitBuilder) recoverHeader(b *seal.Builder) {
	number := b.Sealed.GetNumber()
	hasSealedRoot := func(children []*pb.Segment) bool {
		b.Header.Children = children
		_, err := b.Layout.DeriveShard(b.Sealed.GetHeader().GetEncoding(), b.Packer.PackMessage(&b.Header), b.Layout.ShardIndex)
		return err == nil
	}
	RecoverChildren(u.Readers, b.Sealed, hasSealedRoot, func(children []*pb.Segment, err error) {
		if err != nil {
			u.env.Logger.Warn("the children of a segment are not recovered yet", "segment", number, "error", err)
			u.recoverAt[number] = u.env.Scheduler.GetElapsed() + environment.MaxProbeInterval
		} else {
			seal.StoreHeaderInputs(u.env, b.Sealed, children, b.ListRationaleBundles())
			u.cacheUnit(b.Sealed, b.Sealed.GetHeader(), &b.Header)
		}
		u.finishBuild(b)
	})
}

func (u *unitBuilder) cacheUnit(segment *pb.Segment, extent *pb.Extent, content proto.Message) {
	u.built.Add(format.RunKey{SegmentNumber: segment.GetNumber(), Offset: extent.GetOffset()}, new(format.Packer).PackMessage(content))
}

func (u *unitBuilder) finishBuild(b *seal.Builder) {
	callbacks := u.waiting[b.Sealed.GetNumber()]
	delete(u.waiting, b.Sealed.GetNumber())
	for _, respond := range callbacks {
		respond()
	}
}
