package evidence

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// pull sends one request to successive sources until enough responses are accepted. A refused or invalid
// response is replaced at once. Sources that are slower than the hedge delay are replaced but may still answer.
type pull struct {
	request *pb.PullRequest
	// sources are the validators that have not been asked yet, in order of preference.
	sources      []int
	missingCount int
	// responseSize extends the hedge delay and the timeout.
	responseSize uint64
	timeout      time.Duration
	// verifyResponse must lead to exactly one call of report.
	verifyResponse func(peer int, response *pb.PullResponse, report func(isAccepted bool))
	// done is called once. It is nil after that.
	done func(isComplete bool)

	// awaited are the sources that have not answered. Those not in overdue are still counted on.
	awaited, overdue validatorset.Set
	verifyingCount   int
}

func (s *Service) startPull(p *pull) {
	s.lastRequestID++
	requestID := s.lastRequestID
	p.request.RequestId = requestID
	s.pulls[requestID] = p
	// Timers refer to the pull by ID, so that they do not keep its shards alive.
	s.config.Scheduler.RunAfter(p.timeout+estimateTransferTime(p.responseSize), func() { s.abortPull(requestID) })
	s.scheduleHedge(requestID, hedgeDelay+estimateTransferTime(p.responseSize))
	s.advancePull(p)
}

func (s *Service) scheduleHedge(requestID uint64, delay time.Duration) {
	s.config.Scheduler.RunAfter(delay, func() {
		p := s.pulls[requestID]
		if p == nil {
			return
		}
		s.slowPeers = s.slowPeers.Union(p.awaited.Subtract(p.overdue))
		p.overdue = p.awaited
		if len(p.sources) > 0 {
			s.scheduleHedge(requestID, delay)
		}
		s.advancePull(p)
	})
}

// advancePull asks more sources, or ends the pull if it is complete or can no longer complete.
func (s *Service) advancePull(p *pull) {
	if p.done == nil {
		return
	}
	if p.missingCount == 0 || p.verifyingCount+p.awaited.Count()+len(p.sources) < p.missingCount {
		s.finishPull(p)
		return
	}
	for len(p.sources) > 0 && p.verifyingCount+p.awaited.Subtract(p.overdue).Count() < p.missingCount {
		source := p.sources[0]
		p.sources = p.sources[1:]
		p.awaited.Add(source)
		s.sendMessage(source, &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{PullRequest: p.request}})
	}
}

func (s *Service) handlePullResponse(peer int, response *pb.PullResponse) {
	p := s.pulls[response.GetRequestId()]
	if p == nil || !p.awaited.Contains(peer) {
		return
	}
	p.awaited.Remove(peer)
	p.verifyingCount++
	p.verifyResponse(peer, response, func(isAccepted bool) {
		p.verifyingCount--
		if isAccepted {
			p.missingCount--
		}
		s.advancePull(p)
	})
}

// abortPull ends the pull with requestID, if it is still active.
func (s *Service) abortPull(requestID uint64) {
	if p := s.pulls[requestID]; p != nil {
		s.finishPull(p)
	}
}

func (s *Service) finishPull(p *pull) {
	delete(s.pulls, p.request.GetRequestId())
	done := p.done
	p.done = nil
	done(p.missingCount == 0)
}

// orderSources lists all peers: holders before others, and slow peers last. The starting peer rotates between pulls.
func (s *Service) orderSources(holders validatorset.Set) []int {
	peerCount := len(s.peers)
	first := int((s.lastRequestID + uint64(s.config.Self)) % uint64(peerCount))
	var groups [3][]int
	for offset := range peerCount {
		switch peer := (first + offset) % peerCount; {
		case peer == s.config.Self:
		case s.slowPeers.Contains(peer):
			groups[2] = append(groups[2], peer)
		case holders.Contains(peer):
			groups[0] = append(groups[0], peer)
		default:
			groups[1] = append(groups[1], peer)
		}
	}
	return slices.Concat(groups[:]...)
}

// pullBundle asks sources for the attempt's packed bundle until r is settled, and charges it to account.
// It returns the request ID.
func (s *Service) pullBundle(r *record, account int, sources []int, done func()) uint64 {
	packedSize := r.attempt.GetEncoding().GetPackedSize()
	p := &pull{
		request: &pb.PullRequest{Target: &pb.PullRequest_AttemptId{AttemptId: r.id[:]}},
		sources: sources, missingCount: 1, responseSize: packedSize, timeout: bundlePullTimeout,
		verifyResponse: func(_ int, response *pb.PullResponse, report func(bool)) {
			input := input{packed: response.GetPacked()}
			reserved := reservation{account: account, size: s.estimateMemory(input), isOrdered: r.isRetained()}
			if len(input.packed) == 0 || uint64(len(input.packed)) != packedSize || !s.memory.hasCapacity(reserved) {
				report(false)
				return
			}
			s.verifyInput(r, reserved, input, func(result) { report(r.isSettled()) })
		},
		done: func(bool) { done() },
	}
	s.startPull(p)
	return p.request.GetRequestId()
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
	p := s.newShardPull(encoding, sources, addShard)
	p.missingCount, p.timeout = encoding.GetDataShardCount()-len(shards), shardPullTimeout
	p.done = func(isComplete bool) {
		if isComplete {
			done(slices.Clone(shards)) // Late responses still append to shards.
		} else {
			done(nil)
		}
	}
	s.startPull(p)
	return p.request.GetRequestId()
}

// newShardPull returns a pull that passes each valid shard to accept. The caller sets missingCount, timeout and done.
func (s *Service) newShardPull(encoding codedBundle, sources []int, accept func(*pb.Shard) bool) *pull {
	shardSize := encoding.GetShardSize(encoding.GetPackedSize())
	return &pull{
		request: &pb.PullRequest{Target: &pb.PullRequest_ShardRoot{ShardRoot: encoding.GetShardRoot()}},
		sources: sources, responseSize: encoding.GetPackedSize(),
		verifyResponse: func(peer int, response *pb.PullResponse, report func(bool)) {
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
		},
	}
}
