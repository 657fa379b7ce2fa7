package replica

import (
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// fixedFieldBytes bounds the fields that every ballot has, and the announcement of a batch or its few texts.
const fixedFieldBytes = 296 + max(ballot.MaxRationaleBatchBytes, rationale.MaxSmallCutBytes)

// ballotContent implements mempool.Content. It divides a ballot among the parts that have something to order.
type ballotContent struct {
	actions    *ingress.ActionSubmitter
	claims     *ingress.ClaimSubmitter
	ingress    *ingress.Ingress
	voter      *voting.Voter
	archive    *archive.Service
	archiver   *archiver
	prober     *prober
	rationales *rationaleParts
	// startConfirmation must precede the signature of each ballot.
	startConfirmation func(sequence uint64)
}

func (c *ballotContent) HasUnsent(allowsAttempts bool) bool {
	return c.voter.HasUnsent() || c.actions.HasUnsent() || c.claims.HasUnsent() ||
		c.rationales.holder.HasUnsent() || c.rationales.author.HasUnsent() || c.ingress.HasUnsent() && allowsAttempts
}

func (c *ballotContent) HasUnsentAttempts() bool { return c.ingress.HasUnsent() }

func (c *ballotContent) TakeContent(sequence uint64, maxBytes int, allowsAttempts bool) (*pb.Ballot, []ballot.Statement) {
	c.startConfirmation(sequence)
	body := &pb.Ballot{SignedAction: c.actions.TakeUnsent(sequence), RequestsSeal: c.archive.NeedsSeal(), UnusableValidators: c.prober.getReport().Encode()}
	if len(body.SignedAction) > governance.MaxActionBytes { // Any other content could exceed ballot.MaxBytes.
		return body, nil
	}
	body.Credit = c.ingress.TakeCredit()
	body.Segment = c.archiver.takeUnsent(sequence)
	body.RationaleAcknowledgements = c.rationales.holder.TakeAcknowledgements(sequence)
	claims, claimBytes := c.claims.TakeUnsent(sequence)
	contentBytes := maxBytes - fixedFieldBytes - claimBytes - len(body.SignedAction) - len(body.Segment) -
		len(body.RationaleAcknowledgements)
	maxAttemptBytes := contentBytes / 2
	if !allowsAttempts {
		maxAttemptBytes = 0
	}
	attempts, attemptBytes := c.ingress.TakeUnsent(sequence, maxAttemptBytes)
	body.Attempts, body.Claims = attempts, claims
	return body, c.voter.TakeStatements(body, sequence, contentBytes-attemptBytes)
}

func (c *ballotContent) RequeueLost() {
	c.ingress.RequeueLost()
	c.voter.RequeueLost()
	c.rationales.holder.RequeueLost()
}
