package archive

import (
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// rationaleScrubber finds lost or corrupt parts and pages in the segments that the scrub has passed. No sealed root covers
// those objects, so it compares them with the pages of one random peer. A liar only causes a needless repair, or delays one by a pass.
type rationaleScrubber struct {
	env     *environment
	server  *rationaleServer
	fetcher *fetcher
	random  *rand.Rand
	// pending is the rest of the current sweep, and queued holds the segments that were added since its start.
	pending, queued numberRange
	isBusy          bool
}

func (s *rationaleScrubber) addSegment(number uint64) {
	s.queued = s.queued.join(numberRange{number, number + 1})
	s.scrubNextSegment()
}

func (s *rationaleScrubber) scrubNextSegment() {
	if s.pending.isEmpty() {
		s.pending, s.queued = s.queued, numberRange{}
	}
	if s.isBusy || s.pending.isEmpty() {
		return
	}
	scrub := &rationaleScrub{rationaleScrubber: s, number: s.pending.first}
	s.isBusy = true
	s.pending.first++
	s.server.encodeSegment(scrub.number, s.env.Store.GetRedactions().ListBundles(), func(parts [][]*pb.RationaleShard, err error) {
		if scrub.parts = parts; err != nil {
			scrub.finishScrub()
		} else {
			scrub.verifyPages()
		}
	})
}

// rationaleScrub checks one segment. After an error, that waits for the next pass.
type rationaleScrub struct {
	*rationaleScrubber
	number, pageCount uint64
	parts             [][]*pb.RationaleShard
}

func (s *rationaleScrub) finishScrub() {
	s.env.Scheduler.RunAfter(checkPause, func() {
		s.isBusy = false
		s.scrubNextSegment()
	})
}

func (s *rationaleScrub) verifyPages() {
	runRead(s.server.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByNumber(s.number) }, func(segment *pb.Segment, err error) {
		if err != nil {
			s.finishScrub()
			return
		}
		isCorrupt := false
		s.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			s.pageCount, err = s.env.visitPages(s.number, func(shards []*pb.RationaleShard) {
				isCorrupt = isCorrupt || len(shards) == 0 || slices.ContainsFunc(shards, func(shard *pb.RationaleShard) bool { return !s.env.isValidRationaleShard(segment, shard) })
			})
		}, func() {
			if isCorrupt {
				s.server.collector.repeatSegment(s.number)
			}
			if err != nil {
				s.finishScrub()
			} else {
				s.comparePage(0)
			}
		})
	})
}

func (s *rationaleScrub) comparePage(pageNumber uint64) {
	request := &pb.SegmentReadRequest{RequestId: s.fetcher.allocateRequestID(), Number: s.number, RationaleSet: pb.RationaleSet_RATIONALE_SET_HELD, Offset: pageNumber}
	validatorCount := s.env.Log.Committee.GetSize()
	var answer *pb.SegmentReadResponse
	s.fetcher.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: slices.DeleteFunc(s.random.Perm(validatorCount), func(peer int) bool { return peer == s.env.Self }), MissingCount: 1,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			answer = response
			report(response.GetRationalePage() != nil)
		},
		Done: func(isAnswered bool) {
			if slices.ContainsFunc(answer.GetRationalePage().GetShards(), func(shard *pb.RationaleShard) bool {
				return shard.GetShardCount() == uint32(validatorCount) && !containsEncoding(s.parts, shard.GetEncoding())
			}) {
				s.server.restorer.repeatSegment(s.number)
			}
			if !isAnswered || !answer.GetHasNextPart() {
				s.finishScrub()
				return
			}
			if pageNumber == s.pageCount {
				s.server.collector.repeatSegment(s.number)
			}
			if pageNumber+1 < maxCustodianParts {
				s.comparePage(pageNumber + 1)
			} else {
				s.finishScrub()
			}
		},
	})
}
