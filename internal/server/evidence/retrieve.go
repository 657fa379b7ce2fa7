package evidence

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var (
	// ErrUnavailable means that too few validators returned a valid shard in time. A retry may succeed.
	ErrUnavailable = errors.New("evidence is unavailable")
	// ErrOverloaded means that too many retrievals are in progress. A retry may succeed.
	ErrOverloaded = errors.New("too many evidence retrievals are in progress")
)

// Retrieve rebuilds the bundle of a decision from verified shards, and checks it against its manifest digest.
// It calls done once, in a later turn of the loop.
func (s *Service) Retrieve(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	encoding := s.getDecidedEncoding(entry)
	fail := func(err error) { done(nil, err) }
	s.startRetrieval(&s.retrievals, encoding, fail, func(ownShard *pb.Shard, finish func()) {
		s.rebuildPacked(encoding, ownShard, func(packed []byte, _ *pb.Shard, err error) {
			if err != nil {
				finish()
				fail(err)
				return
			}
			s.UnpackDecided(entry, packed, func(unpacked *bundle.Bundle, err error) {
				finish()
				done(unpacked, err)
			})
		})
	})
}

// UnpackDecided unpacks and verifies the bundle of a decision within the memory budget, and runs done on the loop.
func (s *Service) UnpackDecided(entry *pb.Entry, packed []byte, done func(*bundle.Bundle, error)) {
	var unpacked *bundle.Bundle
	var err error
	s.computeJobs.submitJob(s.config.Self, &job{
		cost: s.estimateMemory(input{packed: packed}),
		work: func() { unpacked, err = s.Unpack(packed, governance.IdentifyBundle(entry).GetManifestDigest()) },
		done: func() { done(unpacked, err) },
	})
}

// RepairShard obtains and appends this validator's shard of a decision, unless the stored one is valid or the bundle is redacted.
// It calls done once, in a later turn of the loop. The shard is durable only after the next sync.
func (s *Service) RepairShard(entry *pb.Entry, done func(error)) {
	if s.isRedacted(entry) {
		s.config.Scheduler.RunAfter(0, func() { done(nil) })
		return
	}
	s.repairShard(s.getDecidedEncoding(entry), done)
}

// RepairRationaleShard is RepairShard for a durable bundle of rationales.
func (s *Service) RepairRationaleShard(durable *pb.RationaleBundle, done func(error)) {
	s.repairShard(s.getRationaleEncoding(durable), done)
}

// RetrieveRationales rebuilds the content of a durable bundle of rationales. It calls done once, in a later turn of the loop.
func (s *Service) RetrieveRationales(durable *pb.RationaleBundle, done func(packed []byte, err error)) {
	s.retrievePacked(s.getRationaleEncoding(durable), done)
}

func (s *Service) retrievePacked(encoding codedBundle, done func(packed []byte, err error)) {
	s.startRetrieval(&s.retrievals, encoding, func(err error) { done(nil, err) }, func(ownShard *pb.Shard, finish func()) {
		s.rebuildPacked(encoding, ownShard, func(packed []byte, _ *pb.Shard, err error) {
			finish()
			done(packed, err)
		})
	})
}

func (s *Service) getRationaleEncoding(durable *pb.RationaleBundle) codedBundle {
	encoding := s.getStoredEncoding(durable.GetEpoch(), durable.GetEncoding())
	encoding.hasRationales = true
	return encoding
}

func (s *Service) repairShard(encoding codedBundle, done func(error)) {
	slots := &s.repairs
	if encoding.isRepair = true; encoding.hasRationales {
		slots = &s.rationaleRepairs
	}
	s.startRetrieval(slots, encoding, done, func(ownShard *pb.Shard, finish func()) {
		if ownShard != nil {
			finish()
			done(nil)
			return
		}
		storeShard := func(_ []byte, shard *pb.Shard, err error) {
			if err == nil {
				s.config.Store.AppendShard(shard)
			}
			finish()
			done(err)
		}
		s.pullFromPredecessor(encoding, func(shard *pb.Shard) {
			if shard != nil {
				storeShard(nil, shard, nil)
			} else {
				s.rebuildPacked(encoding, nil, storeShard)
			}
		})
	})
}

// VerifyStoredShard passes done whether RepairShard has nothing to do for a decision, in a later turn of the loop.
func (s *Service) VerifyStoredShard(entry *pb.Entry, done func(isIntact bool)) {
	encoding := s.getDecidedEncoding(entry)
	if s.validateEncoding(encoding.Encoding) != nil {
		s.config.Scheduler.RunAfter(0, func() { done(s.isRedacted(entry)) })
		return
	}
	s.readOwnShard(encoding, func(ownShard *pb.Shard) { done(ownShard != nil || s.isRedacted(entry)) })
}

func (s *Service) getDecidedEncoding(entry *pb.Entry) codedBundle {
	encoding := s.getStoredEncoding(entry.GetEpoch(), entry.GetDecision().GetEncoding())
	encoding.entryIndex = new(entry.GetIndex())
	return encoding
}

// startRetrieval waits for one of slots, reads the own shard and calls either run or fail.
// run must lead to exactly one call of finish, which frees the slot.
func (s *Service) startRetrieval(slots *limiter, encoding codedBundle, fail func(error), run func(ownShard *pb.Shard, finish func())) {
	scheduler := s.config.Scheduler
	failLater := func(err error) { scheduler.RunAfter(0, func() { fail(err) }) }
	if err := s.validateEncoding(encoding.Encoding); err != nil && !encoding.hasRationales {
		failLater(err)
		return
	}
	deadline := scheduler.GetElapsed() + shardPullTimeout
	isAccepted := slots.submitOperation(encoding.GetPackedSize(), func(finish func()) {
		if scheduler.GetElapsed() >= deadline {
			finish()
			failLater(fmt.Errorf("%w: no slot was free for %s", ErrOverloaded, shardPullTimeout))
			return
		}
		s.readOwnShard(encoding, func(ownShard *pb.Shard) { run(ownShard, finish) })
	})
	if !isAccepted {
		failLater(fmt.Errorf("%w: %d are waiting", ErrOverloaded, maxWaitingPulls))
	}
}

// readOwnShard passes done the stored shard, or nil if it is absent or invalid.
func (s *Service) readOwnShard(encoding codedBundle, done func(*pb.Shard)) {
	var validShard *pb.Shard
	s.diskJobs.submitJob(s.config.Self, &job{
		work: func() {
			shard, err := s.config.Store.GetShard(signing.Digest(encoding.GetShardRoot()))
			if err == nil && encoding.VerifyShard(encoding.Encoding, shard, encoding.ownIndex) == nil {
				validShard = shard
			}
		},
		done: func() { done(validShard) },
	})
}

// rebuildPacked pulls shards from all peers and decodes them.
func (s *Service) rebuildPacked(encoding codedBundle, ownShard *pb.Shard, done func(packed []byte, shard *pb.Shard, err error)) {
	s.pullShards(encoding, ownShard, s.listHolders(encoding), func(shards []*pb.Shard) {
		if shards == nil {
			done(nil, nil, fmt.Errorf("%w: fewer than %d validators returned a valid shard of root %x",
				ErrUnavailable, encoding.GetDataShardCount(), encoding.GetShardRoot()))
			return
		}
		s.decodeShards(encoding, shards, done)
	})
}

// decodeShards passes done the packed bundle and this validator's shard, or the proof that the root is invalid.
func (s *Service) decodeShards(encoding codedBundle, shards []*pb.Shard, done func(packed []byte, shard *pb.Shard, err error)) {
	var packed []byte
	var shard *pb.Shard
	var err error
	s.computeJobs.submitJob(s.config.Self, &job{
		cost: encoding.GetPackedSize(),
		work: func() { packed, shard, err = encoding.Decode(encoding.Encoding, shards, encoding.ownIndex) },
		done: func() { done(packed, shard, err) },
	})
}
