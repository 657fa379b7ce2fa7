package archive

import (
	"maps"
	"slices"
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

// fetchDigests is fetchRanges for a part of segment number that has no attempt_heights.
func (w *withheldHeights) fetchDigests(number uint64, done func(map[string]bool, error)) {
	var lists []*pb.DigestList
	request := &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_WITHHELD_DIGESTS, Number: number, RedactedCount: w.redactedCount}
	w.fetcher.queryCommittee(request, w.fetcher.env.countQuorum(), func(response *pb.SegmentReadResponse) bool {
		lists = append(lists, response.GetWithheldDigests())
		return response.GetWithheldDigests() != nil
	}, func(err error) {
		digests := map[string]bool{}
		for _, digest := range listConfirmedValues(lists, w.fetcher.env.Log.ByzantineCount, (*pb.DigestList).GetDigests, func(digest []byte) []byte { return digest }) {
			digests[string(digest)] = true
		}
		done(digests, err)
	})
}

func (s *rationaleServer) mayLackRedactions(request *pb.SegmentReadRequest) bool {
	return !s.isCaughtUp || request.GetRedactedCount() > uint64(s.env.countRedactedBundles())
}

// serveWithheldDigests answers withheldHeights.fetchDigests.
func (s *rationaleServer) serveWithheldDigests(current shardRequest) {
	if s.mayLackRedactions(current.request) {
		current.done()
		return
	}
	s.loadRedactedDigests(current.request.GetNumber(), s.env.Store.GetRedactions().ListBundles(), func(digests map[string]bool, err error) {
		if err == nil {
			current.response.WithheldDigests = &pb.DigestList{}
			for _, digest := range slices.Sorted(maps.Keys(digests)) {
				current.response.WithheldDigests.Digests = append(current.response.WithheldDigests.Digests, []byte(digest))
			}
		}
		current.done()
	})
}

// serveWithheldHeights answers withheldHeights.fetchRanges.
func (s *rationaleServer) serveWithheldHeights(current shardRequest) {
	redacted := s.env.Store.GetRedactions().ListBundles()
	if s.mayLackRedactions(current.request) {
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
