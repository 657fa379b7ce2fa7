package archive

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/transparency-dev/merkle/compact"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// These limits are part of the format, because they decide where stripes and segments end.
const (
	maxEntryStripeBytes = 128 << 10
	maxBlockStripeBytes = 256 << 10
	maxEvidenceRunBytes = 256 << 10
	maxSegmentEntries   = 1 << 16
	// snapshotsPerSegment bounds the blocks of a segment, so that an idle log also seals what it has.
	snapshotsPerSegment = 8
	// minBlockLimit is the least such bound, from blocks of minBlockLimitVersion on.
	// It exceeds the blocks that a seal causes, which would otherwise fill the next segment.
	minBlockLimit        = 64
	minBlockLimitVersion = 3
	// minWeightLimit is the least weight that ends a segment, from the same version on and for the same reason.
	minWeightLimit = 8 << 10
)

const (
	// maxStepItems entries and blocks take a few milliseconds.
	maxStepItems  = 512
	readAheadSize = 64
	// maxReadAheadEvidenceBytes bounds the packed bundles whose shards are read at once.
	maxReadAheadEvidenceBytes = 16 << 20
)

// missingShardsError lists bundles of which the store has no valid shard.
type missingShardsError struct{ bundles []archivedBundle }

func (e *missingShardsError) Error() string {
	return fmt.Sprintf("the shard of %s is missing", e.bundles[0])
}

// queuedEntry is an entry that the builder has read. shard is nil if the store lacks it.
type queuedEntry struct {
	entrySummary
	shard *pb.Shard
}

// builder turns the store's entries, blocks and shards into this validator's object of one segment.
// The result depends only on the log, not on the calls of addItems. A failed call can be repeated.
type builder struct {
	env *environment
	// sealed, if not nil, is the catalog's record of the segment. It replaces the limits, whose parameters may have changed since.
	sealed *pb.Segment
	// omitsRows builds only the header and the filters, which needs no shard.
	omitsRows bool
	// lostRoots are the shard roots of the bundles that are confirmed lost. Their rows hold zeros.
	lostRoots map[string]bool
	// rationales contains the bundles that the added blocks made durable, and rationaleCounts counts those by author.
	rationales      rationaleList
	rationaleCounts map[string]int
	// segment describes the history added so far.
	segment *pb.Segment
	// layout has no Coder until the first item has determined the epoch.
	layout layout
	// weight estimates the size of the object without relying on the compressor.
	weight uint64
	// minBlockLimit and minWeightLimit are 0 until the segment has a block of minBlockLimitVersion.
	minBlockLimit, minWeightLimit uint64
	// isFull means that the segment takes no more items, and isComplete that its stripes are closed too.
	isFull, isComplete bool
	readAhead          []queuedEntry
	packer             packer

	// rows are joined only once, in finish, because a growing buffer would copy a segment five times.
	rows         [][]byte
	rowBytes     uint64
	header       pb.SegmentHeader
	filters      pb.StripeFilters
	evidenceRows evidenceRows

	// The remaining fields hold the open stripes.
	entries       [][]byte
	entryBytes    uint64
	evidence      [][]byte
	evidenceBytes uint64
	keys          map[string]bool
	filter        pebble.FilterWriter
	blocks        pb.BlockList
	blockBytes    uint64
}

// newBuilder starts the segment with the given number at start. endTimeMs is the time of the entry before start.
func newBuilder(env *environment, number uint64, start storage.Position, endTimeMs int64) *builder {
	return &builder{env: env, lostRoots: map[string]bool{}, rationales: rationaleList{endHeight: allHeights}, rationaleCounts: map[string]int{}, evidenceRows: evidenceRows{}, keys: map[string]bool{}, filter: filterPolicy.NewWriter(pebble.TableFilter), segment: &pb.Segment{
		Version: signing.FormatVersion, Number: number, EndTimeMs: endTimeMs,
		FirstIndex: start.Index, EndIndex: start.Index, FirstHeight: start.Height, EndHeight: start.Height,
	}}
}

// newSealedBuilder starts a segment that the catalog already has.
func newSealedBuilder(env *environment, sealed *pb.Segment) *builder {
	b := newBuilder(env, sealed.GetNumber(), storage.Position{Index: sealed.GetFirstIndex(), Height: sealed.GetFirstHeight()}, sealed.GetEndTimeMs())
	b.sealed, b.segment.Version = sealed, sealed.GetVersion()
	return b
}

// addItems adds a bounded number of the entries and blocks in limit, in the order of their execution.
// It reports whether it stopped for another reason than limit.
func (b *builder) addItems(limit storage.Position) (hasMore bool, err error) {
	for range maxStepItems {
		if b.isComplete {
			break
		}
		if err := b.fillReadAhead(limit.Index); err != nil {
			return false, err
		}
		switch {
		case b.isFull:
			if err = b.closeEntryStripe(); err == nil {
				b.closeBlockStripe()
				b.isComplete, err = b.appendRationaleRow()
			}
		case b.exceedsStripe(b.entryBytes, maxEntryStripeBytes) || b.evidenceBytes >= maxEvidenceRunBytes:
			err = b.closeEntryStripe()
		case len(b.readAhead) > 0 && b.readAhead[0].height < b.segment.EndHeight:
			err = b.addEntry()
		case b.segment.EndHeight < min(limit.Height, b.rationales.endHeight):
			err = b.addBlock()
		default:
			return false, nil
		}
		if err != nil {
			return false, err
		}
		b.isFull = b.isFull || b.hasReachedEnd()
	}
	return true, nil
}

func (b *builder) hasReachedEnd() bool {
	segment, log := b.segment, b.env.Log
	if b.sealed != nil {
		return segment.EndIndex >= b.sealed.GetEndIndex() && segment.EndHeight >= b.sealed.GetEndHeight()
	}
	return b.weight >= max(log.GetArchiveParameters().GetSegmentBytes(), b.minWeightLimit) || segment.EndIndex-segment.FirstIndex >= maxSegmentEntries ||
		segment.EndHeight-segment.FirstHeight >= max(snapshotsPerSegment*log.Parameters.GetSnapshotIntervalBlocks(), b.minBlockLimit)
}

func (b *builder) fillReadAhead(endIndex uint64) error {
	store, first := b.env.Store, b.segment.EndIndex
	if b.isFull || len(b.readAhead) > 0 || first >= endIndex {
		return nil
	}
	encoded, err := store.GetEntries(first, min(readAheadSize, endIndex-first), maxEntryStripeBytes)
	if err != nil {
		return err
	}
	entries, roots := make([]queuedEntry, 0, len(encoded)), make([]signing.Digest, 0, len(encoded))
	for evidenceBytes := uint64(0); len(entries) < len(encoded) && evidenceBytes < maxReadAheadEvidenceBytes; {
		summary, err := summarizeEntry(encoded[len(entries)])
		if err != nil {
			return err
		}
		if entries = append(entries, queuedEntry{entrySummary: summary}); summary.encoding != nil {
			roots, evidenceBytes = append(roots, signing.Digest(summary.encoding.GetShardRoot())), evidenceBytes+summary.encoding.GetPackedSize()
		}
	}
	if b.readAhead = entries; b.omitsRows {
		return nil
	}
	shards := store.GetShards(roots)
	for offset := range entries {
		if entries[offset].encoding != nil {
			entries[offset].shard, shards = shards[0], shards[1:]
		}
	}
	return nil
}

// enterEpoch prepares for an item of epoch. It ends the segment instead if that belongs to another epoch.
func (b *builder) enterEpoch(epoch uint64) (err error) {
	if b.layout.Coder != nil {
		b.isFull = epoch != b.segment.Epoch
		return nil
	}
	shards := genesis.NewShardLayout(len(b.env.Log.FindEpoch(epoch).Validators))
	b.segment.Epoch, b.segment.ShardCount, b.segment.DataShardCount = epoch, uint32(shards.Count), uint32(shards.DataCount)
	b.layout, err = b.env.getLayout(b.segment)
	return err
}

func (b *builder) lacksShard(entry queuedEntry) bool {
	return entry.encoding != nil && !b.omitsRows && !b.env.isRedacted(entry.encoded) && b.layout.VerifyShard(entry.encoding, entry.shard, b.layout.shardIndex) != nil
}

// listMissingShards drops the entries that were read ahead, so that the next call of addItems reads their shards again.
func (b *builder) listMissingShards() error {
	missing := &missingShardsError{}
	for position, queued := range b.readAhead {
		if position == 0 || queued.epoch == b.segment.Epoch && !b.lostRoots[string(queued.encoding.GetShardRoot())] && b.lacksShard(queued) {
			missing.bundles = append(missing.bundles, archivedBundle{entry: queued.encoded})
		}
	}
	b.readAhead = nil
	return missing
}

func (b *builder) addEntry() error {
	entry := b.readAhead[0]
	if err := b.enterEpoch(entry.epoch); err != nil || b.isFull {
		return err
	}
	lacksShard := b.lacksShard(entry)
	if lacksShard && !b.lostRoots[string(entry.encoding.GetShardRoot())] {
		return b.listMissingShards()
	}
	for _, key := range entry.searchKeys {
		if !b.keys[string(key)] {
			b.keys[string(key)] = true
			b.filter.AddKey(key)
		}
	}
	var rowSize uint64
	if entry.encoding != nil {
		rowSize = b.layout.GetShardSize(entry.encoding.GetPackedSize())
	}
	shard := entry.shard.GetData()
	if lacksShard || b.env.isRedacted(entry.encoded) {
		shard = make([]byte, rowSize)
	}
	b.readAhead, b.entries, b.evidence = b.readAhead[1:], append(b.entries, entry.encoded), append(b.evidence, shard)
	b.segment.EndIndex, b.segment.EndTimeMs = b.segment.EndIndex+1, entry.timeMs
	b.entryBytes, b.evidenceBytes = b.entryBytes+uint64(len(entry.encoded)), b.evidenceBytes+rowSize
	b.weight += rowSize + b.layout.GetShardSize(uint64(len(entry.encoded)))
	return nil
}

func (b *builder) addBlock() error {
	stored, err := b.env.Store.GetBlock(b.segment.EndHeight)
	if err == nil {
		err = b.enterEpoch(stored.GetHeader().GetEpoch())
	}
	if err != nil || b.isFull {
		return err
	}
	block := removeParentCertificate(stored)
	size := uint64(proto.Size(block))
	b.blocks.Blocks, b.blockBytes = append(b.blocks.Blocks, block), b.blockBytes+size
	checkpoint := stored.GetHeader().GetCheckpoint()
	b.isFull = checkpoint.GetEndsSegment() && checkpoint.GetHeight()+1 == b.segment.EndHeight
	if stored.GetHeader().GetVersion() >= minBlockLimitVersion {
		b.minBlockLimit, b.minWeightLimit = minBlockLimit, minWeightLimit
	}
	b.addRationales(b.segment.EndHeight)
	b.segment.EndHeight++
	b.weight += b.layout.GetShardSize(size)
	if b.exceedsStripe(b.blockBytes, maxBlockStripeBytes) {
		b.closeBlockStripe()
	}
	return nil
}

func removeParentCertificate(stored *pb.Block) *pb.Block {
	return &pb.Block{Header: stored.GetHeader(), Payload: stored.GetPayload()}
}

func (b *builder) exceedsStripe(size, maxSize uint64) bool {
	return size > 0 && size >= min(maxSize, b.env.Log.GetArchiveParameters().GetSegmentBytes()/4)
}

// closeEntryStripe takes the tree nodes from the store, so that no entry is hashed again.
func (b *builder) closeEntryStripe() error {
	if len(b.entries) == 0 {
		return nil
	}
	first := b.segment.EndIndex - uint64(len(b.entries))
	largeNodes := listLargeNodes(first, b.segment.EndIndex)
	hashes, err := b.env.Store.GetNodes(append(largeNodes, compact.RangeNodes(0, first, nil)...))
	if err != nil {
		return err
	}
	stripe := &pb.EntryStripe{EndIndex: b.segment.EndIndex, EndTimeMs: b.segment.EndTimeMs, EvidenceOffset: b.rowBytes}
	for position, id := range largeNodes {
		stripe.Nodes = append(stripe.Nodes, &pb.TreeNode{Level: uint32(id.Level), Index: id.Index, Hash: hashes[position]})
	}
	b.evidenceRows.addStripe(b.layout, b.entries, b.rowBytes)
	b.rows, b.rowBytes = append(b.rows, bytes.Join(b.evidence, nil)), b.rowBytes+b.evidenceBytes
	stripe.Entries = b.appendUnit(&pb.EntryRange{FirstIndex: first, Entries: b.entries, LeftHashes: hashes[len(largeNodes):]})
	b.header.EntryStripes, b.filters.Filters = append(b.header.EntryStripes, stripe), append(b.filters.Filters, b.filter.Finish(nil))
	clear(b.keys)
	b.entries, b.entryBytes, b.evidence, b.evidenceBytes = nil, 0, nil, 0
	return nil
}

func (b *builder) closeBlockStripe() {
	if len(b.blocks.Blocks) > 0 {
		b.header.BlockStripes = append(b.header.BlockStripes, &pb.BlockStripe{EndHeight: b.segment.EndHeight, Blocks: b.appendUnit(&b.blocks)})
		b.blocks.Blocks, b.blockBytes = nil, 0
	}
}

func (b *builder) appendUnit(message proto.Message) *pb.Extent {
	encoding, shard := b.layout.EncodeShard(b.packer.packMessage(message), b.layout.shardIndex)
	extent := &pb.Extent{Offset: b.rowBytes, Encoding: encoding}
	row := b.layout.appendUnitRow(make([]byte, 0, b.layout.getUnitRowSize(extent)), shard)
	b.rows, b.rowBytes = append(b.rows, row), b.rowBytes+uint64(len(row))
	return extent
}

// finish makes b.segment the parent of children and returns the object. It must be called once, when b.isComplete.
func (b *builder) finish(children []*pb.Segment) []byte {
	b.finishHeader(children)
	object := b.layout.finishObject(b.rows, b.env.Log.ID, b.segment)
	b.rows, b.packer = nil, packer{}
	return object
}

func (b *builder) finishHeader(children []*pb.Segment) {
	segment := b.segment
	segment.SubtreeFirstNumber, segment.SubtreeFirstIndex = segment.Number, segment.FirstIndex
	if len(children) > 0 {
		segment.SubtreeFirstNumber, segment.SubtreeFirstIndex = children[0].GetSubtreeFirstNumber(), children[0].GetSubtreeFirstIndex()
	}
	for _, child := range children {
		segment.Nodes = append(segment.Nodes, child.GetNodes()...)
		segment.SubtreeRationaleHeights = JoinRationaleHeights(segment.SubtreeRationaleHeights, child.GetSubtreeRationaleHeights())
	}
	for _, stripe := range b.header.EntryStripes {
		segment.Nodes = append(segment.Nodes, stripe.GetNodes()...)
	}
	segment.Nodes = selectLargeNodes(segment.Nodes, segment.EndIndex-segment.SubtreeFirstIndex)

	b.header.Children, b.header.Filters = children, b.appendUnit(&b.filters)
	segment.Header = b.appendUnit(&b.header)
}
