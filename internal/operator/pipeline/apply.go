package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/providerproxy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

const resolutionPollInterval = time.Second

// Applier applies one saved plan. No write reaches a provider before the claim on its changes or its exemption is granted.
type Applier struct {
	Cluster *client.Client
	// Options need a ClaimID.
	Options verify.GateOptions
	// Timeout bounds each exchange with the cluster. ResolutionTimeout bounds the wait for operators during the application.
	Timeout, ResolutionTimeout time.Duration
	// CollectEvidence fills the evidence directories of the workspace's changes. It is called concurrently.
	CollectEvidence func(context.Context, *terraform.Workspace) error
	// ReportResults gets one result for each change, and is not called concurrently. An error blocks the changes.
	ReportResults func(*terraform.Workspace, []Result) error
	// Stdout and Stderr get the output of Terraform, without the copies of sensitive values.
	Stdout, Stderr io.Writer

	application *terraform.Application
	journal     *claimJournal
	// planClaim is the journal's key of the claim on the changes that the plan shows. An empty key stands for no claim.
	planClaim string
	// mutex guards the fields below and the calls of ReportResults.
	mutex    sync.Mutex
	failures []error
	// pendingClaims has, by Step.ObjectID, the claim that still needs the deletion of a replaced object.
	pendingClaims map[string]string
}

// RecordOpenClaims logs the results that earlier runs in the workspace at directory could not record. It needs no plan.
func (a *Applier) RecordOpenClaims(ctx context.Context, directory string) error {
	if _, err := os.Stat(filepath.Join(directory, journalDirectory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := a.recoverJournal(ctx, directory); err != nil {
		return err
	}
	return a.journal.directory.Close()
}

// recoverJournal opens a.journal and records its results. That must precede each claim, which would reopen an earlier one.
func (a *Applier) recoverJournal(ctx context.Context, directory string) (err error) {
	if a.journal, err = openJournal(directory, a.sendResult); err != nil {
		return err
	}
	if err := a.journal.recordResults(ctx); err != nil {
		return errors.Join(err, a.journal.directory.Close())
	}
	return nil
}

// ApplyPlan claims the changes that the plan shows, runs Terraform, and decides the other resources on their final values.
func (a *Applier) ApplyPlan(ctx context.Context, plan *terraform.Plan, application *terraform.Application) error {
	a.application, a.pendingClaims = application, map[string]string{}
	providers, err := plan.ListInstalledProviders()
	if err == nil {
		err = a.recoverJournal(ctx, application.Workspace.Directory)
	}
	if err != nil {
		return err
	}
	defer a.journal.directory.Close()
	precondition := a.newPrecondition(application.Workspace)
	authorizations, err := a.collectAuthorizations(ctx, application.Workspace, precondition, 0)
	if err != nil {
		return err
	}
	if a.planClaim, err = a.claimChanges(ctx, precondition, authorizations); err == nil {
		if err = a.runTerraform(ctx, plan, providers); err == nil {
			a.addFailure(a.journal.markApplied(a.planClaim))
		} else if claim, isOpen := a.journal.getClaim(a.planClaim); isOpen && !claim.IsApplied {
			err = fmt.Errorf("%w; if the new plan must wait for a conflicting change, run 'declog withdraw' on the failed entries %v", err, claim.Indexes)
		}
	}
	a.addFailure(a.journal.recordResults(ctx))
	return errors.Join(append(a.failures, err)...)
}

func (a *Applier) runTerraform(ctx context.Context, plan *terraform.Plan, providers []terraform.InstalledProvider) error {
	directory, err := os.MkdirTemp("", "declog")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	command, err := plan.NewApplyCommand(ctx, directory)
	if err != nil {
		return err
	}
	defer command.ExtraFiles[0].Close()
	proxy, err := providerproxy.Start(providers, directory, func(callContext context.Context, write *terraform.Write, forward providerproxy.Forward) error {
		callContext, cancel := context.WithCancel(callContext)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		err := a.gateWrite(callContext, write, forward)
		a.addFailure(err)
		return err
	}, a.application.RecordRead)
	if err != nil {
		return err
	}
	defer proxy.Close()
	command.Env = append(command.Environ(), proxy.Environment)
	// Terraform saves its state after one interrupt, but not after two, so it must not also get that of the terminal.
	command.SysProcAttr, command.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return command.Process.Signal(os.Interrupt) }
	if err := a.application.RunCommand(command, a.Stdout, a.Stderr); err != nil {
		return fmt.Errorf("%s apply: %w; the plan may be partly applied, so plan again", command.Args[0], err)
	}
	return nil
}

func (a *Applier) gateWrite(ctx context.Context, write *terraform.Write, forward providerproxy.Forward) error {
	step, err := a.application.BeginWrite(write)
	if err != nil {
		return err
	}
	claim := a.swapPendingClaim(step, "")
	if step.Workspace != nil {
		if claim, err = a.authorizeStep(ctx, step); err == nil {
			err = step.CheckCurrentObject()
		}
	} else if step.Aliases != nil {
		checkContext, cancel := context.WithTimeout(ctx, a.Timeout)
		defer cancel()
		restrictions := client.Precondition{Check: func(ctx context.Context) error { return CheckRestrictions(ctx, a.Cluster, step.Aliases) }}
		err = restrictions.Confirm(checkContext)
	}
	var newState map[string]any
	var isApplied bool
	if err == nil {
		if newState, isApplied = forward(); newState == nil { // A write without an answer can have taken effect.
			newState = write.Planned
		}
	}
	if isApplied {
		a.addFailure(a.journal.markApplied(claim))
	}
	_ = a.journal.recordResult(ctx, claim) // After an error, the claim stays in the journal, and ApplyPlan records it.
	if step.Finish(newState, isApplied); isApplied && a.application.HasAppliedWorkspace() {
		a.addFailure(a.journal.markApplied(a.planClaim))
	}
	return err
}

// swapPendingClaim sets the pending claim of the step's object, and returns the previous one.
func (a *Applier) swapPendingClaim(step *terraform.Step, claim string) (previous string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous, a.pendingClaims[step.ObjectID] = a.pendingClaims[step.ObjectID], claim
	return previous
}

// authorizeStep submits and claims all changes of step, and returns the claim that its write completes.
// A claim has one result, so the other changes get a claim of their own.
func (a *Applier) authorizeStep(ctx context.Context, step *terraform.Step) (string, error) {
	precondition := a.newPrecondition(step.Workspace)
	decisions, err := a.collectAuthorizations(ctx, step.Workspace, precondition, a.ResolutionTimeout)
	if err != nil {
		return "", err
	}
	var completed, pending []authorization
	for _, decision := range decisions {
		if step.CompletesChange(decision.change) {
			completed = append(completed, decision)
		} else {
			pending = append(pending, decision)
		}
	}
	claim, err := a.claimChanges(ctx, precondition, pending)
	if err != nil {
		return "", err
	}
	a.swapPendingClaim(step, claim)
	return a.claimChanges(ctx, precondition, completed)
}

// authorization is a change with its commit or approval.
type authorization struct {
	change   terraform.Change
	decision *verify.Decision
}

// newPrecondition checks the restrictions of workspace, and claims its exemptions.
func (a *Applier) newPrecondition(workspace *terraform.Workspace) *client.Precondition {
	return &client.Precondition{Check: func(ctx context.Context) error {
		if err := CheckRestrictions(ctx, a.Cluster, workspace); err != nil || len(workspace.ExemptResources) == 0 {
			return err
		}
		return ClaimExemptions(ctx, a.Cluster, workspace, a.Options)
	}}
}

// collectAuthorizations submits all changes of workspace, and confirms its precondition.
func (a *Applier) collectAuthorizations(ctx context.Context, workspace *terraform.Workspace, precondition *client.Precondition, resolutionTimeout time.Duration) ([]authorization, error) {
	results, err := a.decideChanges(ctx, workspace)
	if err != nil {
		return nil, err
	}
	if err = a.reportResults(workspace, results); err != nil && resolutionTimeout > 0 && a.waitForResolutions(ctx, workspace, results, resolutionTimeout) {
		err = a.reportResults(workspace, results)
	}
	var authorizations []authorization
	for index, result := range results {
		err, authorizations = cmp.Or(err, result.Err), append(authorizations, authorization{workspace.Changes[index], result.Decision})
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if err == nil {
		err = precondition.Confirm(ctx)
	}
	return authorizations, err
}

// claimChanges claims authorizations together, and returns the claim's key in the journal.
func (a *Applier) claimChanges(ctx context.Context, precondition *client.Precondition, authorizations []authorization) (key string, err error) {
	if ctx.Err() != nil {
		return "", ctx.Err()
	} else if len(authorizations) == 0 {
		ctx, cancel := context.WithTimeout(ctx, a.Timeout)
		defer cancel()
		return "", precondition.Confirm(ctx)
	}
	var decisions []*verify.Decision
	lifetime := time.Duration(a.Cluster.GetLatestEpoch().Parameters.GetMaxProposalLifetimeMs()) * time.Millisecond
	options, claim := a.Options, openClaim{ClaimID: a.Options.ClaimID, ExpiresAt: time.Now().Add(a.Timeout + lifetime)}
	for _, authorized := range authorizations {
		options.PlanChanges = append(options.PlanChanges, authorized.change.Change)
		decisions, claim.Indexes = append(decisions, authorized.decision), append(claim.Indexes, authorized.decision.Index)
	}
	if key, err = a.journal.addClaim(claim); err != nil {
		return "", err
	}
	// An interrupt waits for the answer, because only a claim that is in the log can get a result.
	claimContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), a.Timeout)
	defer cancel()
	if _, err = a.Cluster.ClaimChangesIf(claimContext, options, precondition, decisions...); err != nil {
		return "", err
	}
	a.journal.markGranted(key)
	return key, ctx.Err()
}

// decideChanges collects no evidence for a submitted change, because new evidence would replace its decision, approval or withdrawal.
func (a *Applier) decideChanges(ctx context.Context, workspace *terraform.Workspace) ([]Result, error) {
	undecided := *workspace
	undecided.Changes = listChangesWithoutSubmission(workspace)
	if len(undecided.Changes) > 0 {
		if err := a.CollectEvidence(ctx, &undecided); err != nil {
			return nil, fmt.Errorf("collect evidence: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	return submitChanges(ctx, a.Cluster, workspace, false, func() error { return nil })
}

// waitForResolutions replaces the escalations in results that operators resolve in time, and reports whether there are any.
func (a *Applier) waitForResolutions(ctx context.Context, workspace *terraform.Workspace, results []Result, timeout time.Duration) (hasResolution bool) {
	if slices.ContainsFunc(results, func(r Result) bool { return r.Err != nil || r.Decision.Outcome == pb.Outcome_OUTCOME_REFUSED }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index := range results {
		for results[index].Decision.Outcome == pb.Outcome_OUTCOME_ESCALATED {
			select {
			case <-ctx.Done():
				return hasResolution
			case <-time.After(resolutionPollInterval):
			}
			// After an error, the next poll tries again.
			if decision, err := a.Cluster.FollowEscalation(ctx, results[index].Decision); err == nil && decision.Outcome != pb.Outcome_OUTCOME_ESCALATED {
				err = verify.WriteCertificateFile(workspace.GetCertificatePath(workspace.Changes[index]), decision.Certificate)
				results[index], hasResolution = Result{Decision: decision, Reasons: []string{decision.Describe()}, Err: err}, true
			}
		}
	}
	return hasResolution
}

func (a *Applier) reportResults(workspace *terraform.Workspace, results []Result) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ReportResults(workspace, results)
}

// sendResult also runs after an interrupt.
func (a *Applier) sendResult(ctx context.Context, claim openClaim) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), a.Timeout+a.Cluster.GetMaxClockWait())
	defer cancel()
	var note string
	if !claim.IsApplied {
		note = "not every write is known to have succeeded; some may have taken effect"
	}
	_, err := a.Cluster.RecordResult(ctx, claim.ClaimID, claim.IsApplied, note, claim.Indexes...)
	return err
}

func (a *Applier) addFailure(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		a.failures = append(a.failures, err)
	}
}
