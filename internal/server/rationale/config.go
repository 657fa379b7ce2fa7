package rationale

import (
	"iter"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Ledger is the speculative ledger.Ledger, which documents the methods.
// It is at the finalized block in HandleFinalized.
type Ledger interface {
	GetCheckpoint() *pb.Checkpoint
	FindPendingRationales(ballot.Position) *ledger.PendingRationales
	ListPendingRationales() iter.Seq[*ledger.PendingRationales]
	GetRationaleAllowance(author int) ledger.RationaleAllowance
	LacksAnswerOf(proposalID, keyID signing.Digest, validator int) bool
}

// Syncer is an environment.Syncer, which documents the methods.
type Syncer interface {
	GetNextSyncNumber() uint64
	IsSynced(syncNumber uint64) bool
}

// Outbox is a mempool.Outbox, which documents the methods.
type Outbox interface {
	RequestBallot()
	IsSettled(sequence uint64) bool
	GetAttemptQuota() (usedBytes, unusedBytes int)
}

// Config holds the dependencies of an Author and a Holder.
type Config struct {
	*environment.Environment
	Ledger Ledger
	Syncer Syncer
	Outbox Outbox
	// HasUnfinalizedContent reports whether the leader will propose another block without an idle interval.
	HasUnfinalizedContent func() bool
	// GetRoundTrip, if not nil, returns the network's round-trip time to a peer, or 0.
	GetRoundTrip func(peer int) time.Duration
	// InlinesSmallCuts puts the few texts of a light load into the ballot instead of a batch.
	InlinesSmallCuts bool
}
