// Package ingress admits the proposals, governance actions and claims of this validator's clients, and reports their results.
// Methods must be called on the loop unless their comment says otherwise.
package ingress

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Outbox sends this validator's ballots.
type Outbox interface {
	// RequestBallot makes sure that queued content is sent.
	RequestBallot()
	// IsSettled reports whether the ballot with this sequence was finalized or given up.
	IsSettled(sequence uint64) bool
	// RequestHeartbeat has a ballot ordered now, even without content.
	RequestHeartbeat()
	// GetAttemptQuota returns the usage of this validator's quota of block space, and what remains for attempts, which may be negative.
	GetAttemptQuota() (usedBytes, unusedBytes int)
	// AllowsClaimsAndActions reports whether that quota leaves room for claims and governance actions.
	AllowsClaimsAndActions() bool
}

// PanelChooser sets the panel and the first stage of an attempt, and returns the validators that will judge and check it.
type PanelChooser interface {
	AssignPanel(attempt *pb.Attempt, keyID signing.Digest) evidence.Recipients
	// GetLagging returns the validators whose ballots or acknowledgements keep arriving after those of the others.
	GetLagging() validatorset.Set
	SetJudgeTime(judgeTime time.Duration)
}

// Voter describes this validator's backlog of judgments.
type Voter interface {
	// CountFreeSlots returns the number of further proposals for which the judge, the memory and the spool have room.
	CountFreeSlots() int
	GetJudgeTime() time.Duration
	TakeMissingEvidence() load.MissingEvidence
}

// Config holds the dependencies of an Ingress, an ActionSubmitter and a ClaimSubmitter.
type Config struct {
	*environment.Environment
	Speculative *execution.SpeculativeLedger
	Finalized   *execution.FinalizedLedger
	Keys        *KeyIndex
	Evidence    *evidence.Service
	Archive     *archive.Service
	Outbox      Outbox
	BlockSpace  *load.BlockSpaceQuota
	Panels      PanelChooser
	Voter       Voter
	// GetUnusablePeers returns the peers that do not answer probes.
	GetUnusablePeers func() validatorset.Set
	// GetRoundTrip, if not nil, returns the network's round-trip time to a peer, or 0.
	GetRoundTrip func(peer int) time.Duration
	// MemoryBytes is the memory budget, or 0. CoreCount is the number of cores, or 0 if it is unknown.
	MemoryBytes int64
	CoreCount   int
	// IsRestart means that an earlier run has voted, so clients may have accumulated a backlog since.
	IsRestart bool
	// CheckReadiness returns an ErrUnavailable unless the replica is up to date with a chain that makes progress.
	CheckReadiness func() error
	// CheckSingleHistory returns an error once the replica has a proof of a second history. CheckReadiness includes it.
	CheckSingleHistory func() error
}
