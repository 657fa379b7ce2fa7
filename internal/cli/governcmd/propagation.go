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

const confirmationTimeout = 5 * time.Second

// reportPropagation does nothing unless draft, which is the entry at index, revokes a client's access.
// It waits for at most confirmationTimeout, and prints from when the entry holds on all validators.
func reportPropagation(ctx context.Context, app *console.Application, cluster *client.Client, draft *governance.Draft, index uint64) error {
	if !governance.RevokesAccess(draft.Before.Log, draft.After.Log) {
		return nil
	}
	receivedAt := time.Now()
	unconfirmed := audit.WaitForExecution(ctx, cluster, index, receivedAt.Add(confirmationTimeout))
	if len(unconfirmed) == 0 {
		return app.PrintNote("the revocation holds on all validators")
	}
	expiry := receivedAt.Add(governance.MaxEntryLease + time.Second).UTC().Format(time.RFC3339) // The format rounds down.
	return app.PrintNote(fmt.Sprintf("validators %q have not confirmed the revocation; it holds there from %s on, when their read leases have expired, unless they run with --read-only",
		unconfirmed, expiry))
}
