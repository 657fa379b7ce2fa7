package evidence

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

type pull = hedge.Request[*pb.PullResponse]

// startPull sends request to the sources of p, and returns the request ID. responseSize extends the hedge delay and the timeout.
func (s *Service) startPull(p *pull, request *pb.PullRequest, responseSize uint64) uint64 {
	s.lastRequestID++
	request.RequestId = s.lastRequestID
	p.HedgeDelay, p.Timeout = p.HedgeDelay+hedgeDelay+estimateTransferTime(responseSize), p.Timeout+estimateTransferTime(responseSize)
	p.OnOverdue = func(overdue validatorset.Set) {
		// Otherwise the last missing shard could wait for t silent holders in turn.
		if s.slowPeers = s.slowPeers.Union(overdue); request.GetShardRoot() != nil {
			p.SpareCount = min(overdue.Count(), maxSpareShardCount)
		}
	}
	p.Send = func(source int) {
		s.sendMessage(source, &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{PullRequest: request}})
	}
	s.pulls.StartRequest(request.GetRequestId(), p)
	return request.GetRequestId()
}

// orderSources lists all peers: holders before others, and slow peers last. The start of each group differs between
// validators and between pulls, so that those that a widening adds do not all ask the same holder.
func (s *Service) orderSources(holders validatorset.Set) []int {
	var groups [3][]int
	for peer := range s.peers {
		switch {
		case peer == s.config.Self:
		case s.slowPeers.Contains(peer):
			groups[2] = append(groups[2], peer)
		case holders.Contains(peer):
			groups[0] = append(groups[0], peer)
		default:
			groups[1] = append(groups[1], peer)
		}
	}
	sources := make([]int, 0, len(s.peers))
	for _, group := range groups {
		first := (s.lastRequestID + uint64(s.config.Self)) % uint64(max(len(group), 1))
		sources = append(append(sources, group[first:]...), group[:first]...)
	}
	return sources
}

// pullBundle asks sources for the attempt's packed bundle until r is settled, and charges it to account.
// It returns the request ID.
func (s *Service) pullBundle(r *record, account int, sources []int, done func()) uint64 {
	packedSize, inboundDelay := r.attempt.GetEncoding().GetPackedSize(), s.EstimateInboundDelay()
	inboundDelay += EstimateLinkDelay(packedSize, s.config.Log.Parameters)
	p := &pull{
		Sources: sources, MissingCount: 1, HedgeDelay: inboundDelay, Timeout: bundlePullTimeout + inboundDelay,
		Verify: func(_ int, response *pb.PullResponse, report func(bool)) {
			input := input{packed: response.GetPacked(), salt: response.GetSalt()}
			reserved := reservation{account: account, size: s.estimateMemory(input), isOrdered: r.isRetained()}
			if len(input.packed) == 0 || uint64(len(input.packed)+len(input.salt)) != packedSize ||
				!s.memory.hasCapacity(reserved) {
				report(false)
				return
			}
			s.verifyInput(r, reserved, input, func(result) { report(r.isSettled()) })
		},
		Done: func(bool) { done() },
	}
	return s.startPull(p, &pb.PullRequest{Target: &pb.PullRequest_AttemptId{AttemptId: r.id[:]}}, packedSize)
}

// pullShards collects verified shards, in addition to ownShard if that is not nil, and returns the request ID.
// It passes done enough shards to decode, or nil. After a membership change, a source may hold any shard.
func (s *Service) pullShards(encoding codedBundle, ownShard *pb.Shard, sources []int, done func([]*pb.Shard)) uint64 {
	var shards []*pb.Shard
	if ownShard != nil {
		shards = append(shards, ownShard)
	}
	addShard := func(shard *pb.Shard) bool {
		isNew := !slices.ContainsFunc(shards, func(other *pb.Shard) bool { return other.GetIndex() == shard.GetIndex() })
		if isNew {
			shards = append(shards, shard)
		}
		return isNew
	}
	p := &pull{Sources: sources, MissingCount: encoding.GetDataShardCount() - len(shards), Timeout: shardPullTimeout}
	// On a slow link, hedges would share it with the shards in transit and overflow its queue, so that connections end.
	isLargeRepair, startedAt := encoding.isRepair && encoding.GetPackedSize() >= minLargeRepairBytes, s.config.Scheduler.GetElapsed()
	transferTime := time.Duration(encoding.GetPackedSize()) * time.Second / repairBytesPerSecond
	if isLargeRepair {
		if p.HedgeDelay = transferTime; s.hasSlowRepairs {
			p.HedgeDelay *= repairBytesPerSecond / slowRepairBytesPerSecond
		}
		p.Timeout += 3 * p.HedgeDelay
	}
	p.Done = func(isComplete bool) {
		switch duration := s.config.Scheduler.GetElapsed() - startedAt; {
		case !isLargeRepair:
		case !isComplete && duration >= p.Timeout:
			s.hasSlowRepairs = true
		case isComplete && duration < transferTime:
			s.hasSlowRepairs = false
		}
		if isComplete {
			done(slices.Clone(shards)) // Late responses still append to shards.
		} else {
			done(nil)
		}
	}
	return s.startShardPull(p, encoding, addShard)
}

// startShardPull starts p, passes each valid shard to accept, and returns the request ID.
func (s *Service) startShardPull(p *pull, encoding codedBundle, accept func(*pb.Shard) bool) uint64 {
	shardSize := encoding.GetShardSize(encoding.GetPackedSize())
	p.Verify = func(peer int, response *pb.PullResponse, report func(bool)) {
		shard := response.GetShard()
		size := s.estimateMemory(input{shard: shard})
		if uint64(len(shard.GetData())) != shardSize || !s.memory.held.hasCapacity(peer, size) {
			report(false)
			return
		}
		var err error
		s.memory.held.chargeBytes(peer, size)
		s.computeJobs.submitJob(peer, &job{
			cost: shardSize,
			work: func() { err = encoding.VerifyShard(encoding.Encoding, shard, int(shard.GetIndex())) },
			done: func() {
				s.memory.held.refundBytes(peer, size)
				report(err == nil && accept(shard))
			},
		})
	}
	return s.startPull(p, &pb.PullRequest{Target: &pb.PullRequest_ShardRoot{ShardRoot: encoding.GetShardRoot()}, EntryIndex: encoding.entryIndex}, encoding.GetPackedSize())
}
