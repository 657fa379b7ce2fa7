package index

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"sort"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxRunSegments segments are 282 days of peak load, or 1/4 of the retention period.
	maxRunSegments = 1 << 21
	manifestName   = "manifest"
	digestBytes    = 16
)

type tableDigest [digestBytes]byte

func hashTable(object []byte) tableDigest {
	digest := sha256.Sum256(object)
	return tableDigest(digest[:])
}

// table is a pb.IndexTable in a third of the memory.
type table struct {
	lastKey            string
	digest, tailDigest tableDigest
	size, tailOffset   uint32
}

// getPageDigests takes the table's verified tail.
func (t table) getPageDigests(tail []byte) []byte {
	return tail[uint64(len(tail))-countPages(uint64(t.tailOffset))*digestBytes:]
}

// run is a decoded manifest. It is immutable.
type run struct {
	directoryKey      string
	segments, entries format.NumberRange
	headerRoot        []byte
	tables            []table
}

func formatRunKey(rootKey string, segments format.NumberRange) string {
	return fmt.Sprintf("%s/%012d-%012d", rootKey, segments.First, segments.End)
}

// parseRunKey returns an empty range unless directoryKey is a result of formatRunKey.
func parseRunKey(directoryKey string) (segments format.NumberRange) {
	_, err := fmt.Sscanf(path.Base(directoryKey), "%d-%d", &segments.First, &segments.End)
	if err != nil || formatRunKey(path.Dir(directoryKey), segments) != directoryKey {
		return format.NumberRange{}
	}
	return segments
}

func formatManifestKey(directoryKey string) string { return directoryKey + "/" + manifestName }

func (r *run) formatTableKey(position int) string {
	return fmt.Sprintf("%s/%x.sst", r.directoryKey, r.tables[position].digest)
}

// findTable returns the position of the first table that has a key from key on, or len(r.tables).
func (r *run) findTable(key string) int {
	return sort.Search(len(r.tables), func(position int) bool { return r.tables[position].lastKey >= key })
}

// encodeManifest returns an IndexManifest, which is equal at all honest validators.
func (r *run) encodeManifest() []byte {
	manifest := &pb.IndexManifest{Version: formatVersion, Segments: r.segments.Encode(), Entries: r.entries.Encode(), HeaderRoot: r.headerRoot}
	for _, t := range r.tables {
		manifest.Tables = append(manifest.Tables, &pb.IndexTable{
			LastKey: []byte(t.lastKey), Digest: t.digest[:], Size: t.size, TailOffset: t.tailOffset, TailDigest: t.tailDigest[:],
		})
	}
	return signing.Marshal(manifest)
}

// decodeManifest returns nil unless object is a manifest of this version for the segments in directoryKey. The caller authenticates it.
func decodeManifest(directoryKey string, object []byte) *run {
	manifest, segments := &pb.IndexManifest{}, parseRunKey(directoryKey)
	if signing.Unmarshal(object, manifest) != nil ||
		manifest.GetVersion() != formatVersion || format.DecodeRange(manifest.GetSegments()) != segments {
		return nil
	}
	decoded := &run{directoryKey, segments, format.DecodeRange(manifest.GetEntries()), slices.Clone(manifest.GetHeaderRoot()), make([]table, len(manifest.GetTables()))}
	for position, t := range manifest.GetTables() {
		decoded.tables[position] = table{lastKey: string(t.GetLastKey()), size: t.GetSize(), tailOffset: t.GetTailOffset()}
		copy(decoded.tables[position].tailDigest[:], t.GetTailDigest())
		copy(decoded.tables[position].digest[:], t.GetDigest())
	}
	return decoded
}

func countNumbers(numbers format.NumberRange) uint64 {
	return max(numbers.End, numbers.First) - numbers.First
}

// listTargets returns, in ascending order, the runs that the retained segments have once all merges are done:
// those of maxRunSegments, and then one for each bit that is set in the number of the remaining sealed segments.
// A target lies within one target of every longer log, so no run is ever split.
func listTargets(retained format.NumberRange) (targets []format.NumberRange) {
	for end := retained.End; end > retained.First; {
		first := end - min(uint64(1)<<bits.TrailingZeros64(end), maxRunSegments)
		targets, end = append(targets, format.NumberRange{First: max(first, retained.First), End: end}), first
	}
	slices.Reverse(targets)
	return targets
}

// getAlignedRange returns the size numbers around number that begin at a multiple of size.
func getAlignedRange(number, size uint64) format.NumberRange {
	first := number - number%size
	return format.NumberRange{First: first, End: first + size}
}
