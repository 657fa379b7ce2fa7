package archive

import (
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// lossDetector decides that a bundle can never be restored, so that the rest of its segment can be archived.
//
// A failed read proves nothing. So many validators must deny having a shard that the others are too few, which takes
// more than t faults. A validator that has its shard still archives it, so the decision deletes nothing.
type lossDetector struct {
	env     *environment
	fetcher *fetcher
	// lostEntries contains the entries whose loss this validator has confirmed.
	lostEntries numberRange
}

// confirmLoss takes the row of the bundle of the entry at index. It calls done once, in a later turn of the loop.
func (d *lossDetector) confirmLoss(index uint64, row run, done func(isLost bool)) {
	layout, err := d.env.getLayout(row.segment)
	if err != nil {
		d.env.Scheduler.RunAfter(0, func() { done(false) })
		return
	}
	request, holderCount := d.fetcher.newRequest(row, layout), d.env.Log.Committee.GetSize()
	request.AbsentShardRoot = row.encodings[0].GetShardRoot()
	if row.segment.GetHeader() == nil && row.segment.GetEpoch() < d.env.Log.GetEpoch() { // The handover is incomplete.
		holderCount = d.fetcher.peerCount
	}
	sources := make([]int, holderCount)
	for peer := range sources {
		sources[peer] = peer
	}
	d.fetcher.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: holderCount - layout.GetDataShardCount() + 1, SpareCount: holderCount,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) { report(response.GetIsShardAbsent()) },
		Done: func(isLost bool) {
			if isLost {
				d.env.Logger.Error("the evidence of an entry is lost: too few validators have a shard", "entry", index, "needed_shards", layout.GetDataShardCount())
				d.lostEntries = d.lostEntries.join(numberRange{index, index + 1})
			}
			done(isLost)
		},
	})
}

// getLostEvidence returns nil unless a retained entry may have lost its evidence.
func (d *lossDetector) getLostEvidence() *pb.IndexRange {
	if _, firstIndex := d.env.getCatalog().getFirstRetained(); d.lostEntries.end <= firstIndex {
		return nil
	}
	return d.lostEntries.encode()
}
