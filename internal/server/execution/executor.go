// Package execution runs blocks through the ledger, and separates the finalized state from the speculative one.
//
// The ledger executes a block once it is certified, so that the certificate which finalizes the block also signs
// its checkpoint. The block's lasting effects wait for Executor.Finalize. A leader also executes its uncertified
// proposals, on a copy of the ledger that nothing else reads; see lookahead.go.
package execution

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Executor is the only writer of the ledgers. Its methods must be called on the loop.
type Executor struct {
	environment *environment.Environment
	speculative *SpeculativeLedger
	finalized   *FinalizedLedger
	prefetcher  prefetcher
	// proposed holds the unfinalized blocks in the order of their storage, so the decoded ones come first.
	proposed []*storedBlock
	// afterDecoding holds the callbacks that wait for decodingCount jobs.
	decodingCount int
	afterDecoding []func()
	// contentHeight is the highest block with attempts or statements.
	contentHeight uint64
	// verified holds the latest finalized blocks of which this process has found every ballot valid.
	verified heightRange
	// lookahead is nil unless the replica leads.
	lookahead *lookahead
}

// ExecutedBlock is a block that the ledger has executed.
type ExecutedBlock struct {
	Batch  *ledger.Batch
	Result *ledger.Result

	parent consensus.Base
}

// New returns an Executor without a ledger. SetLedger must precede any use of its state.
func New(environment *environment.Environment) *Executor {
	speculative := &SpeculativeLedger{}
	finalized := &FinalizedLedger{environment: environment, speculative: speculative}
	return &Executor{
		environment: environment, speculative: speculative, finalized: finalized,
		prefetcher: prefetcher{scheduler: environment.Scheduler, finalized: finalized},
	}
}

// GetSpeculative returns the speculative ledger. The pointer stays valid across SetLedger.
func (e *Executor) GetSpeculative() *SpeculativeLedger { return e.speculative }

// GetFinalized returns the finalized ledger. The pointer stays valid across SetLedger.
func (e *Executor) GetFinalized() *FinalizedLedger { return e.finalized }

// SetLedger continues from a ledger that has executed only finalized blocks.
func (e *Executor) SetLedger(restored *ledger.Ledger) {
	e.speculative.Ledger, e.finalized.speculated = restored, nil
	e.DropLookahead()
	e.finalized.publishGovernance()
}

// SetCertificate records the certificate of the latest signed checkpoint that the ledger has reached, or nil.
func (e *Executor) SetCertificate(certificate *pb.QuorumCertificate) {
	e.finalized.certificate = certificate
}

// Speculate executes the certified child of the last finalized block.
func (e *Executor) Speculate(id signing.Digest, block *pb.Block) *ExecutedBlock {
	executed := &ExecutedBlock{parent: e.finalized.GetBase(), Batch: e.takeBatch(id, block)}
	executed.Result = e.speculative.Execute(block.GetHeader(), executed.Batch)
	e.finalized.speculated = executed
	return executed
}

// Finalize appends the entries of the speculated block to the store.
func (e *Executor) Finalize(id signing.Digest, block *pb.Block) *ExecutedBlock {
	executed, height := e.finalized.speculated, block.GetHeader().GetHeight()
	e.finalized.speculated = nil
	e.dropProposed(height)
	e.recordVerified(height, executed.Batch)
	if executed.Result.Snapshot != nil {
		e.expireLookahead()
	}

	entries, hasAction := make([]storage.Entry, len(executed.Result.Entries)), false
	for offset, entry := range executed.Result.Entries {
		entries[offset] = storage.Entry{Encoded: entry.Encoded, LeafHash: entry.LeafHash, ProposalID: entry.ProposalID, KeyID: entry.KeyID}
		hasAction = hasAction || entry.Entry.GetGovernance() != nil
	}
	e.environment.Store.Finalize(height, id, executed.parent.Checkpoint.GetLogSize(), entries)
	// A concurrent reader that sees the following values must find the block's entries in the store.
	if hasAction {
		e.finalized.publishGovernance()
	}
	e.finalized.timeMs.Store(e.speculative.GetTimeMs())
	e.finalized.finalizedAt = e.environment.GetElapsed()
	return executed
}
