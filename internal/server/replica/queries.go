package replica

import (
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// GetView returns nil until the replica has recovered and caught up. It is safe for concurrent use.
func (r *Replica) GetView() *execution.View { return r.finalized.GetView() }

// GetLedgerTimeMs returns the ledger time of a recent block. It is safe for concurrent use.
func (r *Replica) GetLedgerTimeMs() int64 { return r.finalized.GetTimeMs() }

// GetGovernance returns the state after the last finalized block. It is safe for concurrent use.
func (r *Replica) GetGovernance() governance.State { return r.finalized.GetGovernance() }

// GetArchive returns the service through which all history is read. It is safe for concurrent use.
func (r *Replica) GetArchive() *archive.Service { return r.archive }

// GetIngress returns the part that admits proposals. It is safe for concurrent use.
func (r *Replica) GetIngress() *ingress.Ingress { return r.ingress }

// GetActionSubmitter returns the part that orders governance actions. It is safe for concurrent use.
func (r *Replica) GetActionSubmitter() *ingress.ActionSubmitter { return r.actions }

// GetClaimSubmitter returns the part that orders claims. It is safe for concurrent use.
func (r *Replica) GetClaimSubmitter() *ingress.ClaimSubmitter { return r.claims }

// IsPending reports whether the proposal is ordered, or admitted by this validator, and not yet decided.
func (r *Replica) IsPending(proposalID signing.Digest) bool {
	return r.finalized.IsPending(proposalID) || r.ingress.HasProposal(proposalID)
}

// GetKeyState reports whether a proposal with the idempotency key keyID is pending, and returns a log size that covers its decisions.
func (r *Replica) GetKeyState(keyID signing.Digest) (isPending bool, logSize uint64) {
	return r.speculative.IsKeyPending(keyID), r.speculative.GetCheckpoint().GetLogSize()
}

// IsAvailable reports whether the proposal is pending and a quorum has stored its evidence.
func (r *Replica) IsAvailable(proposalID signing.Digest) bool {
	return r.finalized.IsAvailable(proposalID)
}

// RetrieveBundle restores the evidence of a decision from the shards in either tier, and runs done on the loop.
func (r *Replica) RetrieveBundle(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	r.retriever.retrieveBundle(entry, done)
}

// GetEndIndexBeforeVersion5 is that of the speculative ledger. It must be called on the loop.
func (r *Replica) GetEndIndexBeforeVersion5() (endIndex uint64, isKnown bool) {
	return r.speculative.GetEndIndexBeforeVersion5()
}
