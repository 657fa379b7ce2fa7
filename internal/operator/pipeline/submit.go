package pipeline

import (
	"context"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// These bound a plan's pending proposals. They are high because each waits for judges; the client slows down if the cluster asks it to.
	maxPendingCount, maxPendingBytes = 512, 256 << 20
	// maxFullCertificates bounds the concurrent downloads, of megabytes each.
	maxFullCertificates = 16
)

// Result is the answer to one change of a plan. The other fields are valid only if Err is nil.
type Result struct {
	// Decision is the resolution if operators have resolved the change's escalation.
	Decision *verify.Decision
	// Reasons holds the reason for the outcome and, unless it is a commit, the cause of the main objection.
	Reasons []string
	Err     error
}

// SubmitPlan submits every change of the workspace, also after a refusal, so that one run shows all that blocks the plan.
// It stores the certificates, full ones if isFull, and returns one result per change.
func SubmitPlan(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace, isFull bool) ([]Result, error) {
	return submitChanges(ctx, cluster, workspace, isFull, func() error { return storeExemptions(ctx, cluster, workspace) })
}

// submitChanges calls prepare once all evidence has passed its checks.
func submitChanges(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace, isFull bool, prepare func() error) ([]Result, error) {
	// Nothing is submitted unless all evidence is readable and free of secrets. The bundles are read again later, which bounds memory.
	reader := &requestReader{cluster: cluster, workspace: workspace, maxBundleBytes: cluster.GetLatestEpoch().Parameters.GetMaxBundleBytes()}
	sizes, err := reader.measureBundles(ctx)
	if err != nil {
		return nil, err
	}
	if err := prepare(); err != nil {
		return nil, err
	}
	results := make([]Result, len(workspace.Changes))
	var group errgroup.Group
	group.SetLimit(maxPendingCount)
	pendingBytes := semaphore.NewWeighted(maxPendingBytes)
	var fullSlots *semaphore.Weighted
	if isFull {
		fullSlots = semaphore.NewWeighted(maxFullCertificates)
	}
	for index, change := range workspace.Changes {
		group.Go(func() error {
			// It cannot fail. Also after a timeout, submitChange must remove an earlier certificate.
			_ = pendingBytes.Acquire(context.WithoutCancel(ctx), sizes[index])
			defer pendingBytes.Release(sizes[index])
			results[index] = submitChange(ctx, cluster, reader, change, fullSlots)
			return nil
		})
	}
	return results, group.Wait()
}

// submitChange stores a full certificate unless fullSlots is nil.
func submitChange(ctx context.Context, cluster *client.Client, reader *requestReader, change terraform.Change, fullSlots *semaphore.Weighted) Result {
	if err := recordSubmission(reader.workspace, change); err != nil {
		return Result{Err: err}
	}
	// The certificate of an earlier submission must not pass the gate if this one stays undecided.
	path := reader.workspace.GetCertificatePath(change)
	if err := os.RemoveAll(path); err != nil {
		return Result{Err: err}
	}
	request, err := reader.readRequest(ctx, change)
	if err != nil {
		return Result{Err: err}
	}
	decision, err := cluster.Submit(ctx, request)
	if err == nil {
		decision, err = cluster.FollowEscalation(ctx, decision)
	}
	if err == nil && fullSlots != nil {
		if err = fullSlots.Acquire(ctx, 1); err == nil {
			defer fullSlots.Release(1)
			decision, err = cluster.GetFullCertificate(ctx, decision)
		}
	}
	if err != nil {
		return Result{Err: err}
	}
	reasons := []string{decision.Describe()}
	if decision.RejectingWeight > 0 && decision.Outcome != pb.Outcome_OUTCOME_COMMITTED {
		if objections := audit.ListObjections(decision, request.Bundle); len(objections) > 0 {
			reasons = append(reasons, objections[0].Cause)
		}
	}
	return Result{Decision: decision, Reasons: reasons, Err: verify.WriteCertificateFile(path, decision.Certificate)}
}

// formatAddress omits instance keys that hold a credential.
func formatAddress(address string) string {
	if block, _, hasKey := strings.Cut(address, "["); hasKey && secrets.ScanContent([]byte(address)) != nil {
		return block + "[...]"
	}
	return address
}
