package execution

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// lookaheadScript has an Executor whose lookahead is at genesis, and runs its jobs on demand.
type lookaheadScript struct {
	runloop.Scheduler
	executor *Executor
	jobs     []func()
	header   *pb.BlockHeader
	// deliveredHeights holds the heights of the checkpoints that the lookahead has delivered.
	deliveredHeights []uint64
}

func newLookaheadScript() *lookaheadScript {
	log, s := genesistest.New(4, signingtest.Verifier{}).Log, &lookaheadScript{}
	s.executor = New(&environment.Environment{Log: log, Scheduler: s})
	s.executor.SetLedger(ledger.New(log))
	s.executor.lookahead = &lookahead{state: ledger.New(log), deliver: func(_ signing.Digest, result *pb.Checkpoint) {
		s.deliveredHeights = append(s.deliveredHeights, result.GetHeight())
	}}
	return s
}

func (s *lookaheadScript) RunJob(_ runloop.Pool, work, done func()) {
	s.jobs = append(s.jobs, work, done)
}

func (s *lookaheadScript) runJobs() {
	for ; len(s.jobs) > 0; s.jobs = s.jobs[1:] {
		s.jobs[0]()
	}
}

func (s *lookaheadScript) proposeBlocks(count int) {
	for range count {
		parentID := signing.HashBlockHeader(s.header)
		s.header = &pb.BlockHeader{
			Version: signing.ProtocolVersion, Height: s.header.GetHeight() + 1, ParentId: parentID[:],
		}
		block := &pb.Block{Header: s.header, Payload: ballot.EncodePayload(nil)}
		s.executor.AddProposed(signing.HashBlockHeader(s.header), block)
		s.executor.StartLookahead(nil, nil)
	}
}

func TestLookaheadCatchesUpUnlessItIsDroppedOrTooFarBehind(t *testing.T) {
	for name, test := range map[string]struct {
		// duringJob runs while the job for block 1 is outstanding.
		duringJob      func(*lookaheadScript)
		expectedHeight uint64
	}{
		"a full queue":   {func(s *lookaheadScript) { s.proposeBlocks(maxLookaheadBlocks) }, maxLookaheadBlocks + 1},
		"an overflow":    {func(s *lookaheadScript) { s.proposeBlocks(maxLookaheadBlocks + 2) }, 0},
		"a term's end":   {func(s *lookaheadScript) { s.executor.DropLookahead() }, 0},
		"another parent": {func(s *lookaheadScript) { s.header = &pb.BlockHeader{Height: 1}; s.proposeBlocks(2) }, 1},
	} {
		s := newLookaheadScript()
		s.proposeBlocks(1)
		test.duringJob(s)
		s.runJobs()
		var height uint64
		if count := len(s.deliveredHeights); count > 0 {
			height = s.deliveredHeights[count-1]
		}
		if height != test.expectedHeight {
			t.Errorf("%s: the last checkpoint has height %d, expected %d", name, height, test.expectedHeight)
		}
		if height := s.executor.GetSpeculative().GetCheckpoint().GetHeight(); height != 0 {
			t.Errorf("%s: the replica's ledger has height %d, expected 0", name, height)
		}
	}
}
