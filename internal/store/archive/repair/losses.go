package repair

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// LossDetector decides that a bundle can never be restored, so that the rest of its segment can be archived.
//
// A failed read proves nothing. So many validators must deny having a shard that the others are too few, which takes
// more than t faults. A validator that has its shard still archives it, so the decision deletes nothing.
// A denial can be temporary, as with an unmounted directory, so the reconciler repeats the rebuild of such a segment.
type LossDetector struct {
	env     *environment.Environment
	fetcher *read.Fetcher
	// lostEntries contains the entries whose loss this validator has confirmed.
	lostEntries format.NumberSet
	// zeroFilledSegments holds the segments of those entries.
	zeroFilledSegments format.NumberSet
	// lostBundles holds the shard roots of the losses that this run has confirmed, and confirmationCount counts those.
	lostBundles       map[string]bool
	confirmationCount uint64
	// isLoadStarted is set unless loadMarkers is due, and isLoaded once it has succeeded.
	isLoadStarted, isLoaded bool
}

// ConfirmLoss takes the row of one bundle. It calls done once, in a later turn of the loop.
func (d *LossDetector) ConfirmLoss(row format.Run, done func(isLost bool)) {
	layout, err := d.env.GetLayout(row.Segment)
	if err != nil {
		d.env.Scheduler.RunAfter(0, func() { done(false) })
		return
	}
	request, holderCount := d.fetcher.NewRequest(row, layout), d.countHolders(row.Segment.GetEpoch())
	request.AbsentShardRoot = row.Encodings[0].GetShardRoot()
	sources := make([]int, min(holderCount, d.fetcher.PeerCount))
	for peer := range sources {
		sources[peer] = peer
	}
	finish := func(isLost bool) {
		if isLost {
			d.recordLoss(row, layout, done)
		} else {
			done(false)
		}
	}
	d.fetcher.StartQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: holderCount - layout.GetDataShardCount() + 1, SpareCount: holderCount,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) { report(response.GetIsShardAbsent()) },
		Done: func(isLost bool) {
			if isLost || holderCount == d.env.Log.Committee.GetSize() || len(request.GetHeaderRoot()) == 0 {
				finish(isLost)
			} else {
				d.findEarlierConfirmation(proto.CloneOf(request), finish)
			}
		},
	})
}

// findEarlierConfirmation passes done whether an honest member has confirmed the loss already, because the departed
// validators that denied having a shard then may be shut down now.
func (d *LossDetector) findEarlierConfirmation(request *pb.SegmentReadRequest, done func(isLost bool)) {
	request.RequestId = d.fetcher.AllocateRequestID()
	d.fetcher.StartQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: d.fetcher.ListOtherMembers(), MissingCount: d.env.Log.ByzantineCount + 1, SpareCount: d.fetcher.PeerCount, Done: done,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			report(response.GetIsShardAbsent() && response.GetHasLostRows())
		},
	})
}

// recordLoss passes done whether the marker is stored.
func (d *LossDetector) recordLoss(row format.Run, layout format.Layout, done func(isStored bool)) {
	subject := row.Bundles[0]
	marker := lossMarker{row.Segment.GetNumber(), noEntryIndex}
	if subject.Rationales == nil {
		marker.entryIndex = format.FindEntryIndex(subject.Entry)
		d.env.Logger.Error("the evidence of an entry is lost: too few validators have a shard", "entry", marker.entryIndex, "needed_shards", layout.GetDataShardCount())
	} else {
		d.env.Logger.Error("rationales are lost: too few validators have a shard", "bundle", subject.String(), "needed_shards", layout.GetDataShardCount())
	}
	d.lostBundles[string(row.Encodings[0].GetShardRoot())] = true
	d.confirmationCount++
	d.addLoss(marker)
	d.putMarker(marker, done)
}

func (d *LossDetector) addLoss(marker lossMarker) {
	if marker.entryIndex != noEntryIndex {
		d.lostEntries = d.lostEntries.AddNumbers(marker.entryIndex)
	}
	d.zeroFilledSegments = d.zeroFilledSegments.AddNumbers(marker.segmentNumber)
}

// hasAllRows reports whether this validator's object of a segment is known to have no zeros for a lost bundle.
func (d *LossDetector) hasAllRows(number uint64) bool {
	return d.isLoaded && !d.zeroFilledSegments.Contains(number)
}

// countHolders counts every validator since firstEpoch, because a departed one may not have handed its shards over.
func (d *LossDetector) countHolders(firstEpoch uint64) int {
	names := map[string]bool{}
	for log := d.env.Log; log != nil && log.GetEpoch() >= min(firstEpoch, d.env.Log.GetEpoch()); log = d.env.Log.FindEpoch(log.GetEpoch() - 1) {
		for _, validator := range log.Validators {
			names[validator.GetName()] = true
		}
	}
	return len(names)
}

// discardSegments ends the rebuilds of segments, which are deleted or have the evidence of entries again.
func (d *LossDetector) discardSegments(segments, entries format.NumberRange) {
	remaining := d.zeroFilledSegments.RemoveRange(segments)
	if slices.Equal(remaining, d.zeroFilledSegments) {
		return
	}
	d.deleteMarkers(segments)
	if d.zeroFilledSegments, d.lostEntries = remaining, d.lostEntries.RemoveRange(entries); remaining.IsEmpty() {
		d.lostEntries = nil // Releases before 0.4 saved the bounding range.
	}
}

// SelectLostRows returns the elements of rows whose bundle was confirmed lost.
func (d *LossDetector) SelectLostRows(rows format.EvidenceRows) format.EvidenceRows {
	if len(d.lostBundles) == 0 {
		return nil
	}
	lostRows := maps.Clone(rows)
	maps.DeleteFunc(lostRows, func(_ uint64, row format.EvidenceRow) bool { return !d.lostBundles[row.ShardRoot] })
	return lostRows
}

// listLostEntries returns the retained entries whose evidence is lost.
func (d *LossDetector) listLostEntries() format.NumberSet {
	_, firstIndex := d.env.GetCatalog().GetFirstRetained()
	return d.lostEntries.RemoveRange(format.NumberRange{End: firstIndex})
}
