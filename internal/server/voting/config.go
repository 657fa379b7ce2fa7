// Package voting turns evidence and judgments into this validator's statements, and chooses the panels of its attempts.
package voting

import (
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// JudgeFunc starts judging a case. It is called on the loop, must not block, and runs done once, on the loop.
// The Voter applies the judge timeout and checks the justification.
// After done without an error, the judge must not read the case, because its memory is reused.
// It must read the evidence through judged.LoadCase. The Voter repeats a call after an error or a version mismatch, and takes other failures as due to the case.
type JudgeFunc func(judged *justification.Case, done func(judge.Judgment, error))

// Outbox sends this validator's ballots.
type Outbox interface {
	// RequestBallot makes sure that queued content is sent.
	RequestBallot()
	// IsSettled reports whether the ballot with this sequence was finalized or given up.
	IsSettled(sequence uint64) bool
}

// Config holds the dependencies of a Voter.
type Config struct {
	*environment.Environment
	Speculative *execution.SpeculativeLedger
	Finalized   *execution.FinalizedLedger
	Syncer      *environment.Syncer
	Outbox      Outbox
	Author      *rationale.Author
	// MemoryBytes is the memory budget, or 0 if none applies.
	MemoryBytes int64
	// CoreCount is the number of cores of the validator, or 0 if that is unknown.
	CoreCount int
	// GetFreeMemoryBytes, if not nil, returns what remains of the memory budget.
	GetFreeMemoryBytes func() int64
	// IsParticipating reports whether the replica may send ballots.
	IsParticipating func() bool
	// IsKeyUnused reports whether the signature cannot lead to a second entry for its idempotency key. It blocks, and runs outside the loop.
	IsKeyUnused func(*pb.SignedProposal) bool
	// ConfirmUndecided extends IsKeyUnused beyond the idempotency window. It is called on the loop, and runs done there.
	ConfirmUndecided func(attempt *pb.Attempt, proposalID signing.Digest, attestedAtMs int64, done func(isUndecided bool))
	// ConfirmShardKept is that of evidence.Config.
	ConfirmShardKept func(attemptID, root signing.Digest, done func(isKept bool))
	// RepairShard receives each entry that was decided without a local shard. isMissed is the result of hasMissedPush.
	RepairShard func(index uint64, isMissed bool)
	Judge       JudgeFunc
	// GetJudgeConcurrency returns the limit on the calls of Judge in progress, or 0.
	GetJudgeConcurrency func() int
	// HasDependentJudgeCalls reports that one call of Judge can delay another, so that none may start before the ledger has counted it.
	HasDependentJudgeCalls bool
	// CancelJudge, if not nil, is called when the result of a call of Judge is no longer needed.
	CancelJudge func(judged *justification.Case)
	// ObserveJudgment receives the result of each call of Judge that was not canceled.
	ObserveJudgment func(judge.Judgment, error)
}
