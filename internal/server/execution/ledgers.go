package execution

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// SpeculativeLedger is the state after the last executed block, which is certified but may not be finalized.
// Nothing that is irreversible or promised to a client may rely on it, except while a finalized block's effects are applied.
// Its methods must be called on the loop, and only the Executor may execute blocks.
type SpeculativeLedger struct {
	*ledger.Ledger
}

// FinalizedLedger is the state after the last finalized block. Methods must be called on the loop unless their comment says otherwise.
type FinalizedLedger struct {
	environment *environment.Environment
	speculative *SpeculativeLedger
	// speculated is set while the speculative ledger is one block ahead.
	speculated *ExecutedBlock
	// certificate is the latest certified checkpoint that the ledger has reached.
	certificate *pb.QuorumCertificate
	// finalizedAt is the time at which the last block was finalized.
	finalizedAt time.Duration

	governance atomic.Pointer[governance.State]
	timeMs     atomic.Int64
	view       atomic.Pointer[View]
}

// GetBase returns the header and the checkpoint of the last finalized block.
func (f *FinalizedLedger) GetBase() consensus.Base {
	if f.speculated != nil {
		return f.speculated.parent
	}
	return consensus.Base{Header: f.speculative.GetHeader(), Checkpoint: f.speculative.GetCheckpoint()}
}

// GetCheckpoint returns the checkpoint of the last finalized block.
func (f *FinalizedLedger) GetCheckpoint() *pb.Checkpoint { return f.GetBase().Checkpoint }

// GetHeight returns the height of the last finalized block.
func (f *FinalizedLedger) GetHeight() uint64 { return f.GetCheckpoint().GetHeight() }

// GetCertificate returns the certificate of the latest signed checkpoint that the ledger has reached, or nil.
func (f *FinalizedLedger) GetCertificate() *pb.QuorumCertificate { return f.certificate }

// GetGovernance returns the governance state. It is safe for concurrent use.
func (f *FinalizedLedger) GetGovernance() governance.State { return *f.governance.Load() }

// GetTimeMs returns the ledger time, or 0 until this run has finalized a block. It is safe for concurrent use.
func (f *FinalizedLedger) GetTimeMs() int64 { return f.timeMs.Load() }

// FindConfiguration returns a configuration that a finalized block has installed and that is still in use, or nil.
func (f *FinalizedLedger) FindConfiguration(sequence uint64) *genesis.Log {
	if sequence > f.GetGovernance().Log.Sequence {
		return nil
	}
	return f.speculative.FindConfiguration(sequence)
}

// HasEpochEnded reports whether the last block of the epoch is finalized.
func (f *FinalizedLedger) HasEpochEnded() bool {
	return f.speculated == nil && f.speculative.GetNextMembership() != nil
}

// IsPending reports whether the proposal is ordered and has no finalized decision.
func (f *FinalizedLedger) IsPending(proposalID signing.Digest) bool {
	return f.speculative.IsPending(proposalID) || f.IsAwaitingFinality(proposalID)
}

// IsAwaitingFinality reports whether a block that is not yet finalized has decided the proposal.
func (f *FinalizedLedger) IsAwaitingFinality(proposalID signing.Digest) bool {
	return f.speculated != nil && slices.ContainsFunc(f.speculated.Result.Entries, func(entry ledger.Entry) bool { return entry.ProposalID == proposalID })
}

// IsAvailable reports whether the proposal is pending and a finalized block shows that a quorum has stored its evidence.
func (f *FinalizedLedger) IsAvailable(proposalID signing.Digest) bool {
	return f.speculative.IsAvailable(proposalID) && (f.speculated == nil || !slices.ContainsFunc(f.speculated.Result.Available, func(attemptID signing.Digest) bool {
		attempt := f.speculative.FindAttempt(attemptID)
		return attempt != nil && attempt.ProposalID == proposalID
	}))
}

// GetStallDuration returns the time since the replica last finalized a block.
func (f *FinalizedLedger) GetStallDuration() time.Duration {
	return f.environment.GetElapsed() - f.finalizedAt
}

// IsCutOff reports whether the replica has finalized no block for the responsive window. It then sends and forwards
// no ballot: one that arrived after the heal would make commits wait for its author, which must first catch up.
func (f *FinalizedLedger) IsCutOff() bool {
	return f.GetStallDuration() > max(f.environment.GetResponsiveWindow(), 2*f.environment.GetOrderingTimeout())
}

func (f *FinalizedLedger) publishGovernance() {
	state := f.speculative.GetGovernance()
	f.governance.Store(&state)
}
