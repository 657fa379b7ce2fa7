package archive

import (
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// withheldHeightsLifetime is the time for which a departed validator reuses the committee's answers.
const withheldHeightsLifetime = time.Second

// withheldHeights is what a departed validator knows of the redactions. It executes no block, and its successor
// may be faulty, so it asks the committee.
type withheldHeights struct {
	fetcher *fetcher
	// ranges reflects at least redactedCount bundles.
	ranges        []numberRange
	redactedCount uint64
	expiresAt     time.Duration
}

// fetchRanges passes done the heights that more than f members withhold, or ErrUnavailable.
func (w *withheldHeights) fetchRanges(redactedCount uint64, done func([]numberRange, error)) {
	env := w.fetcher.env
	startedAt := env.Scheduler.GetElapsed()
	if redactedCount = max(redactedCount, uint64(env.countRedactedBundles())); startedAt < w.expiresAt && redactedCount <= w.redactedCount {
		done(w.ranges, nil)
		return
	}
	var lists [][]numberRange
	request := &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_WITHHELD, RedactedCount: redactedCount}
	w.fetcher.queryCommittee(request, env.countQuorum(), func(response *pb.SegmentReadResponse) bool {
		var list []numberRange
		for _, encoded := range response.GetWithheldHeights().GetRanges() {
			list = append(list, decodeRange(encoded))
		}
		lists = append(lists, list)
		return response.GetWithheldHeights() != nil
	}, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		w.ranges, w.redactedCount, w.expiresAt = listConfirmedRanges(lists, env.Log.ByzantineCount), redactedCount, startedAt+withheldHeightsLifetime
		done(w.ranges, nil)
	})
}

// serveWithheldHeights answers withheldHeights.fetchRanges. A member that is not caught up may lack redactions.
func (s *rationaleServer) serveWithheldHeights(current shardRequest) {
	redacted := s.env.Store.GetRedactions().ListBundles()
	if !s.isCaughtUp || current.request.GetRedactedCount() > uint64(len(redacted)) {
		current.done()
		return
	}
	runRead(s.readers, func(r *Reader) (*pb.RangeList, error) {
		ranges, err := r.listRedactedHeights(redacted)
		list := &pb.RangeList{}
		for _, votes := range ranges {
			list.Ranges = append(list.Ranges, votes.encode())
		}
		if err != nil || len(ranges) == len(redacted) {
			return list, err
		}
		// The departed validator may still store a redacted entry's votes that retention has deleted here.
		firstNumber, _ := r.catalog.getFirstRetained()
		first, err := r.findSegmentByNumber(firstNumber)
		list.Ranges = append(list.Ranges, &pb.IndexRange{End: first.GetFirstHeight() + 1})
		return list, err
	}, func(list *pb.RangeList, err error) {
		if err == nil {
			current.response.WithheldHeights = list
		}
		current.done()
	})
}
