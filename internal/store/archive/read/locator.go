package read

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxLocatorFetches leaves most of the fetcher to other reads.
const maxLocatorFetches = 8

// Locator finds the rows of redacted bundles in the objects. Only erasure-coded units say where a row is, so the server
// withholds a range that is sure to contain it. That range never contains the unit that narrows it further.
type Locator struct {
	env     *environment.Environment
	readers *Factory
	isBusy  bool
	// failedFetchCount rotates the units that a round fetches, so that unavailable ones do not starve the others.
	failedFetchCount int
}

func NewLocator(readers *Factory) *Locator { return &Locator{env: readers.Env, readers: readers} }

// narrowByCatalog makes the step that needs no read, so that a new redaction never withholds the whole archive.
// It returns the bundles whose next step needs a unit.
func (l *Locator) narrowByCatalog() (unlocated []*pb.WithheldBundle) {
	catalog := l.env.GetCatalog()
	firstNumber, firstIndex := catalog.GetFirstRetained()
	var updated []*pb.WithheldBundle
	for _, known := range l.env.Store.GetRedactions().ListBundles() {
		if known.GetHeaderRoot() != nil || format.CompareAddresses(known.GetFirst(), known.GetEnd()) >= 0 {
			continue
		}
		withheld, index := proto.CloneOf(known), known.GetBundle().GetEntryIndex()
		switch position := slices.IndexFunc(catalog, func(segment *pb.Segment) bool { return index < segment.GetEndIndex() }); {
		case index < firstIndex:
			narrowRange(withheld, format.MakeAddress(0, 0), format.MakeAddress(firstNumber, 0))
		case position < 0:
			narrowRange(withheld, format.MakeAddress(catalog.GetSealedCount(), 0), format.MakeAddress(math.MaxUint64, 0))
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

// LocateRows starts a pass over the sealed bundles whose row is unknown. A pass fails while too few peers have made the
// previous step, and the next call repeats it.
func (l *Locator) LocateRows() {
	unlocated := l.narrowByCatalog()
	if l.isBusy || len(unlocated) == 0 {
		return
	}
	l.isBusy = true
	reader := l.readers.NewReader()
	reader.fetched = map[format.RunKey]*format.DecodedRun{}
	l.runRound(reader, unlocated)
}

// runRound narrows all bundles and then fetches some of the units that they lack. No bundle may be skipped, because
// its wider range can contain the unit that another needs. The pass ends with a round that fetches nothing.
func (l *Locator) runRound(reader *Reader, unlocated []*pb.WithheldBundle) {
	l.env.Scheduler.RunJob(runloop.PoolDisk, func() { l.narrowByUnits(reader, unlocated) }, func() {
		untried := slices.DeleteFunc(reader.missing, func(unit format.Run) bool { _, isTried := reader.fetched[unit.GetKey()]; return isTried })
		if len(untried) == 0 {
			l.isBusy = false
			return
		}
		untried = untried[l.failedFetchCount%len(untried):]
		reader.missing = untried[:min(len(untried), maxLocatorFetches)]
		reader.fetchMissing(func(error) {
			if slices.ContainsFunc(reader.missing, func(unit format.Run) bool { return reader.fetched[unit.GetKey()] != nil }) {
				l.runRound(reader, unlocated)
			} else {
				l.isBusy, l.failedFetchCount = false, l.failedFetchCount+len(reader.missing)
			}
		})
	})
}

// narrowByUnits runs in a job, and replaces each element of unlocated that it narrows.
func (l *Locator) narrowByUnits(reader *Reader, unlocated []*pb.WithheldBundle) {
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
	segment, err := r.FindSegmentByIndex(index)
	if err != nil {
		return err
	}
	narrowToRecord(withheld, segment)
	_, stripe, err := r.locateEntryStripe(index)
	if err != nil {
		return err
	}
	number := segment.GetNumber()
	narrowRange(withheld, format.MakeAddress(number, stripe.GetEvidenceOffset()), format.MakeAddress(number, stripe.GetEntries().GetOffset()))
	layout, evidence, err := r.FindEvidenceRun(index)
	if err == nil {
		narrowRange(withheld, format.MakeAddress(number, evidence.Offset), format.MakeAddress(number, evidence.Offset+layout.GetRunSize(evidence)))
		withheld.HeaderRoot = format.GetHeaderRoot(segment)
	}
	return err
}

// narrowToRecord takes the catalog record whose subtree has the bundle's entry.
func narrowToRecord(withheld *pb.WithheldBundle, segment *pb.Segment) {
	if number := segment.GetNumber(); withheld.GetBundle().GetEntryIndex() < segment.GetFirstIndex() {
		narrowRange(withheld, format.MakeAddress(segment.GetSubtreeFirstNumber(), 0), format.MakeAddress(number, 0))
	} else {
		narrowRange(withheld, format.MakeAddress(number, 0), format.MakeAddress(number, segment.GetHeader().GetOffset()))
	}
}

func narrowRange(withheld *pb.WithheldBundle, first, end *pb.ArchiveAddress) {
	if format.CompareAddresses(first, withheld.GetFirst()) > 0 {
		withheld.First = first
	}
	if format.CompareAddresses(end, withheld.GetEnd()) < 0 {
		withheld.End = end
	}
}
