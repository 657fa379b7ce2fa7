package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// ErrSecret means that a request, a claim or an action's reason holds a secret, or an archive that cannot be scanned. Nothing was sent.
var ErrSecret = secrets.ErrSecret

// loggedEntryTimeout bounds the lookup that precedes ErrSecret, so that a stopped cluster hardly delays that error.
const loggedEntryTimeout = 5 * time.Second

// CheckSecrets returns ErrSecret if the change or an evidence item holds a recognizable credential, or a Terraform plan
// or state, or an excerpt of one. The error names the item and the line, and quotes no value.
func (r Request) CheckSecrets() error { return r.scanForSecrets(context.Background()) }

func (r Request) scanForSecrets(ctx context.Context) error {
	return r.scanWithLimit(ctx, math.MaxInt64, runtime.GOMAXPROCS(0))
}

func (r Request) scanWithLimit(ctx context.Context, maxWorkBytes int64, workerCount int) error {
	var evidence *pb.Evidence
	if r.Bundle != nil {
		evidence = r.Bundle.GetEvidence()
	}
	proposal := &pb.Proposal{
		IdempotencyKey: r.IdempotencyKey, Caller: r.Caller, ExecutionId: r.ExecutionID, Change: r.Change,
	}
	return secrets.NewScanner(ctx, maxWorkBytes, workerCount).ScanProposal(proposal, evidence)
}

// CheckSecrets makes the check with which Submit begins. It is Request.CheckSecrets, but accepts a request that is already decided.
func (c *Client) CheckSecrets(ctx context.Context, request Request) error {
	if proposal, err := request.BuildProposal(c.name); err == nil && c.pool.calls.hasCall(signing.HashProposal(proposal)) {
		return nil
	}
	_, err := c.findDecisionIfSecret(ctx, request, nil)
	return err
}

// maxScansPerIngress makes the scans of a burst alternate between its ingresses, so that all of them work from its start.
const maxScansPerIngress = 4

// countScanSlots leaves a CPU to the uploads and handshakes of a burst, which would otherwise follow all of its scans.
// Those take less than half of its CPU time, so one of only two CPUs would idle.
func countScanSlots() int {
	cpuCount := runtime.GOMAXPROCS(0)
	return max(cpuCount-1, min(cpuCount, 2))
}

// scanInTurn waits for a slot of ingress and one of the pool. ingress may be nil.
func (p *pool) scanInTurn(ctx context.Context, request Request, ingress *endpoint) error {
	if ingress == nil || request.Bundle.GetSize() > smallUploadBytes {
		return request.scanForSecrets(ctx)
	}
	err := runInSlot(ctx, ingress.scanSlots, func() error {
		return runInSlot(ctx, p.scanSlots, func() error { return request.scanInSlot(ctx) })
	})
	if errors.Is(err, secrets.ErrWorkLimit) {
		return request.scanForSecrets(ctx)
	}
	return err
}

// runInSlot calls run while it has an element in slots, unless ctx ends first.
func runInSlot(ctx context.Context, slots chan struct{}, run func() error) error {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
		return run()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scanInSlot bounds the time for which a scan holds a slot.
func (r Request) scanInSlot(ctx context.Context) error {
	return r.scanWithLimit(ctx, 4*smallUploadBytes, 1)
}

// scanBeforeFirstHint uses the CPUs while a new client connects, and so cannot yet divide a burst among ingresses.
// It returns true only if it has scanned request, and found no secret.
func (p *pool) scanBeforeFirstHint(ctx context.Context, request Request) (isClean bool) {
	current := p.current.Load()
	if !current.isSteered() || request.Bundle.GetSize() > smallUploadBytes {
		return false
	}
	p.startDiscovery(ctx, current)
	select {
	case <-current.steering.hasHint:
		return false
	default:
	}
	select {
	case <-current.steering.hasHint:
		return false
	case <-ctx.Done():
		return false
	case p.scanSlots <- struct{}{}:
		defer func() { <-p.scanSlots }()
		return request.scanInSlot(ctx) == nil
	}
}

// findDecisionIfSecret returns nil, nil if request may be sent. An earlier version of the scan may have admitted one that may not.
func (c *Client) findDecisionIfSecret(ctx context.Context, request Request, ingress *endpoint) (*verify.Decision, error) {
	scanErr := c.pool.scanInTurn(ctx, request, ingress)
	if !errors.Is(scanErr, ErrSecret) {
		return nil, scanErr
	}
	submission, err := c.prepareSubmission(request, false)
	if err != nil {
		return nil, scanErr
	}
	decision, err := c.findRecentEntry(ctx, submission.proposalID)
	if errors.Is(err, ErrNotFound) {
		decision, err = c.FindEarlierDecision(ctx, request)
	}
	return selectEntryOrRefusal(decision, err, scanErr)
}

func (c *Client) findRecentEntry(ctx context.Context, id signing.Digest) (*verify.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, loggedEntryTimeout)
	defer cancel()
	return c.fetchDecision(ctx, &pb.GetDecisionRequest{Selector: selectProposal(id), KnownLogSize: c.knownLogSize.Load()}, baseHedgeDelay)
}

func selectEntryOrRefusal(entry *verify.Decision, lookupErr, refusal error) (*verify.Decision, error) {
	switch {
	case lookupErr != nil && !errors.Is(lookupErr, ErrNotFound):
		return nil, fmt.Errorf("%w (the lookup of an earlier submission failed: %s)", refusal, lookupErr.Error())
	case entry == nil:
		return nil, refusal
	}
	return entry, nil
}
