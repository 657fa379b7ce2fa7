package evidence

import "github.com/pilgrim-cloud/declog/internal/runloop"

// signatureBatch gathers the verifications of all senders that lack only their signatures. A message rarely has enough
// for an efficient batch, and no statement on an attempt can be sent before a block proposes it.
type signatureBatch struct {
	verifications []*verification
	isTimerSet    bool
}

// deferSignatures adds verifications with claims to the batch. It stores their shards now, so that the block's fsync covers them.
func (s *Service) deferSignatures(verifications []*verification) {
	batch, isAwaited := &s.signatures, false
	for _, v := range verifications {
		s.applyResult(v.record, v.reserved.account, result{shard: v.result.shard})
		v.result.shard = nil
		isAwaited = isAwaited || v.record.isRetained() || s.config.Handler.IsProposed(v.record.id)
	}
	switch batch.verifications = append(batch.verifications, verifications...); {
	case countClaims(batch.verifications) >= signatureBatchSize, isAwaited && s.computeJobs.isIdle():
		s.FlushSignatures(func() {})
	case isAwaited && !batch.isTimerSet:
		batch.isTimerSet = true
		s.config.Scheduler.RunAfter(maxSignatureDelay, func() {
			batch.isTimerSet = false
			s.FlushSignatures(func() {})
		})
	}
}

// FlushSignatures verifies the waiting signatures, reports the results to the Handler and then calls done.
// The replica calls it when a block proposes attempts.
func (s *Service) FlushSignatures(done func()) {
	verifications := s.signatures.verifications
	if s.signatures.verifications = nil; len(verifications) == 0 {
		done()
		return
	}
	s.config.Scheduler.RunJob(runloop.PoolVerdict, func() { s.verifyClaims(verifications) }, func() {
		for _, v := range verifications {
			v.reportResult()
		}
		done()
	})
}
