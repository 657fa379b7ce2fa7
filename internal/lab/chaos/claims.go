package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/verify"
)

// claimedCommitShare is the share of the commits that the load claims.
const claimedCommitShare = 0.1

// claimCommit lets two claim IDs compete for some of the commits. Each tries again later, possibly after a withdrawal.
func (l *load) claimCommit(ctx context.Context, proposer *client.Client, decision *verify.Decision) {
	random := rand.New(rand.NewPCG(l.Seed, decision.Index))
	if random.Float64() >= claimedCommitShare {
		return
	}
	for _, claimID := range []string{"first", "second"} {
		delay := time.Duration(random.Int64N(int64(maxRepeatDelay)))
		l.repeats.Go(func() {
			l.recordClaim(ctx, proposer, decision, claimID)
			if clock.Sleep(l.arrivalContext, delay) {
				l.recordClaim(ctx, proposer, decision, claimID)
			}
		})
	}
}

func (l *load) recordClaim(ctx context.Context, proposer *client.Client, decision *verify.Decision, claimID string) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	claim := &history.Claim{Index: decision.Index, ClaimID: claimID, ConfirmedSize: l.confirmedSize.Load()}
	if _, err := proposer.ClaimChanges(ctx, verify.GateOptions{AllowSimulation: true, ClaimID: claimID}, decision); err != nil {
		claim.Error, claim.IsAlreadyClaimed = err.Error(), errors.Is(err, verify.ErrClaimed)
	}
	l.writer.WriteRecord(history.Record{Claim: claim})
}
