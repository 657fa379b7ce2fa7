package archive

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxLocatorFetches leaves most of the fetcher to other reads.
const maxLocatorFetches = 8

// locator finds the rows of redacted bundles in the objects. Only erasure-coded units say where a row is, so the server
// withholds a range that is sure to contain it. That range never contains the unit that narrows it further.
type locator struct {
	env     *environment
	readers *readerFactory
	isBusy  bool
	// failedFetchCount rotates the units that a round fetches, so that unavailable ones do not starve the others.
	failedFetchCount int
}

// narrowByCatalog makes the step that needs no read, so that a new redaction never withholds the whole archive.
// It returns the bundles whose next step needs a unit.
func (l *locator) narrowByCatalog() (unlocated []*pb.WithheldBundle) {
	catalog := l.env.getCatalog()
	firstNumber, firstIndex := catalog.getFirstRetained()
	var updated []*pb.WithheldBundle
	for _, known := range l.env.Store.GetRedactions().ListBundles() {
		if known.GetHeaderRoot() != nil || compareAddresses(known.GetFirst(), known.GetEnd()) >= 0 {
			continue
		}
		withheld, index := proto.CloneOf(known), known.GetBundle().GetEntryIndex()
		switch position := slices.IndexFunc(catalog, func(segment *pb.Segment) bool { return index < segment.GetEndIndex() }); {
		case index < firstIndex:
			narrowRange(withheld, makeAddress(0, 0), makeAddress(firstNumber, 0))
		case position < 0:
			narrowRange(withheld, makeAddress(catalog.getSealedCount(), 0), makeAddress(math.MaxUint64, 0))
		default:
			narrowToRecord(withheld, catalog[position])
			unlocated = append(unlocated, withheld)
		}
		if !proto.Equal(withheld, known) {
			updated = append(updated, withheld)
		}
	}
	if len(updated) > 0 {
		l.env.Store.UpdateWithheldBundles(updated)
	}
	return unlocated
}

// locateRows starts a pass over the sealed bundles whose row is unknown. A pass fails while too few peers have made the
// previous step, and the next call repeats it.
func (l *locator) locateRows() {
	unlocated := l.narrowByCatalog()
	if l.isBusy || len(unlocated) == 0 {
		return
	}
	l.isBusy = true
	reader := l.readers.newReader()
	reader.fetched = map[runKey]*decodedRun{}
	l.runRound(reader, unlocated)
}

// runRound narrows all bundles and then fetches some of the units that they lack. No bundle may be skipped, because
// its wider range can contain the unit that another needs. The pass ends with a round that fetches nothing.
func (l *locator) runRound(reader *Reader, unlocated []*pb.WithheldBundle) {
	l.env.Scheduler.RunJob(runloop.PoolDisk, func() { l.narrowByUnits(reader, unlocated) }, func() {
		untried := slices.DeleteFunc(reader.missing, func(unit run) bool { _, isTried := reader.fetched[unit.getKey()]; return isTried })
		if len(untried) == 0 {
			l.isBusy = false
			return
		}
		untried = untried[l.failedFetchCount%len(untried):]
		reader.missing = untried[:min(len(untried), maxLocatorFetches)]
		reader.fetchMissing(func(error) {
			if slices.ContainsFunc(reader.missing, func(unit run) bool { return reader.fetched[unit.getKey()] != nil }) {
				l.runRound(reader, unlocated)
			} else {
				l.isBusy, l.failedFetchCount = false, l.failedFetchCount+len(reader.missing)
			}
		})
	})
}

// narrowByUnits runs in a job, and replaces each element of unlocated that it narrows.
func (l *locator) narrowByUnits(reader *Reader, unlocated []*pb.WithheldBundle) {
	reader.missing = nil
	var updated []*pb.WithheldBundle
	for position, known := range unlocated {
		if known.GetHeaderRoot() != nil {
			continue
		}
		withheld := proto.CloneOf(known)
		_ = reader.locateRow(withheld) // After an error the bundle stays unlocated, and reader.missing has its next unit.
		if !proto.Equal(withheld, known) {
			unlocated[position], updated = withheld, append(updated, withheld)
		}
	}
	if len(updated) > 0 {
		l.env.Store.UpdateWithheldBundles(updated)
	}
}

// locateRow narrows the range of withheld as far as the fetched units allow.
func (r *Reader) locateRow(withheld *pb.WithheldBundle) error {
	index := withheld.GetBundle().GetEntryIndex()
	_, err := r.walkCatalog(func(segment *pb.Segment) bool { return index < segment.GetEndIndex() }, func(segment *pb.Segment) bool {
		narrowToRecord(withheld, segment)
		return segment.GetFirstIndex() <= index
	})
	if err != nil {
		return err
	}
	segment, err := r.findSegmentByIndex(index)
	if err != nil {
		return err
	}
	narrowToRecord(withheld, segment)
	_, stripe, err := r.locateEntryStripe(index)
	if err != nil {
		return err
	}
	number := segment.GetNumber()
	narrowRange(withheld, makeAddress(number, stripe.GetEvidenceOffset()), makeAddress(number, stripe.GetEntries().GetOffset()))
	layout, evidence, err := r.findEvidenceRun(index)
	if err == nil {
		narrowRange(withheld, makeAddress(number, evidence.offset), makeAddress(number, evidence.offset+layout.getRunSize(evidence)))
		withheld.HeaderRoot = getHeaderRoot(segment)
	}
	return err
}

// narrowToRecord takes the catalog record whose subtree has the bundle's entry.
func narrowToRecord(withheld *pb.WithheldBundle, segment *pb.Segment) {
	if number := segment.GetNumber(); withheld.GetBundle().GetEntryIndex() < segment.GetFirstIndex() {
		narrowRange(withheld, makeAddress(segment.GetSubtreeFirstNumber(), 0), makeAddress(number, 0))
	} else {
		narrowRange(withheld, makeAddress(number, 0), makeAddress(number, segment.GetHeader().GetOffset()))
	}
}

func narrowRange(withheld *pb.WithheldBundle, first, end *pb.ArchiveAddress) {
	if compareAddresses(first, withheld.GetFirst()) > 0 {
		withheld.First = first
	}
	if compareAddresses(end, withheld.GetEnd()) < 0 {
		withheld.End = end
	}
}

func makeAddress(segmentNumber, offset uint64) *pb.ArchiveAddress {
	return &pb.ArchiveAddress{SegmentNumber: segmentNumber, Offset: offset}
}

func compareAddresses(a, b *pb.ArchiveAddress) int {
	return cmp.Or(cmp.Compare(a.GetSegmentNumber(), b.GetSegmentNumber()), cmp.Compare(a.GetOffset(), b.GetOffset()))
}

// isWithheld reports whether the requested bytes may belong to a redacted bundle. Another build of a segment has other offsets.
func (e *environment) isWithheld(request *pb.SegmentReadRequest) bool {
	first, end := makeAddress(request.GetNumber(), request.GetOffset()), makeAddress(request.GetNumber(), request.GetOffset()+request.GetLength())
	return slices.ContainsFunc(e.Store.GetRedactions().ListBundles(), func(withheld *pb.WithheldBundle) bool {
		if root := withheld.GetHeaderRoot(); root != nil && withheld.GetFirst().GetSegmentNumber() == request.GetNumber() && !bytes.Equal(root, request.GetHeaderRoot()) {
			return true
		}
		return compareAddresses(first, withheld.GetEnd()) < 0 && compareAddresses(withheld.GetFirst(), end) < 0
	})
}

// isRedacted reports whether the encoded entry has redacted evidence. A new object has zeros for its row.
func (e *environment) isRedacted(entry []byte) bool {
	redactions := e.Store.GetRedactions()
	return len(redactions.ListBundles()) > 0 && redactions.FindBundle(findManifestDigest(entry)) != nil
}

// evidenceRows holds the rows of the bundles in a new object, by offset.
type evidenceRows map[uint64]evidenceRow

type evidenceRow struct {
	// manifestDigest is empty for a bundle of rationales.
	manifestDigest, shardRoot string
	size                      uint64
}

func (e evidenceRows) addStripe(l layout, entries [][]byte, offset uint64) {
	for _, entry := range entries {
		if encoding := findEncoding(entry); encoding != nil {
			e[offset] = evidenceRow{string(findManifestDigest(entry)), string(encoding.GetShardRoot()), l.GetShardSize(encoding.GetPackedSize())}
			offset += e[offset].size
		}
	}
}

// putObject overwrites with zeros the bundles that were redacted during the build of object, and uploads it.
func (e *environment) putObject(segment *pb.Segment, object []byte, rows, lostRows evidenceRows) error {
	if len(lostRows) > 0 {
		if err := e.copyStoredRows(segment, object, lostRows); err != nil {
			return err
		}
		writeChecksum(object)
	}
	if redactions := e.Store.GetRedactions(); len(redactions.ListBundles()) > 0 {
		for offset, row := range rows {
			if redactions.FindBundle([]byte(row.manifestDigest)) != nil {
				clear(object[offset:][:row.size])
			}
		}
		writeChecksum(object)
	}
	return e.putRetained(segment.GetNumber(), e.formatOwnKey(segment), object)
}
