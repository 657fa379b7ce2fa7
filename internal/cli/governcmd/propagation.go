package governcmd

import (
	"context"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

// reportPropagation does nothing unless draft, which is the entry at index, is a redaction or revokes a client's access.
// It waits for at most governance.EvidenceLease, and prints from when the entry holds on all validators.
func reportPropagation(ctx context.Context, app *console.Application, cluster *client.Client, draft *governance.Draft, index uint64) error {
	subject, lease := "redaction", governance.EvidenceLease
	if draft.Signed.GetAction().GetRedaction() == nil {
		if !governance.RevokesAccess(draft.Before.Log, draft.After.Log) {
			return nil
		}
		subject, lease = "revocation", governance.MaxEntryLease
	}
	receivedAt := time.Now()
	unconfirmed := audit.WaitForExecution(ctx, cluster, index, receivedAt.Add(governance.EvidenceLease))
	if len(unconfirmed) == 0 {
		return app.PrintNote(fmt.Sprintf("the %s holds on all validators", subject))
	}
	expiry := receivedAt.Add(lease + time.Second).UTC().Format(time.RFC3339) // The format rounds down.
	return app.PrintNote(fmt.Sprintf("validators %q have not confirmed the %s; it holds there from %s on, when their read leases have expired, unless they run with --read-only",
		unconfirmed, subject, expiry))
}
