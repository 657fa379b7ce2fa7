package archive

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// cachedSegmentCount encoded segments let all holders of a new one share a read of the object store.
const cachedSegmentCount = 2

// cachedDigestSetCount sets of redacted digests let holders that are that many segments apart share a read of the blocks.
const cachedDigestSetCount = 1024

// rationaleServer answers the rationaleCollectors, rationaleRestorers and rationaleHandovers of peers.
type rationaleServer struct {
	env       *environment
	readers   *readerFactory
	archiver  *rationaleArchiver
	restorer  *rationaleRestorer
	collector *rationaleCollector
	// withheld is used only by a departed validator.
	withheld withheldHeights
	// isCaughtUp is set between Service.Advance and Service.SuspendEviction.
	isCaughtUp bool
	// encoded holds the shards of a segment by part and shard index.
	encoded *lru.Cache[encodedSegmentKey, [][]*pb.RationaleShard]
	// redactedDigests holds the results of collectRedactedDigests, which reads all blocks of a segment.
	redactedDigests *lru.Cache[encodedSegmentKey, map[string]bool]
	// Only the first request of queue is in progress, because each reads far more than the peer's quota is charged.
	// digestQueue is separate, so that reads of whole segments delay no shards.
	queue, digestQueue []shardRequest
}

type encodedSegmentKey struct {
	number, partWriteCount uint64
	redactedCount          int
}

type shardRequest struct {
	peer     int
	request  *pb.SegmentReadRequest
	response *pb.SegmentReadResponse
	done     func()
}

func (s *rationaleServer) mayServe(peer int, request *pb.SegmentReadRequest) bool {
	switch set, isValidPart := request.GetRationaleSet(), request.GetOffset() < maxCustodianParts; {
	case s.env.isDeparted():
		return peer == s.env.findSuccessor(s.env.Self) && (set == pb.RationaleSet_RATIONALE_SET_HOT || isValidPart && slices.Contains(slices.Concat(spooledSets, custodySets), set))
	case set == pb.RationaleSet_RATIONALE_SET_WITHHELD || set == pb.RationaleSet_RATIONALE_SET_WITHHELD_DIGESTS:
		return true
	case peer >= s.env.Log.Committee.GetSize() || !isValidPart:
		return false
	default:
		return set == pb.RationaleSet_RATIONALE_SET_ENCODED || set == pb.RationaleSet_RATIONALE_SET_HELD || set == pb.RationaleSet_RATIONALE_SET_REVISED
	}
}

// servePart fills in response, unless the answer may still change.
func (s *rationaleServer) servePart(peer int, request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	if s.env.isDeparted() {
		s.serveSuccessor(request, response, done)
		return
	}
	if request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_REVISED {
		response.IsRevisionCollected = s.collector.collectRevision(peer, request)
		done()
		return
	}
	added := shardRequest{peer, request, response, done}
	if request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_WITHHELD { // It must not wait for a stalled object store.
		s.serveWithheldHeights(added)
		return
	}
	queue := &s.queue
	if request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_WITHHELD_DIGESTS {
		queue = &s.digestQueue
	}
	for position, queued := range *queue {
		isSameKind := queued.request.GetRationaleSet() == request.GetRationaleSet() && (queued.request.Custodian == nil) == (request.Custodian == nil)
		if position > 0 && queued.peer == peer && isSameKind { // The peer no longer awaits it.
			(*queue)[position] = added
			queued.done()
			return
		}
	}
	if *queue = append(*queue, added); len(*queue) == 1 {
		s.serveFirstRequest(queue)
	}
}

func (s *rationaleServer) serveFirstRequest(queue *[]shardRequest) {
	current := (*queue)[0]
	respond := current.done
	current.done = func() {
		respond()
		if *queue = slices.Delete(*queue, 0, 1); len(*queue) > 0 {
			s.serveFirstRequest(queue)
		}
	}
	switch current.request.GetRationaleSet() {
	case pb.RationaleSet_RATIONALE_SET_HELD:
		s.serveRestorer(current)
	case pb.RationaleSet_RATIONALE_SET_WITHHELD_DIGESTS:
		s.serveWithheldDigests(current)
	default:
		s.serveCollector(current)
	}
}

// serveRestorer returns the shards of a page that are in one validator's custody, except those that predate a redaction.
func (s *rationaleServer) serveRestorer(current shardRequest) {
	number, redacted := current.request.GetNumber(), s.env.Store.GetRedactions().ListBundles()
	custodian := current.peer
	if current.request.Custodian != nil {
		custodian = int(current.request.GetCustodian())
	}
	runRead(s.readers, func(r *Reader) ([]redactedVotes, error) {
		_, ranges, err := r.findRedactedHeights(number, redacted)
		return ranges, err
	}, func(ranges []redactedVotes, err error) {
		var shards []*pb.RationaleShard
		var isStored bool
		s.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			if err == nil {
				shards, isStored, err = s.env.readPage(number, current.request.GetOffset())
			}
		}, func() {
			if err == nil && s.env.countRedactedBundles() == len(redacted) {
				shards = slices.DeleteFunc(shards, func(shard *pb.RationaleShard) bool {
					return s.restorer.custodians[shard.GetCustodian()] != custodian || isShardWithheld(shard, ranges)
				})
				current.response.RationalePage, current.response.HasNextPart = &pb.RationalePage{Shards: shards}, isStored
			}
			current.done()
		})
	})
}

// serveCollector returns the peer's shard of a part in this validator's custody.
func (s *rationaleServer) serveCollector(current shardRequest) {
	redacted := s.env.Store.GetRedactions().ListBundles()
	number, partNumber := current.request.GetNumber(), current.request.GetOffset()
	key := encodedSegmentKey{number, s.env.partWriteCount.Load(), len(redacted)}
	finish := func(parts [][]*pb.RationaleShard, err error) {
		if err == nil && s.env.countRedactedBundles() == len(redacted) {
			s.encoded.Add(key, parts)
			current.response.RationalePage, current.response.HasNextPart = &pb.RationalePage{}, partNumber+1 < uint64(len(parts))
			if partNumber < uint64(len(parts)) {
				shards := parts[partNumber]
				current.response.RationalePage.Shards = []*pb.RationaleShard{shards[getShardIndex(current.peer, uint32(len(shards)))]}
			}
		}
		current.done()
	}
	switch parts, isCached := s.encoded.Get(key); {
	case current.request.GetRedactedCount() > uint64(len(redacted)) || s.restorer.isPending(number):
		finish(nil, ErrUnavailable)
	case isCached:
		finish(parts, nil)
	default:
		s.encodeSegment(number, redacted, finish)
	}
}
