package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/search"
	"github.com/pilgrim-cloud/declog/internal/storage"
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
)

const (
	// maxStepItems entries and blocks take a few milliseconds.
	maxStepItems  = 512
	readAheadSize = 64
)

// missingShardsError lists evidence of which the store has no valid shard.
type missingShardsError struct{ entries []*pb.Entry }

func (e *missingShardsError) Error() string {
	return fmt.Sprintf("the shard of entry %d is missing", e.entries[0].GetIndex())
}

type decodedEntry struct {
	*pb.Entry
	encoded []byte
}

// builder turns the store's entries, blocks and shards into this validator's object of one segment.
// The result depends only on the log, not on the calls of advance. A failed call can be repeated.
type builder struct {
	service *Service
	// segment describes the history added so far.
	segment *pb.Segment
	layout  layout
	// tree is nil until the first item has determined the epoch.
	tree *compact.Range
	// weight estimates the size of the object without relying on the compressor.
	weight     uint64
	isComplete bool
	readAhead  []decodedEntry

	// rows are joined only once, in finish, because a growing buffer would copy a segment five times.
	rows       [][]byte
	rowBytes   uint64
	header     pb.SegmentHeader
	filters    pb.StripeFilters
	rationales rationaleBuffer

	// The remaining fields hold the open stripes.
	entries       *pb.EntryRange
	entryBytes    uint64
	evidence      [][]byte
	evidenceBytes uint64
	nodes         []*pb.TreeNode
	keys          map[string]bool
	filter        pebble.FilterWriter
	blocks        pb.BlockList
	blockBytes    uint64
}

// newBuilder starts the segment with the given number at start. endTimeMs is the time of the entry before start.
func newBuilder(service *Service, number uint64, start storage.Position, endTimeMs int64) *builder {
	return &builder{service: service, keys: map[string]bool{}, filter: filterPolicy.NewWriter(pebble.TableFilter), segment: &pb.Segment{
		Version: signing.FormatVersion, Number: number, EndTimeMs: endTimeMs,
		FirstIndex: start.Index, EndIndex: start.Index, FirstHeight: start.Height, EndHeight: start.Height,
	}}
}

// advance adds a bounded number of the entries and blocks in limit, in the order of their execution.
// It reports whether it stopped for another reason than limit.
func (b *builder) advance(limit storage.Position) (hasMore bool, err error) {
	for range maxStepItems {
		if b.isComplete || b.rationales.isFull() {
			break
		}
		if err := b.fillReadAhead(limit.Index); err != nil {
			return false, err
		}
		switch {
		case len(b.readAhead) > 0 && b.readAhead[0].GetHeight() < b.segment.EndHeight:
			err = b.addEntry()
		case b.segment.EndHeight < limit.Height:
			err = b.addBlock()
		default:
			return false, nil
		}
		if err != nil {
			return false, err
		}
		log := b.service.config.Log
		b.isComplete = b.isComplete || b.weight >= log.GetArchiveParameters().GetSegmentBytes() ||
			b.segment.EndIndex-b.segment.FirstIndex >= maxSegmentEntries ||
			b.segment.EndHeight-b.segment.FirstHeight >= snapshotsPerSegment*log.Parameters.GetSnapshotIntervalBlocks()
	}
	return true, nil
}

func (b *builder) fillReadAhead(endIndex uint64) (err error) {
	if first := b.segment.EndIndex; len(b.readAhead) == 0 && first < endIndex {
		var encoded [][]byte
		if encoded, err = b.service.config.Store.GetEntries(first, min(readAheadSize, endIndex-first), maxEntryStripeBytes); err == nil {
			b.readAhead, err = decodeEntries(encoded)
		}
	}
	return err
}

func decodeEntries(encoded [][]byte) ([]decodedEntry, error) {
	entries := make([]decodedEntry, len(encoded))
	for offset := range entries {
		entries[offset] = decodedEntry{&pb.Entry{}, encoded[offset]}
		if err := signing.Unmarshal(encoded[offset], entries[offset].Entry); err != nil {
			return nil, fmt.Errorf("decode an entry: %w", err)
		}
	}
	return entries, nil
}

// enterEpoch prepares for an item of epoch. It completes the segment instead if that belongs to another epoch.
func (b *builder) enterEpoch(epoch uint64) error {
	if b.tree != nil {
		b.isComplete = epoch != b.segment.Epoch
		return nil
	}
	shards := genesis.NewShardLayout(len(b.service.config.Log.FindEpoch(epoch).Validators))
	b.segment.Epoch, b.segment.ShardCount, b.segment.DataShardCount = epoch, uint32(shards.Count), uint32(shards.DataCount)
	frontier, err := b.service.config.Store.GetNodes(compact.RangeNodes(0, b.segment.FirstIndex, nil))
	if err == nil {
		b.layout, err = b.service.getLayout(b.segment)
	}
	if err == nil {
		b.tree, err = rangeFactory.NewRange(0, b.segment.FirstIndex, frontier)
	}
	return err
}

// readShard returns the verified shard of an entry's evidence, which is empty if the entry has none.
func (b *builder) readShard(entry *pb.Entry) (data []byte, isValid bool) {
	encoding := entry.GetDecision().GetEncoding()
	if encoding == nil {
		return nil, true
	}
	shard, err := b.service.config.Store.GetShard(signing.Digest(encoding.GetShardRoot()))
	return shard.GetData(), err == nil && b.layout.VerifyShard(encoding, shard, b.layout.shardIndex) == nil
}

func (b *builder) listMissingShards() error {
	missing := &missingShardsError{entries: []*pb.Entry{b.readAhead[0].Entry}}
	for _, entry := range b.readAhead[1:] {
		if _, isValid := b.readShard(entry.Entry); !isValid && entry.GetEpoch() == b.segment.Epoch {
			missing.entries = append(missing.entries, entry.Entry)
		}
	}
	return missing
}

func (b *builder) addEntry() error {
	entry := b.readAhead[0]
	if err := b.enterEpoch(entry.GetEpoch()); err != nil || b.isComplete {
		return err
	}
	shard, isValid := b.readShard(entry.Entry)
	if !isValid {
		return b.listMissingShards()
	}
	if b.entries == nil {
		b.entries = &pb.EntryRange{FirstIndex: b.tree.End(), LeftHashes: slices.Clone(b.tree.Hashes())}
	}
	err := b.tree.Append(rfc6962.DefaultHasher.HashLeaf(entry.encoded), func(id compact.NodeID, hash []byte) {
		b.nodes = append(b.nodes, &pb.TreeNode{Level: uint32(id.Level), Index: id.Index, Hash: hash})
	})
	if err != nil {
		return err
	}
	for _, key := range search.ListEntryKeys(entry.Entry) {
		if !b.keys[string(key)] {
			b.keys[string(key)] = true
			b.filter.AddKey(key)
		}
	}
	b.readAhead, b.entries.Entries, b.evidence = b.readAhead[1:], append(b.entries.Entries, entry.encoded), append(b.evidence, shard)
	b.segment.EndIndex, b.segment.EndTimeMs = b.tree.End(), entry.GetLedgerTimeMs()
	b.entryBytes, b.evidenceBytes = b.entryBytes+uint64(len(entry.encoded)), b.evidenceBytes+uint64(len(shard))
	b.weight += uint64(len(shard)) + b.layout.GetShardSize(uint64(len(entry.encoded)))
	if b.exceedsStripe(b.entryBytes, maxEntryStripeBytes) || b.evidenceBytes >= maxEvidenceRunBytes {
		return b.closeEntryStripe()
	}
	return nil
}

func (b *builder) addBlock() error {
	stored, err := b.service.config.Store.GetBlock(b.segment.EndHeight)
	if err == nil {
		err = b.enterEpoch(stored.GetHeader().GetEpoch())
	}
	if err != nil || b.isComplete {
		return err
	}
	if err := b.rationales.addBlock(&b.service.config, stored); err != nil {
		return err
	}
	block := &pb.Block{Header: stored.GetHeader(), Payload: stored.GetPayload()}
	size := uint64(proto.Size(block))
	b.blocks.Blocks, b.blockBytes = append(b.blocks.Blocks, block), b.blockBytes+size
	b.segment.EndHeight++
	b.weight += b.layout.GetShardSize(size)
	if b.exceedsStripe(b.blockBytes, maxBlockStripeBytes) {
		return b.closeBlockStripe()
	}
	return nil
}

func (b *builder) exceedsStripe(size, maxSize uint64) bool {
	return size >= min(maxSize, b.service.config.Log.GetArchiveParameters().GetSegmentBytes()/4)
}

func (b *builder) closeEntryStripe() (err error) {
	if b.entries == nil {
		return nil
	}
	stripe := &pb.EntryStripe{
		EndIndex: b.segment.EndIndex, EndTimeMs: b.segment.EndTimeMs, EvidenceOffset: b.rowBytes,
		Nodes: selectLargeNodes(b.nodes, uint64(len(b.entries.Entries))),
	}
	b.rows, b.rowBytes = append(b.rows, b.evidence...), b.rowBytes+b.evidenceBytes
	stripe.Entries, err = b.appendUnit(b.entries)
	b.header.EntryStripes, b.filters.Filters = append(b.header.EntryStripes, stripe), append(b.filters.Filters, b.filter.Finish(nil))
	clear(b.keys)
	b.entries, b.entryBytes, b.evidence, b.evidenceBytes, b.nodes = nil, 0, nil, 0, nil
	return err
}

func (b *builder) closeBlockStripe() error {
	if len(b.blocks.Blocks) == 0 {
		return nil
	}
	extent, err := b.appendUnit(&b.blocks)
	b.header.BlockStripes = append(b.header.BlockStripes, &pb.BlockStripe{EndHeight: b.segment.EndHeight, Blocks: extent})
	b.blocks.Blocks, b.blockBytes = nil, 0
	return err
}

func (b *builder) appendUnit(message proto.Message) (*pb.Extent, error) {
	packed, err := packMessage(message)
	if err != nil {
		return nil, err
	}
	encoding, shard := b.layout.EncodeShard(packed, b.layout.shardIndex)
	extent := &pb.Extent{Offset: b.rowBytes, Encoding: encoding}
	row := b.layout.appendUnitRow(make([]byte, 0, b.layout.getUnitRowSize(extent)), shard)
	b.rows, b.rowBytes = append(b.rows, row), b.rowBytes+uint64(len(row))
	return extent, nil
}

// finish completes b.segment as the parent of children and returns the object. It must be called once.
func (b *builder) finish(children []*pb.Segment) ([]byte, error) {
	stripeErr := errors.Join(b.closeEntryStripe(), b.closeBlockStripe())
	segment := b.segment
	segment.SubtreeFirstNumber, segment.SubtreeFirstIndex = segment.Number, segment.FirstIndex
	if len(children) > 0 {
		segment.SubtreeFirstNumber, segment.SubtreeFirstIndex = children[0].GetSubtreeFirstNumber(), children[0].GetSubtreeFirstIndex()
	}
	for _, child := range children {
		segment.Nodes = append(segment.Nodes, child.GetNodes()...)
	}
	for _, stripe := range b.header.EntryStripes {
		segment.Nodes = append(segment.Nodes, stripe.GetNodes()...)
	}
	segment.Nodes = selectLargeNodes(segment.Nodes, segment.EndIndex-segment.SubtreeFirstIndex)

	var filterErr, headerErr error
	b.header.Children = children
	b.header.Filters, filterErr = b.appendUnit(&b.filters)
	segment.Header, headerErr = b.appendUnit(&b.header)
	return b.layout.finishObject(b.rows, b.service.config.Log.ID, segment), errors.Join(stripeErr, filterErr, headerErr)
}
