package seal

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/transparency-dev/merkle/compact"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	readAheadSize = 64
	// maxReadAheadEvidenceBytes bounds the packed bundles whose shards are read at once.
	maxReadAheadEvidenceBytes = 16 << 20
)

// missingShardsError lists bundles of which the store has no valid shard.
type missingShardsError struct{ bundles []format.ArchivedBundle }

func (e *missingShardsError) Error() string {
	return fmt.Sprintf("the shard of %s is missing", e.bundles[0])
}

// queuedEntry is an entry that the builder has read. shard is nil if the store lacks it.
type queuedEntry struct {
	format.EntrySummary
	shard *pb.Shard
}

// Builder turns the store's entries, blocks and shards into this validator's object of one segment.
// The result depends only on the log, not on the calls of AddItems. A failed call can be repeated.
type Builder struct {
	env *environment.Environment
	// Sealed, if not nil, is the catalog's record of the segment. It replaces the limits, whose parameters may have changed since.
	Sealed *pb.Segment
	// OmitsRows builds only the header and the filters, which needs no shard.
	OmitsRows bool
	// lostRoots are the shard roots of the bundles that are confirmed lost. Their rows hold zeros.
	lostRoots map[string]bool
	// Rationales contains the bundles that the added blocks made durable. The first rationaleRowCount have their rows.
	Rationales        format.RationaleList
	rationaleRowCount int
	// unstripedCount of them are from blocks before format.RationaleStripeVersion. unstripedCounts has those by author.
	unstripedCount  int
	unstripedCounts map[string]int
	// Segment describes the history added so far.
	Segment *pb.Segment
	// Layout has no Coder until the first item has determined the epoch.
	Layout format.Layout
	// weight estimates the size of the object without relying on the compressor.
	weight uint64
	// minBlockLimit and minWeightLimit are 0 until the segment has a block of MinBlockLimitVersion.
	minBlockLimit, minWeightLimit uint64
	// IsFull means that the segment takes no more items, and IsComplete that its stripes are closed too.
	IsFull, IsComplete bool
	readAhead          []queuedEntry
	Packer             format.Packer

	// rows are joined only once, in finish, because a growing buffer would copy a segment five times.
	rows         [][]byte
	rowBytes     uint64
	Header       pb.SegmentHeader
	Filters      pb.StripeFilters
	evidenceRows format.EvidenceRows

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

// NewBuilder starts the segment with the given number at start. endTimeMs is the time of the entry before start.
func NewBuilder(env *environment.Environment, number uint64, start storage.Position, endTimeMs int64) *Builder {
	return &Builder{env: env, lostRoots: map[string]bool{}, Rationales: format.RationaleList{EndHeight: format.AllHeights}, unstripedCounts: map[string]int{}, evidenceRows: format.EvidenceRows{}, keys: map[string]bool{}, filter: format.FilterPolicy.NewWriter(pebble.TableFilter), Segment: &pb.Segment{
		Version: signing.FormatVersion, Number: number, EndTimeMs: endTimeMs,
		FirstIndex: start.Index, EndIndex: start.Index, FirstHeight: start.Height, EndHeight: start.Height,
	}}
}

// NewSealedBuilder starts a segment that the catalog already has.
func NewSealedBuilder(env *environment.Environment, sealed *pb.Segment) *Builder {
	b := NewBuilder(env, sealed.GetNumber(), storage.Position{Index: sealed.GetFirstIndex(), Height: sealed.GetFirstHeight()}, sealed.GetEndTimeMs())
	b.Sealed, b.Segment.Version = sealed, sealed.GetVersion()
	return b
}

// AddItems adds a bounded number of the entries and blocks in limit, in the order of their execution.
// It reports whether it stopped for another reason than limit.
func (b *Builder) AddItems(limit storage.Position) (hasMore bool, err error) {
	for range environment.MaxStepItems {
		if b.IsComplete {
			break
		}
		if err := b.fillReadAhead(limit.Index); err != nil {
			return false, err
		}
		switch {
		case b.IsFull:
			if err = b.closeEntryStripe(); err == nil {
				b.closeBlockStripe()
				b.IsComplete, err = b.appendRationaleRows()
			}
			return err == nil, err // The rows of a stripe take as long as MaxStepItems entries.
		case b.exceedsStripe(b.entryBytes, format.MaxEntryStripeBytes) || b.evidenceBytes >= format.MaxEvidenceRunBytes:
			err = b.closeEntryStripe()
		case len(b.readAhead) > 0 && b.readAhead[0].Height < b.Segment.EndHeight:
			err = b.addEntry()
		case b.Segment.EndHeight < min(limit.Height, b.Rationales.EndHeight):
			err = b.addBlock()
		default:
			return false, nil
		}
		if err != nil {
			return false, err
		}
		b.IsFull = b.IsFull || b.hasReachedEnd()
	}
	return true, nil
}

func (b *Builder) hasReachedEnd() bool {
	segment, log := b.Segment, b.env.Log
	if b.Sealed != nil {
		return segment.EndIndex >= b.Sealed.GetEndIndex() && segment.EndHeight >= b.Sealed.GetEndHeight()
	}
	return b.weight >= max(log.GetArchiveParameters().GetSegmentBytes(), b.minWeightLimit) || segment.EndIndex-segment.FirstIndex >= format.MaxSegmentEntries ||
		segment.EndHeight-segment.FirstHeight >= max(format.SnapshotsPerSegment*log.Parameters.GetSnapshotIntervalBlocks(), b.minBlockLimit)
}

func (b *Builder) fillReadAhead(endIndex uint64) error {
	store, first := b.env.Store, b.Segment.EndIndex
	if b.IsFull || len(b.readAhead) > 0 || first >= endIndex {
		return nil
	}
	encoded, err := store.GetEntries(first, min(readAheadSize, endIndex-first), format.MaxEntryStripeBytes)
	if err != nil {
		return err
	}
	entries, roots := make([]queuedEntry, 0, len(encoded)), make([]signing.Digest, 0, len(encoded))
	for evidenceBytes := uint64(0); len(entries) < len(encoded) && evidenceBytes < maxReadAheadEvidenceBytes; {
		summary, err := format.SummarizeEntry(encoded[len(entries)])
		if err != nil {
			return err
		}
		if entries = append(entries, queuedEntry{EntrySummary: summary}); summary.Encoding != nil {
			roots, evidenceBytes = append(roots, signing.Digest(summary.Encoding.GetShardRoot())), evidenceBytes+summary.Encoding.GetPackedSize()
		}
	}
	if b.readAhead = entries; b.OmitsRows {
		return nil
	}
	shards := store.GetShards(roots)
	for offset := range entries {
		if entries[offset].Encoding != nil {
			entries[offset].shard, shards = shards[0], shards[1:]
		}
	}
	return nil
}

// enterEpoch prepares for an item of epoch. It ends the segment instead if that belongs to another epoch.
func (b *Builder) enterEpoch(epoch uint64) (err error) {
	if b.Layout.Coder != nil {
		b.IsFull = epoch != b.Segment.Epoch
		return nil
	}
	shards := genesis.NewShardLayout(len(b.env.Log.FindEpoch(epoch).Validators))
	b.Segment.Epoch, b.Segment.ShardCount, b.Segment.DataShardCount = epoch, uint32(shards.Count), uint32(shards.DataCount)
	b.Layout, err = b.env.GetLayout(b.Segment)
	return err
}

func (b *Builder) lacksShard(entry queuedEntry) bool {
	return entry.Encoding != nil && !b.OmitsRows && !b.env.IsRedacted(entry.Encoded) && b.Layout.VerifyShard(entry.Encoding, entry.shard, b.Layout.ShardIndex) != nil
}

// listMissingShards drops the entries that were read ahead, so that the next call of AddItems reads their shards again.
func (b *Builder) listMissingShards() error {
	missing := &missingShardsError{}
	for position, queued := range b.readAhead {
		if position == 0 || queued.Epoch == b.Segment.Epoch && !b.lostRoots[string(queued.Encoding.GetShardRoot())] && b.lacksShard(queued) {
			missing.bundles = append(missing.bundles, format.ArchivedBundle{Entry: queued.Encoded})
		}
	}
	b.readAhead = nil
	return missing
}

func (b *Builder) addEntry() error {
	entry := b.readAhead[0]
	if err := b.enterEpoch(entry.Epoch); err != nil || b.IsFull {
		return err
	}
	lacksShard := b.lacksShard(entry)
	if lacksShard && !b.lostRoots[string(entry.Encoding.GetShardRoot())] {
		return b.listMissingShards()
	}
	for _, key := range entry.SearchKeys {
		if !b.keys[string(key)] {
			b.keys[string(key)] = true
			b.filter.AddKey(key)
		}
	}
	var rowSize uint64
	if entry.Encoding != nil {
		rowSize = b.Layout.GetShardSize(entry.Encoding.GetPackedSize())
	}
	shard := entry.shard.GetData()
	if lacksShard || b.env.IsRedacted(entry.Encoded) {
		shard = make([]byte, rowSize)
	}
	b.readAhead, b.entries, b.evidence = b.readAhead[1:], append(b.entries, entry.Encoded), append(b.evidence, shard)
	b.Segment.EndIndex, b.Segment.EndTimeMs = b.Segment.EndIndex+1, entry.TimeMs
	b.entryBytes, b.evidenceBytes = b.entryBytes+uint64(len(entry.Encoded)), b.evidenceBytes+rowSize
	b.weight += rowSize + b.Layout.GetShardSize(uint64(len(entry.Encoded)))
	return nil
}

func (b *Builder) addBlock() error {
	stored, err := b.env.Store.GetBlock(b.Segment.EndHeight)
	if err == nil {
		err = b.enterEpoch(stored.GetHeader().GetEpoch())
	}
	if err != nil || b.IsFull {
		return err
	}
	block := RemoveParentCertificate(stored)
	size := uint64(proto.Size(block))
	b.blocks.Blocks, b.blockBytes = append(b.blocks.Blocks, block), b.blockBytes+size
	checkpoint := stored.GetHeader().GetCheckpoint()
	b.IsFull = checkpoint.GetEndsSegment() && checkpoint.GetHeight()+1 == b.Segment.EndHeight
	if stored.GetHeader().GetVersion() >= format.MinBlockLimitVersion {
		b.minBlockLimit, b.minWeightLimit = format.MinBlockLimit, format.MinWeightLimit
	}
	b.addRationales(stored.GetHeader())
	b.Segment.EndHeight++
	b.weight += b.Layout.GetShardSize(size)
	if b.exceedsStripe(b.blockBytes, format.MaxBlockStripeBytes) {
		b.closeBlockStripe()
	}
	return nil
}

func RemoveParentCertificate(stored *pb.Block) *pb.Block {
	return &pb.Block{Header: stored.GetHeader(), Payload: stored.GetPayload()}
}

func (b *Builder) exceedsStripe(size, maxSize uint64) bool {
	return size > 0 && size >= min(maxSize, b.env.Log.GetArchiveParameters().GetSegmentBytes()/4)
}

// closeEntryStripe takes the tree nodes from the store, so that no entry is hashed again.
func (b *Builder) closeEntryStripe() error {
	if len(b.entries) == 0 {
		return nil
	}
	first := b.Segment.EndIndex - uint64(len(b.entries))
	largeNodes := format.ListLargeNodes(first, b.Segment.EndIndex)
	hashes, err := b.env.Store.GetNodes(append(largeNodes, compact.RangeNodes(0, first, nil)...))
	if err != nil {
		return err
	}
	stripe := &pb.EntryStripe{EndIndex: b.Segment.EndIndex, EndTimeMs: b.Segment.EndTimeMs, EvidenceOffset: b.rowBytes}
	for position, id := range largeNodes {
		stripe.Nodes = append(stripe.Nodes, &pb.TreeNode{Level: uint32(id.Level), Index: id.Index, Hash: hashes[position]})
	}
	b.evidenceRows.AddStripe(b.Layout, b.entries, b.rowBytes)
	b.rows, b.rowBytes = append(b.rows, bytes.Join(b.evidence, nil)), b.rowBytes+b.evidenceBytes
	stripe.Entries = b.appendUnit(&pb.EntryRange{FirstIndex: first, Entries: b.entries, LeftHashes: hashes[len(largeNodes):]})
	b.Header.EntryStripes, b.Filters.Filters = append(b.Header.EntryStripes, stripe), append(b.Filters.Filters, b.filter.Finish(nil))
	clear(b.keys)
	b.entries, b.entryBytes, b.evidence, b.evidenceBytes = nil, 0, nil, 0
	return nil
}

func (b *Builder) closeBlockStripe() {
	if len(b.blocks.Blocks) > 0 {
		b.Header.BlockStripes = append(b.Header.BlockStripes, &pb.BlockStripe{EndHeight: b.Segment.EndHeight, Blocks: b.appendUnit(&b.blocks)})
		b.blocks.Blocks, b.blockBytes = nil, 0
	}
}

func (b *Builder) appendUnit(message proto.Message) *pb.Extent {
	encoding, shard := b.Layout.EncodeShard(b.Packer.PackMessage(message), b.Layout.ShardIndex)
	extent := &pb.Extent{Offset: b.rowBytes, Encoding: encoding}
	row := b.Layout.AppendUnitRow(make([]byte, 0, b.Layout.GetUnitRowSize(extent)), shard)
	b.rows, b.rowBytes = append(b.rows, row), b.rowBytes+uint64(len(row))
	return extent
}

// Finish makes b.segment the parent of children and returns the object. It must be called once, when b.IsComplete.
func (b *Builder) Finish(children []*pb.Segment) []byte {
	b.FinishHeader(children)
	object := b.Layout.FinishObject(b.rows, b.env.Log.ID, b.Segment)
	b.rows, b.Packer = nil, format.Packer{}
	return object
}

func (b *Builder) FinishHeader(children []*pb.Segment) {
	segment := b.Segment
	segment.SubtreeFirstNumber, segment.SubtreeFirstIndex = segment.Number, segment.FirstIndex
	if len(children) > 0 {
		segment.SubtreeFirstNumber, segment.SubtreeFirstIndex = children[0].GetSubtreeFirstNumber(), children[0].GetSubtreeFirstIndex()
	}
	for _, child := range children {
		segment.Nodes = append(segment.Nodes, child.GetNodes()...)
		segment.SubtreeRationaleHeights = format.JoinRationaleHeights(segment.SubtreeRationaleHeights, child.GetSubtreeRationaleHeights())
	}
	for _, stripe := range b.Header.EntryStripes {
		segment.Nodes = append(segment.Nodes, stripe.GetNodes()...)
	}
	segment.Nodes = format.SelectLargeNodes(segment.Nodes, segment.EndIndex-segment.SubtreeFirstIndex)

	b.Header.Children, b.Header.Filters = children, b.appendUnit(&b.Filters)
	segment.Header = b.appendUnit(&b.Header)
}
