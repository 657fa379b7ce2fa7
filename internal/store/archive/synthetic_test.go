package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/bits"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	syntheticDuration = 1096 * 24 * time.Hour
	// cachedSegmentCount covers the segments that all operations of a validator have open, and their siblings.
	cachedSegmentCount = 512
)

// syntheticHistory is three years of sealed segments in the stored format, as a function of a seed. A segment has one
// entry with evidence, one block and one bundle of rationales, and its hashes of the log's tree are arbitrary.
//
// It keeps only the records of segments with children, which are 1 in format.CatalogFanout, because a header commits to
// the records of its children. It generates all else on demand.
type syntheticHistory struct {
	seed, segmentCount uint64
	// log is in the last epoch. All epochs have equally many segments.
	log     *genesis.Log
	coder   *erasure.Coder
	catalog format.Catalog
	parents map[uint64]*pb.Segment
	cache   *lru.Cache[uint64, *syntheticSegment]
}

type syntheticSegment struct {
	record *pb.Segment
	// rows is indexed by shard.
	rows [][]byte
}

func newSyntheticHistory(log *genesis.Log, seed, segmentCount uint64) *syntheticHistory {
	shards := genesis.NewShardLayout(log.Committee.GetSize())
	h := &syntheticHistory{
		seed: seed, segmentCount: segmentCount, log: log, parents: map[uint64]*pb.Segment{},
		coder: require.Value(erasure.NewCoder(shards.Count, shards.DataCount)),
		cache: require.Value(lru.New[uint64, *syntheticSegment](cachedSegmentCount)),
	}
	for number := range segmentCount {
		children := h.catalog.ListChildren((syntheticDuration / genesis.RetentionPerMargin).Milliseconds())
		record := h.buildSegment(number, children).record
		if len(children) > 0 {
			h.parents[number] = record
		}
		h.catalog = append(h.catalog[:len(h.catalog)-len(children)], record)
	}
	return h
}

func (h *syntheticHistory) generateBytes(purpose string, number uint64, size int) []byte {
	seed := signing.Hash(purpose, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.seed), number))
	data := make([]byte, size)
	require.Value(rand.NewChaCha8(seed).Read(data))
	return data
}

func (h *syntheticHistory) generateEvidence(index uint64) []byte {
	return h.generateBytes("evidence", index, 200+int(index%100))
}

func (h *syntheticHistory) getRecord(number uint64) *pb.Segment {
	if record := h.parents[number]; record != nil {
		return record
	}
	return h.getSegment(number).record
}

func (h *syntheticHistory) getSegment(number uint64) *syntheticSegment {
	segment, isCached := h.cache.Get(number)
	if !isCached {
		var children []*pb.Segment
		for parent, end := h.parents[number], number; parent != nil && end > parent.GetSubtreeFirstNumber(); {
			children = slices.Insert(children, 0, h.getRecord(end-1))
			end = children[0].GetSubtreeFirstNumber()
		}
		segment = h.buildSegment(number, children)
		h.cache.Add(number, segment)
	}
	return segment
}

func (h *syntheticHistory) buildSegment(number uint64, children []*pb.Segment) *syntheticSegment {
	rows, height := make([][]byte, h.coder.GetShardCount()), number+1
	appendBundle := func(content []byte) *pb.Encoding {
		encoding, shards := h.coder.Encode(content)
		for index, shard := range shards {
			rows[index] = append(rows[index], shard.GetData()...)
		}
		return encoding
	}
	appendUnit := func(message proto.Message) *pb.Extent {
		encoding, shards := h.coder.Encode(new(format.Packer).PackMessage(message))
		extent := &pb.Extent{Offset: uint64(len(rows[0])), Encoding: encoding}
		for index, shard := range shards {
			rows[index] = format.Layout{Coder: h.coder}.AppendUnitRow(rows[index], shard)
		}
		return extent
	}
	timeMs := int64(height * uint64(syntheticDuration.Milliseconds()) / h.segmentCount)
	record := &pb.Segment{
		Version: signing.FormatVersion, Number: number,
		Epoch:      genesis.Epoch + number*(h.log.GetEpoch()-genesis.Epoch+1)/h.segmentCount,
		ShardCount: uint32(h.coder.GetShardCount()), DataShardCount: uint32(h.coder.GetDataShardCount()),
		FirstIndex: number, EndIndex: number + 1, FirstHeight: height, EndHeight: height + 1, EndTimeMs: timeMs,
		SubtreeFirstNumber: number, SealedAtMs: timeMs, SealedAtSteadyClockMs: timeMs, RationaleBundleCount: 1,
	}
	if len(children) > 0 {
		record.SubtreeFirstNumber = children[0].GetSubtreeFirstNumber()
	}
	entry := &pb.Entry{
		Index: number, Epoch: record.GetEpoch(), Height: height, LedgerTimeMs: timeMs,
		Decision: &pb.Decision{Encoding: appendBundle(h.generateEvidence(number))},
	}
	leftHashes := slices.Repeat([][]byte{make([]byte, len(signing.Digest{}))}, bits.OnesCount64(number))
	entries := &pb.EntryRange{FirstIndex: number, Entries: [][]byte{signing.Marshal(entry)}, LeftHashes: leftHashes}
	blocks := &pb.BlockList{Blocks: []*pb.Block{{Header: &pb.BlockHeader{Height: height}}}}
	header := &pb.SegmentHeader{
		Children:     children,
		EntryStripes: []*pb.EntryStripe{{EndIndex: number + 1, EndTimeMs: timeMs, Entries: appendUnit(entries)}},
		BlockStripes: []*pb.BlockStripe{{EndHeight: height + 1, Blocks: appendUnit(blocks)}},
	}
	rationales := &pb.RationaleStripe{EndPosition: 1, ShardsOffset: uint64(len(rows[0]))}
	bundle := &pb.RationaleBundle{Height: height, Encoding: appendBundle(h.generateBytes("rationales", number, 100))}
	rationales.Bundles = appendUnit(&pb.RationaleBundleList{Bundles: []*pb.RationaleBundle{bundle}})
	header.RationaleStripes, header.Filters = []*pb.RationaleStripe{rationales}, appendUnit(&pb.StripeFilters{})
	record.SubtreeFirstIndex, record.Header = record.GetSubtreeFirstNumber(), appendUnit(header)
	return &syntheticSegment{record, rows}
}

// requestCounts counts the requests for the objects of segments, and for the listings of their directories.
type requestCounts struct{ reads, wholeReads, readBytes, uploads, listings, deletions int }

// syntheticBucket is one validator's object store of a syntheticHistory, with an overlay for writes and faults.
// An upload of a generated object only ends its absence, so the overlay does not grow with a rebuild.
type syntheticBucket struct {
	history    *syntheticHistory
	shardIndex int
	// absent holds the segments whose generated object is deleted. overlay holds all objects that are not generated.
	absent  format.NumberSet
	overlay map[string][]byte
	counts  requestCounts
	// onGet, unless nil, receives the segment of each read of a whole object.
	onGet func(number uint64)
}

func (b *syntheticBucket) formatKey(number uint64) string {
	return format.FormatObjectKey(b.history.log.ID, number, format.GetHeaderRoot(b.history.getRecord(number)),
		b.shardIndex)
}

// findGenerated returns the number of the segment whose generated object has key.
func (b *syntheticBucket) findGenerated(key string) (number uint64, isFound bool) {
	number, _, isFound = format.ParseObjectKey(key)
	return number, isFound && number < b.history.segmentCount && key == b.formatKey(number)
}

func (b *syntheticBucket) generateObject(number uint64) []byte {
	segment, layout := b.history.getSegment(number), format.Layout{Coder: b.history.coder, ShardIndex: b.shardIndex}
	return layout.FinishObject([][]byte{segment.rows[b.shardIndex]}, b.history.log.ID, segment.record)
}

func (b *syntheticBucket) loadObject(key string) ([]byte, error) {
	if object, isStored := b.overlay[key]; isStored {
		return slices.Clone(object), nil
	}
	if number, isFound := b.findGenerated(key); isFound && !b.absent.Contains(number) {
		return b.generateObject(number), nil
	}
	return nil, fmt.Errorf("object %s: %w", key, fs.ErrNotExist)
}

func (b *syntheticBucket) countRead(key string, size, objectSize int) {
	if _, _, isObject := format.ParseObjectKey(key); isObject {
		if b.counts.reads, b.counts.readBytes = b.counts.reads+1, b.counts.readBytes+size; size > 0 &&
			size == objectSize {
			b.counts.wholeReads++
		}
	}
}

func (b *syntheticBucket) Get(key string) ([]byte, error) {
	object, err := b.loadObject(key)
	b.countRead(key, len(object), len(object))
	if number, _, isObject := format.ParseObjectKey(key); isObject && b.onGet != nil {
		b.onGet(number)
	}
	return object, err
}

func (b *syntheticBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	object, err := b.loadObject(key)
	if err == nil && offset+length > uint64(len(object)) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		b.countRead(key, 0, 0)
		return nil, err
	}
	b.countRead(key, int(length), len(object))
	return object[offset : offset+length], nil
}

func (b *syntheticBucket) Put(key string, object []byte) error {
	b.overlay[key] = slices.Clone(object)
	if number, isFound := b.findGenerated(key); isFound {
		if b.counts.uploads++; slices.Equal(object, b.generateObject(number)) {
			delete(b.overlay, key)
			b.absent = b.absent.RemoveNumber(number)
		}
	}
	return nil
}

func (b *syntheticBucket) Delete(key string) error {
	delete(b.overlay, key)
	if number, isFound := b.findGenerated(key); isFound {
		b.absent, b.counts.deletions = b.absent.AddNumbers(number), b.counts.deletions+1
	}
	return nil
}

func (b *syntheticBucket) List(directoryKey string) ([]string, error) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(b.overlay)), func(key string) bool {
		return path.Dir(key) != directoryKey
	})
	name := strings.TrimPrefix(directoryKey, format.FormatLogKey(b.history.log.ID)+"/")
	if directory, err := strconv.ParseUint(name, 10, 64); err == nil {
		b.counts.listings++
		first := directory * format.SegmentsPerDirectory
		for number := first; number < min(first+format.SegmentsPerDirectory, b.history.segmentCount); number++ {
			if !b.absent.Contains(number) {
				keys = append(keys, b.formatKey(number))
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// ListVersions gives all generated objects the same version.
func (b *syntheticBucket) ListVersions(directoryKey string) (map[string]string, error) {
	keys, err := b.List(directoryKey)
	versions := map[string]string{}
	for _, key := range keys {
		versions[key] = fmt.Sprintf("%x", sha256.Sum256(b.overlay[key]))
	}
	return versions, err
}

// forgeObject alters the first byte of a segment's evidence, and keeps the checksum valid.
func (b *syntheticBucket) forgeObject(number uint64) {
	object := b.generateObject(number)
	object[0] ^= 1
	format.WriteChecksum(object)
	b.overlay[b.formatKey(number)] = object
}

// isIntact reports whether the store has exactly the generated objects of the segments from firstNumber on.
func (b *syntheticBucket) isIntact(firstNumber uint64) bool {
	for key := range b.overlay {
		if _, _, isObject := format.ParseObjectKey(key); isObject {
			return false
		}
	}
	return slices.Equal(b.absent, format.NumberSet{}.AddRanges(format.NumberRange{End: firstNumber}))
}
