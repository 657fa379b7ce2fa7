package evidence

// readBatch gathers the small bundles of all ingresses that this validator reads without checking them. No judge may start before
// a block proposes an attempt, so each stage can run over the whole batch, with its code and tables in the processor's caches.
//
//	State     Ends
//	waiting   when a block proposes attempts, or the batch is full. The shard is already stored
//	running   when its job ends. The job verifies the signatures too
//
// Beyond maxActiveReadCount, pushes queue by sender and their shards wait with them, so a backlog still delays the acknowledgements.
type readBatch struct {
	verifications []*verification
	cost          uint64
	// activeCount counts the waiting and the running verifications.
	activeCount int
	isTimerSet  bool
}

// deferRead reports whether v has joined the batch.
func (s *Service) deferRead(v *verification) bool {
	batch, r := &s.reads, v.record
	if r.needsCheck || len(v.input.shard.GetData()) > maxLoopShardBytes || v.reserved.size >= maxJobCost || batch.activeCount >= maxActiveReadCount {
		return false
	}
	if r.needsShard() {
		if s.coder.VerifyShard(v.encoding, v.input.shard, s.config.Self) != nil {
			return false
		}
		s.applyResult(r, v.reserved.account, result{shard: v.input.shard})
	}
	v.input.shard, v.isBatchedRead = nil, true
	batch.verifications, batch.cost, batch.activeCount = append(batch.verifications, v), batch.cost+v.reserved.size, batch.activeCount+1
	switch {
	case len(batch.verifications) >= readBatchSize || batch.cost >= maxJobCost:
		s.flushReads()
	case !batch.isTimerSet && (r.isRetained() || s.config.Handler.IsProposed(r.id)):
		batch.isTimerSet = true
		s.config.Scheduler.RunAfter(0, func() {
			batch.isTimerSet = false
			s.flushReads()
		})
	}
	return true
}

func (s *Service) flushReads() {
	if batch := &s.reads; len(batch.verifications) > 0 {
		s.submitVerifications(batch.verifications...)
		batch.verifications, batch.cost = nil, 0
	}
}
