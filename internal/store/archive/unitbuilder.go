package archive

import (
	"cmp"
	"math"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/transparency-dev/merkle/compact"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxHeaderBuilds bounds the segments that are read at once to rebuild their header and filters.
const maxHeaderBuilds = 2

// unitBuilder rebuilds the units of sealed segments from this validator's store. The receiver verifies them.
type unitBuilder struct {
	env         *environment
	readers     *readerFactory
	areReadable func(segments numberRange) bool
	// built holds packed headers and filters.
	built *lru.Cache[runKey, []byte]
	// waiting holds, by segment number, the callbacks of each build in progress.
	waiting map[uint64][]func()
	// recoverAt holds, by segment number, the earliest time at which a failed recovery of the children is repeated.
	recoverAt map[uint64]time.Duration
	// isBackfillStarted is set unless backfillChildren is due.
	isBackfillStarted bool
}

// hashChildren returns the key under which the store keeps the children of a segment, as if they were a shard.
// No bundle has such a root.
func hashChildren(segment *pb.Segment) signing.Digest {
	return signing.Hash("segment children", getHeaderRoot(segment))
}

// storeHeaderInputs keeps the parts of a header that the segment's own entries and blocks do not determine. That spares a
// childrenRecovery. The record is written after the segment's other data, so it is evicted no earlier.
func (e *environment) storeHeaderInputs(segment *pb.Segment, children []*pb.Segment, rationales []*pb.RationaleBundle) {
	if key := hashChildren(segment); len(children)+len(rationales) > 0 {
		e.Store.AppendShard(&pb.Shard{ShardRoot: key[:], Data: signing.Marshal(&pb.SegmentHeader{Children: children, RationaleBundles: rationales})})
	}
}

// loadHeaderInputs returns the arguments of storeHeaderInputs, or nil.
func (e *environment) loadHeaderInputs(segment *pb.Segment) *pb.SegmentHeader {
	header := &pb.SegmentHeader{}
	if record, err := e.Store.GetShard(hashChildren(segment)); err != nil || signing.Unmarshal(record.GetData(), header) != nil {
		return nil
	}
	return header
}

func hasChildren(segment *pb.Segment) bool {
	return segment.GetSubtreeFirstNumber() < segment.GetNumber()
}

// backfillChildren stores, once per run, the children of the hot segments that another release or validator has built.
func (u *unitBuilder) backfillChildren() {
	if u.isBackfillStarted {
		return
	}
	if u.isBackfillStarted = true; !slices.ContainsFunc(u.env.getCatalog(), hasChildren) {
		return
	}
	runRead(u.readers, func(r *Reader) (_ struct{}, firstErr error) {
		for pending := slices.Clone(r.catalog); len(pending) > 0; pending = pending[1:] {
			segment := pending[0]
			if !hasChildren(segment) {
				continue
			}
			if _, err := u.env.Store.GetBlock(segment.GetEndHeight() - 1); err != nil { // The segment is not hot.
				continue
			}
			children := u.env.loadHeaderInputs(segment).GetChildren()
			if len(children) == 0 {
				header, err := r.loadHeader(segment)
				children, firstErr = header.GetChildren(), cmp.Or(firstErr, err)
				u.env.storeHeaderInputs(segment, children, header.GetRationaleBundles())
			}
			pending = append(pending, children...)
		}
		return struct{}{}, firstErr
	}, func(_ struct{}, err error) {
		if err != nil {
			u.env.Scheduler.RunAfter(maxProbeInterval, func() { u.isBackfillStarted = false })
		}
	})
}

// serveUnit answers a peer only while the reports leave too few objects of the segment, which f liars cannot cause.
func (u *unitBuilder) serveUnit(request *pb.SegmentReadRequest, done func([]byte)) {
	number := request.GetNumber()
	if u.areReadable(numberRange{number, number + 1}) {
		done(nil)
		return
	}
	runRead(u.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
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
	runRead(u.readers, func(r *Reader) ([]byte, error) {
		header, err := r.loadHeader(segment)
		if isFilters = err == nil && offset == header.GetFilters().GetOffset(); err != nil || isFilters {
			return nil, err
		}
		stripe, err := u.readStripe(segment, header, offset)
		if err != nil {
			return nil, err
		}
		return new(packer).packMessage(stripe), nil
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
		stripe.Blocks = append(stripe.Blocks, removeParentCertificate(stored))
	}
	return stripe, nil
}

// buildFromSegment is buildUnit for the header and the filters, which depend on all stripes.
func (u *unitBuilder) buildFromSegment(segment *pb.Segment, offset uint64, done func([]byte)) {
	number := segment.GetNumber()
	key := runKey{segmentNumber: number, offset: offset}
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
		b := newSealedBuilder(u.env, segment)
		b.omitsRows, b.rationales = true, rationaleList{}
		u.continueBuild(b)
	}
}

func (u *unitBuilder) continueBuild(b *builder) {
	var hasMore, lacksChildren bool
	u.env.Scheduler.RunJob(runloop.PoolDisk, func() {
		if b.rationales.endHeight != allHeights {
			b.rationales = rationaleList{u.env.loadHeaderInputs(b.sealed).GetRationaleBundles(), allHeights}
		}
		// A failure leaves the units absent, and the requester asks another validator.
		if hasMore, _ = b.addItems(Catalog{b.sealed}.GetEnd()); b.isComplete {
			b.finishHeader(u.env.loadHeaderInputs(b.sealed).GetChildren())
			u.cacheUnit(b.sealed, b.header.GetFilters(), &b.filters)
			if lacksChildren = hasChildren(b.sealed) && len(b.header.GetChildren()) == 0; !lacksChildren {
				u.cacheUnit(b.sealed, b.segment.GetHeader(), &b.header)
			}
		}
	}, func() {
		switch {
		case hasMore && !b.isComplete:
			u.env.Scheduler.RunAfter(stepPause, func() { u.continueBuild(b) })
		case lacksChildren && u.env.Scheduler.GetElapsed() >= u.recoverAt[b.sealed.GetNumber()]:
			u.recoverHeader(b)
		default:
			u.finishBuild(b)
		}
	})
}

// recoverHeader completes a header that lacks only its children.
func (u *unitBuilder) recoverHeader(b *builder) {
	number := b.sealed.GetNumber()
	hasSealedRoot := func(children []*pb.Segment) bool {
		b.header.Children = children
		_, err := b.layout.DeriveShard(b.sealed.GetHeader().GetEncoding(), b.packer.packMessage(&b.header), b.layout.shardIndex)
		return err == nil
	}
	recoverChildren(u.readers, b.sealed, hasSealedRoot, func(children []*pb.Segment, err error) {
		if err != nil {
			u.env.Logger.Warn("the children of a segment are not recovered yet", "segment", number, "error", err)
			u.recoverAt[number] = u.env.Scheduler.GetElapsed() + maxProbeInterval
		} else {
			u.env.storeHeaderInputs(b.sealed, children, b.header.GetRationaleBundles())
			u.cacheUnit(b.sealed, b.sealed.GetHeader(), &b.header)
		}
		u.finishBuild(b)
	})
}

func (u *unitBuilder) cacheUnit(segment *pb.Segment, extent *pb.Extent, content proto.Message) {
	u.built.Add(runKey{segmentNumber: segment.GetNumber(), offset: extent.GetOffset()}, new(packer).packMessage(content))
}

func (u *unitBuilder) finishBuild(b *builder) {
	callbacks := u.waiting[b.sealed.GetNumber()]
	delete(u.waiting, b.sealed.GetNumber())
	for _, respond := range callbacks {
		respond()
	}
}
