package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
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
	// Stdout and Stderr get the output of Terraform.
	Stdout, Stderr io.Writer

	application *terraform.Application
	// mutex guards the fields below and the calls of ReportResults.
	mutex    sync.Mutex
	failures []error
	// pendingIndexes has, by Step.ObjectID, the claimed entries that still need the deletion of a replaced object.
	pendingIndexes map[string][]uint64
}

// ApplyPlan claims the changes that the plan shows, runs Terraform, and decides the other resources on their final values.
func (a *Applier) ApplyPlan(ctx context.Context, plan *terraform.Plan, application *terraform.Application) error {
	a.application, a.pendingIndexes = application, map[string][]uint64{}
	providers, err := plan.ListInstalledProviders()
	if err != nil {
		return err
	}
	authorizations, err := a.collectAuthorizations(ctx, application.Workspace, 0)
	if err != nil {
		return err
	}
	indexes, err := a.claimChanges(ctx, authorizations)
	if err != nil {
		return err
	}
	err = a.runTerraform(ctx, plan, providers)
	for _, pending := range a.pendingIndexes {
		a.addFailure(a.recordResult(ctx, pending, false))
	}
	isApplied := err == nil || application.HasAppliedWorkspace()
	a.addFailure(a.recordResult(ctx, indexes, isApplied))
	if !isApplied && len(indexes) > 0 {
		err = fmt.Errorf("%w; if the new plan must wait for a conflicting change, run 'declog withdraw' on the failed entries %v", err, indexes)
	}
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
	command.Env, command.Stdout, command.Stderr = append(command.Environ(), proxy.Environment), a.Stdout, a.Stderr
	// Terraform saves its state after one interrupt, but not after two, so it must not also get that of the terminal.
	command.SysProcAttr, command.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return command.Process.Signal(os.Interrupt) }
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s apply: %w; the plan may be partly applied, so plan again", command.Args[0], err)
	}
	return nil
}

func (a *Applier) gateWrite(ctx context.Context, write *terraform.Write, forward providerproxy.Forward) error {
	step, err := a.application.BeginWrite(write)
	if err != nil {
		return err
	}
	indexes := a.swapPendingIndexes(step, nil)
	if step.Workspace != nil {
		if indexes, err = a.authorizeStep(ctx, step); err == nil {
			err = step.CheckCurrentObject()
		}
	} else if step.Aliases != nil {
		checkContext, cancel := context.WithTimeout(ctx, a.Timeout)
		defer cancel()
		err = CheckRestrictions(checkContext, a.Cluster, step.Aliases)
	}
	var newState map[string]any
	var isApplied bool
	if err == nil {
		if newState, isApplied = forward(); newState == nil { // A write without an answer can have taken effect.
			newState = write.Planned
		}
	}
	a.addFailure(a.recordResult(ctx, indexes, isApplied))
	step.Finish(newState, isApplied)
	return err
}

// swapPendingIndexes sets the pending entries of the step's object, and returns the previous ones.
func (a *Applier) swapPendingIndexes(step *terraform.Step, indexes []uint64) (previous []uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous, a.pendingIndexes[step.ObjectID] = a.pendingIndexes[step.ObjectID], indexes
	return previous
}

// authorizeStep submits and claims all changes of step, and returns the entries that its write completes.
// A claim has one result, so the other changes get a claim of their own.
func (a *Applier) authorizeStep(ctx context.Context, step *terraform.Step) ([]uint64, error) {
	decisions, err := a.collectAuthorizations(ctx, step.Workspace, a.ResolutionTimeout)
	if err != nil {
		return nil, err
	}
	var completed, pending []authorization
	for _, decision := range decisions {
		if step.CompletesChange(decision.change) {
			completed = append(completed, decision)
		} else {
			pending = append(pending, decision)
		}
	}
	indexes, err := a.claimChanges(ctx, pending)
	if err != nil {
		return nil, err
	}
	a.swapPendingIndexes(step, indexes)
	return a.claimChanges(ctx, completed)
}

// authorization is a change with its commit or approval.
type authorization struct {
	change   terraform.Change
	decision *verify.Decision
}

// collectAuthorizations submits all changes of workspace, and claims its exemptions.
func (a *Applier) collectAuthorizations(ctx context.Context, workspace *terraform.Workspace, resolutionTimeout time.Duration) ([]authorization, error) {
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
		err = CheckRestrictions(ctx, a.Cluster, workspace)
	}
	if err == nil && len(workspace.ExemptResources) > 0 {
		err = ClaimExemptions(ctx, a.Cluster, workspace, a.Options)
	}
	return authorizations, err
}

// claimChanges claims authorizations together, and returns the indexes of their entries.
func (a *Applier) claimChanges(ctx context.Context, authorizations []authorization) (indexes []uint64, err error) {
	if len(authorizations) == 0 {
		return nil, nil
	}
	var decisions []*verify.Decision
	options := a.Options
	for _, authorized := range authorizations {
		options.PlanChanges = append(options.PlanChanges, authorized.change.Change)
		decisions, indexes = append(decisions, authorized.decision), append(indexes, authorized.decision.Index)
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if _, err = a.Cluster.ClaimChanges(ctx, options, decisions...); err != nil {
		return nil, err
	}
	return indexes, nil
}

// decideChanges collects no evidence for a change with a certificate, because new evidence would replace its decision or approval.
func (a *Applier) decideChanges(ctx context.Context, workspace *terraform.Workspace) ([]Result, error) {
	undecided := *workspace
	undecided.Changes = slices.DeleteFunc(slices.Clone(workspace.Changes), func(change terraform.Change) bool {
		_, err := os.Stat(workspace.GetCertificatePath(change))
		return err == nil || change.GetAction() == terraform.ActionUnmapped
	})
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

// recordResult also runs after an interrupt.
func (a *Applier) recordResult(ctx context.Context, indexes []uint64, isApplied bool) error {
	if len(indexes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), a.Timeout)
	defer cancel()
	if _, err := a.Cluster.RecordResult(ctx, a.Options.ClaimID, isApplied, "", indexes...); err != nil {
		return fmt.Errorf("record applied = %t for the entries %v of claim %q: %w", isApplied, indexes, a.Options.ClaimID, err)
	}
	return nil
}

func (a *Applier) addFailure(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		a.failures = append(a.failures, err)
	}
}
