// Package judge defines the interface between a validator and its reasoning.
package judge

import (
	"context"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Judgment is a judge's output for one case.
type Judgment struct {
	// Vote has no rationale digest; the validator sets it when it stores Rationale.
	Vote *pb.Vote
	// Rationale is optional free text. It never affects a decision.
	Rationale string
	// Version names the model and prompt that produced the vote.
	Version string
	// Usage is zero if the judge does not count tokens, or if no model was called.
	Usage Usage
	// DelegatesCitations makes the validator find the citations of an endorsement. A rejection still names the item that shows the problem.
	// Without it, Vote needs all its citations. Changing it changes which votes count, and so requires a new Version.
	DelegatesCitations bool
	// CheckErr is set only by CheckJudgment, to the reason for which the judge's vote is invalid.
	CheckErr error
}

// Usage counts the tokens of all model requests for one case. It never affects a decision.
type Usage struct{ InputTokens, OutputTokens uint64 }

// Judge assesses a change against its evidence. A validator calls it only if every obligation is met.
// It does not trust the output: it calls CheckJudgment before signing, and abstains if the call fails.
type Judge interface {
	// Judge is called concurrently and must return when ctx is canceled.
	// It must not read c after it has returned, because the validator reuses the memory of the evidence.
	Judge(ctx context.Context, c *justification.Case) (Judgment, error)
}
