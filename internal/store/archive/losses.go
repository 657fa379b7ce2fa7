package archive

import (
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// lossDetector decides that a bundle can never be restored, so that the rest of its segment can be archived.
//
// A failed read proves nothing. So many validators must deny having a shard that the others are too few, which takes
// more than t faults. A validator that has its shard still archives it, so the decision deletes nothing.
// A denial can be temporary, as with an unmounted directory, so the reconciler repeats the rebuild of such a segment.
type lossDetector struct {
	env     *environment
	fetcher *fetcher
	// lostEntries contains the entries whose loss this validator has confirmed.
	lostEntries numberRange
	// zeroFilledSegments holds the segments of those entries, in the order of their next rebuild.
	zeroFilledSegments []uint64
	// lostBundles holds the shard roots of the losses that this run has confirmed, and confirmationCount counts those.
	lostBundles       map[string]bool
	confirmationCount uint64
	// isLoadStarted is set unless loadMarkers is due.
	isLoadStarted bool
}

// confirmLoss takes the row of one bundle. It calls done once, in a later turn of the loop.
func (d *lossDetector) confirmLoss(row run, done func(isLost bool)) {
	layout, err := d.env.getLayout(row.segment)
	if err != nil {
		d.env.Scheduler.RunAfter(0, func() { done(false) })
		return
	}
	request, holderCount, subject := d.fetcher.newRequest(row, layout), d.countHolders(row.segment.GetEpoch()), row.bundles[0]
	request.AbsentShardRoot = row.encodings[0].GetShardRoot()
	sources := make([]int, min(holderCount, d.fetcher.peerCount))
	for peer := range sources {
		sources[peer] = peer
	}
	d.fetcher.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: holderCount - layout.GetDataShardCount() + 1, SpareCount: holderCount,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) { report(response.GetIsShardAbsent()) },
		Done: func(isLost bool) {
			if !isLost {
				done(false)
				return
			}
			marker := lossMarker{row.segment.GetNumber(), noEntryIndex}
			if subject.rationales == nil {
				marker.entryIndex = findEntryIndex(subject.entry)
				d.env.Logger.Error("the evidence of an entry is lost: too few validators have a shard", "entry", marker.entryIndex, "needed_shards", layout.GetDataShardCount())
			} else {
				d.env.Logger.Error("rationales are lost: too few validators have a shard", "bundle", subject.String(), "needed_shards", layout.GetDataShardCount())
			}
			d.lostBundles[string(request.GetAbsentShardRoot())] = true
			d.confirmationCount++
			d.addLoss(marker)
			d.putMarker(marker, done)
		},
	})
}

func (d *lossDetector) addLoss(marker lossMarker) {
	if marker.entryIndex != noEntryIndex {
		d.lostEntries = d.lostEntries.join(numberRange{marker.entryIndex, marker.entryIndex + 1})
	}
	if !slices.Contains(d.zeroFilledSegments, marker.segmentNumber) {
		d.zeroFilledSegments = append(d.zeroFilledSegments, marker.segmentNumber)
	}
}

// countHolders counts every validator since firstEpoch, because a departed one may not have handed its shards over.
func (d *lossDetector) countHolders(firstEpoch uint64) int {
	names := map[string]bool{}
	for log := d.env.Log; log != nil && log.GetEpoch() >= min(firstEpoch, d.env.Log.GetEpoch()); log = d.env.Log.FindEpoch(log.GetEpoch() - 1) {
		for _, validator := range log.Validators {
			names[validator.GetName()] = true
		}
	}
	return len(names)
}

// discardSegments ends the rebuilds of segments, which are complete or deleted.
func (d *lossDetector) discardSegments(segments numberRange) {
	if !slices.ContainsFunc(d.zeroFilledSegments, segments.contains) {
		return
	}
	d.deleteMarkers(segments)
	if d.zeroFilledSegments = slices.DeleteFunc(d.zeroFilledSegments, segments.contains); len(d.zeroFilledSegments) == 0 {
		d.lostEntries = numberRange{}
	}
}

// selectLostRows returns the elements of rows whose bundle was confirmed lost.
func (d *lossDetector) selectLostRows(rows evidenceRows) evidenceRows {
	if len(d.lostBundles) == 0 {
		return nil
	}
	lostRows := maps.Clone(rows)
	maps.DeleteFunc(lostRows, func(_ uint64, row evidenceRow) bool { return !d.lostBundles[row.shardRoot] })
	return lostRows
}

// copyStoredRows replaces each of lostRows that is zero in object with the row of the stored object. That row cannot be
// verified without t others, and cannot be rebuilt once it is overwritten.
func (e *environment) copyStoredRows(segment *pb.Segment, object []byte, lostRows evidenceRows) error {
	for _, offset := range slices.Sorted(maps.Keys(lostRows)) {
		if row := object[offset:][:lostRows[offset].size]; isZeroFilled(row) {
			stored, err := e.Bucket.GetRange(e.formatOwnKey(segment), offset, uint64(len(row)))
			if err == nil {
				copy(row, stored)
			} else if !isLoss(err) {
				return err
			}
		}
	}
	return nil
}

func isZeroFilled(row []byte) bool {
	return !slices.ContainsFunc(row, func(value byte) bool { return value != 0 })
}

// getLostEvidence returns nil unless a retained entry may have lost its evidence.
func (d *lossDetector) getLostEvidence() *pb.IndexRange {
	if _, firstIndex := d.env.getCatalog().getFirstRetained(); d.lostEntries.end <= firstIndex {
		return nil
	}
	return d.lostEntries.encode()
}
