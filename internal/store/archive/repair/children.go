package repair

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// One job decodes maxStepBlocks blocks, or tries maxStepCandidates candidates of the exhaustive search.
const (
	maxStepBlocks     = 32
	maxStepCandidates = 256
)

// childrenRecovery computes the children of a segment whose header is lost and whose children no disk has stored.
//
// A segment's record is in the acknowledgements in later blocks. So a scan in descending order finds each child before
// it needs the child's own blocks, which may be only in the archive. A replay in ascending order adds the sealing times.
type childrenRecovery struct {
	readers *read.Factory
	parent  *pb.Segment
	// scanned holds the heights whose acknowledgements are counted.
	scanned       format.NumberRange
	acknowledgers map[acknowledgementKey]validatorset.Set
	// records holds, by number, the records that more than f validators have acknowledged.
	records map[uint64]*pb.Segment
	// children is a suffix of the result, without sealing times.
	children format.Catalog

	// predecessor is the sealed record before the first child. A second replay begins with it if needsPredecessor,
	// because the first replay can miss the limit at which a correction of ledger time stopped.
	predecessor      *pb.Segment
	needsPredecessor bool

	replay       *ledger.SealReplay
	replayHeight uint64
}

type acknowledgementKey struct {
	epoch  uint64
	digest signing.Digest
}

// RecoverChildren passes done the candidate for the children of parent that isCorrect accepts. It calls isCorrect in a job.
func RecoverChildren(readers *read.Factory, parent *pb.Segment, isCorrect func([]*pb.Segment) bool, done func([]*pb.Segment, error)) {
	c := &childrenRecovery{
		readers: readers, parent: parent, scanned: format.NumberRange{First: parent.GetFirstHeight(), End: parent.GetFirstHeight()},
		acknowledgers: map[acknowledgementKey]validatorset.Set{}, records: map[uint64]*pb.Segment{},
	}
	c.runReplay(isCorrect, done)
}

func (c *childrenRecovery) runReplay(isCorrect func([]*pb.Segment) bool, done func([]*pb.Segment, error)) {
	c.readBlocks(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var children []*pb.Segment
		c.readers.Env.Scheduler.RunJob(runloop.PoolArchive, func() { children, err = c.selectCandidate(isCorrect) }, func() {
			if err == nil || c.needsPredecessor || c.children[0].GetNumber() == 0 {
				done(children, err)
				return
			}
			if !c.readers.Env.IsRetained(c.children[0].GetNumber() - 1) {
				count, getCandidate := c.replay.EnumerateCandidates(c.children, c.parent, c.readers.Env.TimeOriginMs.Load())
				c.readers.Env.Logger.Warn("searching all sealing times of a segment's children, because retention has deleted the segment before them",
					"segment", c.parent.GetNumber(), "candidates", count)
				search := candidateSearch{scheduler: c.readers.Env.Scheduler, count: count, getCandidate: getCandidate, isCorrect: isCorrect, done: done}
				search.tryCandidates()
				return
			}
			c.replay, c.needsPredecessor = nil, true
			c.runReplay(isCorrect, done)
		})
	})
}

// candidateSearch tries the results of SealReplay.EnumerateCandidates, in one job at a time.
type candidateSearch struct {
	scheduler       runloop.Scheduler
	position, count int64
	getCandidate    func(position int64) []*pb.Segment
	isCorrect       func([]*pb.Segment) bool
	done            func([]*pb.Segment, error)
}

func (s *candidateSearch) tryCandidates() {
	var children []*pb.Segment
	s.scheduler.RunJob(runloop.PoolArchive, func() {
		for end := min(s.position+maxStepCandidates, s.count); s.position < end && children == nil; s.position++ {
			if candidate := s.getCandidate(s.position); candidate != nil && s.isCorrect(candidate) {
				children = candidate
			}
		}
	}, func() {
		switch {
		case children != nil:
			s.done(children, nil)
		case s.position >= s.count:
			s.done(nil, fmt.Errorf("none of %d candidates for the sealing times gives the sealed header root", s.count))
		default:
			s.scheduler.RunAfter(environment.StepPause, s.tryCandidates)
		}
	})
}

func (c *childrenRecovery) selectCandidate(isCorrect func([]*pb.Segment) bool) ([]*pb.Segment, error) {
	for candidate := range c.replay.ListCandidates(c.predecessor, c.children, c.parent, c.readers.Env.TimeOriginMs.Load()) {
		if isCorrect(candidate) {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("no replay of the blocks from height %d gives header root %x", c.children[0].GetFirstHeight(), format.GetHeaderRoot(c.parent))
}

func (c *childrenRecovery) isReplayed() bool {
	return c.replay != nil && c.replay.GetSealedCount() > c.parent.GetNumber()
}

func (c *childrenRecovery) readBlocks(done func(error)) {
	blockCount := 0
	read.Run(c.readers, func(r *read.Reader) (bool, error) {
		for ; blockCount < maxStepBlocks && !c.isReplayed(); blockCount++ {
			if err := c.readNextBlock(r); err != nil {
				return false, err
			}
		}
		return c.isReplayed(), nil
	}, func(isReplayed bool, err error) {
		if isReplayed || err != nil {
			done(err)
		} else {
			c.readers.Env.Scheduler.RunAfter(environment.StepPause, func() { c.readBlocks(done) })
		}
	})
}

// readNextBlock can be repeated after a failure.
func (c *childrenRecovery) readNextBlock(r *read.Reader) error {
	if c.replay != nil {
		block, err := c.getBlock(r, c.replayHeight)
		if err == nil {
			c.replay.AddBlock(block)
			c.replayHeight++
		}
		return err
	}
	if c.needsPredecessor {
		return c.startAtPredecessor(r)
	}
	if c.records[c.parent.GetNumber()] == nil { // The seals of all children precede the acknowledgements of the parent.
		return c.scanBlock(r, c.scanned.End)
	}
	endNumber := c.parent.GetNumber()
	if len(c.children) > 0 {
		endNumber = c.children[0].GetSubtreeFirstNumber()
	}
	switch previous := c.records[endNumber-1]; {
	case endNumber <= c.parent.GetSubtreeFirstNumber():
		c.replay, c.replayHeight = ledger.NewSealReplay(r.Env.Log, c.children[0].GetNumber()), c.children[0].GetFirstHeight()
	case previous != nil:
		c.children = slices.Insert(c.children, 0, previous)
	default:
		return c.scanBlock(r, c.scanned.First-1)
	}
	return nil
}

func (c *childrenRecovery) startAtPredecessor(r *read.Reader) (err error) {
	first := c.children[0]
	if firstRetained, _ := r.Catalog.GetFirstRetained(); first.GetNumber() <= firstRetained {
		return fmt.Errorf("the sealing times after segment %d depend on its blocks, which retention has deleted", first.GetNumber()-1)
	}
	if first.GetSubtreeFirstNumber() < first.GetNumber() {
		r.Catalog = c.children
	}
	if c.predecessor, err = r.FindSegmentByNumber(first.GetNumber() - 1); err == nil {
		c.replay, c.replayHeight = ledger.NewSealReplay(r.Env.Log, c.predecessor.GetNumber()), c.predecessor.GetFirstHeight()
	}
	return err
}

// getBlock never needs the parent's header.
func (c *childrenRecovery) getBlock(r *read.Reader, height uint64) (*pb.Block, error) {
	if r.Catalog = c.children; height < c.predecessor.GetEndHeight() {
		r.Catalog = format.Catalog{c.predecessor}
	} else if height >= c.parent.GetEndHeight() { // A validator that has missed the parent's seal has these blocks only in later segments.
		r.Catalog = r.Env.GetCatalog()
	}
	block, err := r.GetBlock(height)
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	return block, nil
}

func (c *childrenRecovery) scanBlock(r *read.Reader, height uint64) error {
	block, err := c.getBlock(r, height)
	if err != nil {
		return err
	}
	log := r.Env.Log.FindEpoch(block.GetHeader().GetEpoch())
	ballots, _ := ballot.DecodePayload(block.GetHeader().GetVersion(), block.GetPayload()) // A malformed payload has no ballots.
	for _, signed := range ballots {
		if body, err := ballot.Decode(signed); err != nil || len(body.GetSegment()) == 0 {
			continue
		}
		body, err := ballot.Verify(log.Committee, signed)
		if err != nil {
			continue
		}
		key := acknowledgementKey{log.GetEpoch(), signing.Hash("segment", body.GetSegment())}
		c.acknowledgers[key] = c.acknowledgers[key].Union(validatorset.New(int(body.GetValidator())))
		// The acknowledgements of rationales share the field, and decode as an empty record of segment 0.
		if record := (&pb.Segment{}); c.acknowledgers[key].Count() > log.ByzantineCount && signing.Unmarshal(body.GetSegment(), record) == nil && record.GetHeader() != nil {
			c.records[record.GetNumber()] = record
		}
	}
	c.scanned = c.scanned.Join(format.NumberRange{First: height, End: height + 1})
	return nil
}
