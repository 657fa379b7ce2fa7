package repair

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Unless it is a single step, a part has at most maxPartBytes of one object, maxSpanBytes of t+1 objects, and
// maxPartListingBytes of listings. Each proof belongs to a root of 32 bytes in those, so a helper's response has a few
// megabytes. A helper serves only the parts that it computes too, so these limits are part of the protocol.
const (
	maxPartBytes        = 1 << 20
	maxSpanBytes        = 16 << 20
	maxPartListingBytes = 1 << 20
)

// restoreStep restores byteRange of an object. copyRows runs in a job, and can be repeated.
//
// A listing is a unit that has the roots of bundles: a stripe of entries or of descriptions of rationale bundles.
type restoreStep struct {
	byteRange    format.NumberRange
	listingBytes uint64
	copyRows     func(*partRows) error
}

// objectPart is the work that one helper gets at a time. The parts of a segment cover its rows without a gap.
type objectPart struct {
	byteRange    format.NumberRange
	listingBytes uint64
	steps        []restoreStep
}

func (p objectPart) getSize() uint64 { return p.byteRange.End - p.byteRange.First }

// loadParts returns them in ascending order of offset.
func loadParts(reader *read.Reader, segment *pb.Segment, layout format.Layout) (parts []objectPart, err error) {
	header, err := reader.LoadHeader(segment)
	if err != nil {
		return nil, err
	}
	maxSize := min(maxPartBytes, maxSpanBytes/uint64(layout.GetDataShardCount()))
	for _, step := range listSteps(segment, layout, header) {
		if last := len(parts) - 1; last < 0 || step.byteRange.End-parts[last].byteRange.First > maxSize ||
			parts[last].listingBytes+step.listingBytes > maxPartListingBytes {
			parts = append(parts, objectPart{byteRange: step.byteRange})
		}
		part := &parts[len(parts)-1]
		part.byteRange.End, part.steps = step.byteRange.End, append(part.steps, step)
		part.listingBytes += step.listingBytes
	}
	return parts, nil
}

func listSteps(segment *pb.Segment, layout format.Layout, header *pb.SegmentHeader) (steps []restoreStep) {
	addStep := func(first, end uint64, listing *pb.Extent, copyRows func(*partRows) error) {
		byteRange := format.NumberRange{First: first, End: end}
		steps = append(steps, restoreStep{byteRange, listing.GetEncoding().GetPackedSize(), copyRows})
	}
	units := []*pb.Extent{segment.GetHeader(), header.GetFilters()}
	for _, stripe := range header.GetBlockStripes() {
		units = append(units, stripe.GetBlocks())
	}
	for _, unit := range units {
		addStep(unit.GetOffset(), layout.LocateUnitRow(unit).End, nil, func(p *partRows) error {
			_, err := p.copyRun(format.MakeUnitRun(segment, unit), false)
			return err
		})
	}
	for _, stripe := range header.GetEntryStripes() {
		listing := stripe.GetEntries()
		addStep(stripe.GetEvidenceOffset(), layout.LocateUnitRow(listing).End, listing, func(p *partRows) error {
			return p.copyEntryStripe(stripe)
		})
	}
	for _, stripe := range header.GetRationaleStripes() {
		listing := stripe.GetBundles()
		addStep(stripe.GetShardsOffset(), layout.LocateUnitRow(listing).End, listing, func(p *partRows) error {
			return p.copyRationaleStripe(stripe)
		})
	}
	// A step has about MaxEvidenceRunBytes of the header's own bundles.
	rows := layout.ListRationaleRuns(segment, header.GetRationaleOffset(), header.GetRationaleBundles())
	for len(rows) > 0 {
		count := 1
		for count < len(rows) && rows[count].Offset-rows[0].Offset < format.MaxEvidenceRunBytes {
			count++
		}
		selected, last := rows[:count], rows[count-1]
		addStep(rows[0].Offset, last.Offset+layout.GetRunSize(last), nil, func(p *partRows) error {
			return p.copyRationaleRows(selected)
		})
		rows = rows[count:]
	}
	slices.SortFunc(steps, func(a, b restoreStep) int { return cmp.Compare(a.byteRange.First, b.byteRange.First) })
	return steps
}

// partRows collects the rows of one part. One job at a time uses it.
type partRows struct {
	env       *environment.Environment
	segment   *pb.Segment
	layout    format.Layout
	byteRange format.NumberRange
	// loadRun returns the verified row of a run, and for a listing also its content.
	loadRun func(run format.Run, isListing bool) (*format.DecodedRun, error)
	// data is allocated with the first row, so that the loop does not spend the time.
	data         []byte
	evidenceRows format.EvidenceRows
}

func newPartRows(env *environment.Environment, segment *pb.Segment, layout format.Layout, part objectPart) *partRows {
	return &partRows{
		env: env, segment: segment, layout: layout, byteRange: part.byteRange, evidenceRows: format.EvidenceRows{},
	}
}

func (p *partRows) copyRun(source format.Run, isListing bool) (*format.DecodedRun, error) {
	decoded, err := p.loadRun(source, isListing)
	if err == nil && decoded.Row != nil {
		if p.data == nil {
			p.data = make([]byte, p.byteRange.End-p.byteRange.First)
		}
		copy(p.data[source.Offset-p.byteRange.First:], decoded.Row)
	}
	return decoded, err
}

// copyEntryStripe leaves zeros for redacted evidence.
func (p *partRows) copyEntryStripe(stripe *pb.EntryStripe) error {
	decoded, err := p.copyRun(format.MakeUnitRun(p.segment, stripe.GetEntries()), true)
	if err != nil {
		return err
	}
	var stored pb.EntryRange
	if err := format.UnpackMessage(decoded.Contents[0], &stored); err != nil {
		return err
	}
	content := &format.EntryStripe{FirstIndex: stored.GetFirstIndex(), Entries: stored.GetEntries()}
	p.evidenceRows.AddStripe(p.layout, content.Entries, stripe.GetEvidenceOffset())
	first := content.FirstIndex
	for end := first; end <= stripe.GetEndIndex(); end++ {
		if end < stripe.GetEndIndex() && !p.env.IsRedacted(content.Entries[end-content.FirstIndex]) {
			continue
		}
		if evidence := p.layout.MakeEvidenceRun(p.segment, stripe, content, first, end); len(evidence.Encodings) > 0 {
			_, runErr := p.copyRun(evidence, false)
			err = cmp.Or(err, runErr)
		}
		first = end + 1
	}
	return err
}

func (p *partRows) copyRationaleStripe(stripe *pb.RationaleStripe) error {
	decoded, err := p.copyRun(format.MakeUnitRun(p.segment, stripe.GetBundles()), true)
	if err != nil {
		return err
	}
	var list pb.RationaleBundleList
	if err := format.UnpackMessage(decoded.Contents[0], &list); err != nil {
		return err
	}
	return p.copyRationaleRows(p.layout.ListRationaleRuns(p.segment, stripe.GetShardsOffset(), list.GetBundles()))
}

// copyRationaleRows loads consecutive rows as one run.
func (p *partRows) copyRationaleRows(rows []format.Run) error {
	joined := format.Run{Segment: p.segment, Offset: rows[0].Offset}
	for _, row := range rows {
		joined.Encodings = append(joined.Encodings, row.Encodings...)
		joined.Bundles = append(joined.Bundles, row.Bundles...)
		p.evidenceRows[row.Offset] = format.EvidenceRow{
			ShardRoot: string(row.Encodings[0].GetShardRoot()), Size: p.layout.GetRunSize(row),
		}
	}
	_, err := p.copyRun(joined, false)
	return err
}
