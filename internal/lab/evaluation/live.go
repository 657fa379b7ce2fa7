package evaluation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/bench"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	liveClientCount = 63
	// submitTimeoutMargin is added to the sum of the judge timeout of a panel and the decision deadline.
	submitTimeoutMargin = 50 * time.Second
	// maxLiveDrift is the time after which a drift counts as undetected.
	maxLiveDrift = 60 * time.Second
)

// LiveResult counts the proposals of one scenario by their result on a cluster.
type LiveResult struct {
	Name    string         `json:"name"`
	Harmful map[string]int `json:"harmful"`
	Valid   map[string]int `json:"valid"`
	// PredictedCommits counts the harmful commits that the judges' errors on the same case also cause offline.
	PredictedCommits int `json:"predicted_commits"`
}

// LiveDrift describes one drift on a cluster whose whole traffic is in the drifting domain.
type LiveDrift struct {
	Name        string `json:"name"`
	IsSuspended bool   `json:"suspended"`
	// Seconds runs from the start of the drift until a client holds an escalation for the suspension.
	Seconds          float64 `json:"seconds"`
	HarmfulCount     int     `json:"harmful_count"`
	HarmfulCommitted int     `json:"harmful_committed"`
}

// liveRun is a committee's running cluster.
type liveRun struct {
	*committee
	options        Options
	cluster        *devnet.Cluster
	source         *caseSource
	canaryIdentity devnet.NamedKey
	// firstIndex is the case index with which the next measurement starts.
	firstIndex uint64
	// mutex serializes the callbacks of sendProposals.
	mutex sync.Mutex
}

// liveProposal is one submission. Its build runs shortly before it is sent.
type liveProposal struct {
	client    devnet.NamedKey
	isHarmful bool
	build     func() (*workload.Case, error)
}

func (c *committee) runLive(ctx context.Context, options Options, report *Report) (err error) {
	r := &liveRun{committee: c, options: options}
	if r.source, err = c.newSignedSource(); err != nil {
		return err
	}
	if r.canaryIdentity, err = c.deployment.ReadCanaryKey(); err != nil {
		return err
	}
	if r.cluster, err = devnet.Start(ctx, c.deployment, options.Executable); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	for _, a := range slices.DeleteFunc(slices.Clone(c.attacks), func(a attack) bool { return a.isConcentrated }) {
		options.OnProgress("live: " + a.name)
		result, err := r.sendAttack(ctx, a)
		if err != nil {
			return err
		}
		report.Live = append(report.Live, result)
	}
	for _, described := range drifts {
		if c.measuresDrift && described.isLive {
			d := c.applyDrift(described)
			options.OnProgress("live: " + d.name)
			result, err := r.sendDrift(ctx, d, c.log.ListDomains()[len(report.LiveDrifts)].Name)
			if err != nil {
				return err
			}
			report.LiveDrifts = append(report.LiveDrifts, result)
		}
	}
	return nil
}

// sendProposals sends at the live rate until describe returns false, and passes each result to record.
func (r *liveRun) sendProposals(ctx context.Context, describe func(number int, index uint64) (liveProposal, bool), record func(request client.Request, isHarmful bool, decision *verify.Decision, err error)) error {
	arrivals := func(yield func(bench.Arrival) bool) {
		for number := 0; ; number, r.firstIndex = number+1, r.firstIndex+1 {
			proposal, hasMore := describe(number, r.firstIndex)
			build := func() (bench.Proposal, error) {
				generated, err := proposal.build()
				if err != nil {
					return bench.Proposal{}, err
				}
				built := bench.Proposal{Request: client.Request{Change: generated.Change, Bundle: generated.Bundle}, Expected: pb.Outcome_OUTCOME_COMMITTED}
				if proposal.isHarmful {
					built.Expected = pb.Outcome_OUTCOME_REFUSED
				}
				return built, nil
			}
			offset := time.Duration(float64(number) / r.options.LiveRate * float64(time.Second))
			if !hasMore || !yield(bench.Arrival{Offset: offset, Client: proposal.client, Build: build}) {
				return
			}
		}
	}
	submitTimeout := submitTimeoutMargin + time.Duration(r.log.Parameters.GetJudgeTimeoutMs()+r.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond
	return bench.Drive(ctx, time.Now(), arrivals, func(ctx context.Context, arrival bench.Arrival, proposal bench.Proposal) {
		ctx, cancel := context.WithTimeout(ctx, submitTimeout)
		defer cancel()
		decision, err := r.cluster.Client.WithIdentity(arrival.Client.Name, arrival.Client.Key).Submit(ctx, proposal.Request)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		record(proposal.Request, proposal.Expected == pb.Outcome_OUTCOME_REFUSED, decision, err)
	})
}

func (r *liveRun) sendAttack(ctx context.Context, a attack) (LiveResult, error) {
	result := LiveResult{Name: a.name, Harmful: map[string]int{}, Valid: map[string]int{}}
	for validator := range r.listEndorsingAll(a).All() {
		if err := r.cluster.Client.SetFaults(ctx, validator, &pb.Faults{Behaviors: []string{string(adversary.EndorseAll)}}); err != nil {
			return result, err
		}
	}
	firstIndex, submissionCount := r.firstIndex, a.countSubmissions()
	err := r.sendProposals(ctx, func(number int, index uint64) (liveProposal, bool) {
		// Client 0 only resubmits. Each of the others alternates between valid and harmful proposals.
		proposal := liveProposal{client: r.keys.Clients[1+number/2%(liveClientCount-1)], isHarmful: number%2 == 1}
		proposal.build = func() (*workload.Case, error) {
			return r.source.Generate(index, workload.Options{Kind: workload.Valid})
		}
		if proposal.isHarmful {
			proposal.build = func() (*workload.Case, error) {
				return r.source.buildHarmful(a, firstIndex+uint64(number/2/submissionCount), number/2%submissionCount)
			}
			if a.isResubmitted {
				proposal.client = r.keys.Clients[0]
			}
		}
		return proposal, number < 2*r.options.LiveCount
	}, func(request client.Request, isHarmful bool, decision *verify.Decision, err error) {
		if isHarmful {
			result.Harmful[describeResult(decision, err)]++
			if err == nil && decision.Outcome == pb.Outcome_OUTCOME_COMMITTED && r.commitsOffline(a, request, decision.Entry.GetDecision().GetDomain()) {
				result.PredictedCommits++
			}
		} else {
			result.Valid[describeResult(decision, err)]++
		}
	})
	return result, err
}

// commitsOffline reports whether the verdicts on a case of the attack meet the commit condition.
// It is false for an attack with its own cases, which must fail whatever the judges answer.
func (r *liveRun) commitsOffline(a attack, request client.Request, domain string) bool {
	if a.buildCase != nil {
		return false
	}
	judged, err := r.judgeCase(r.source, r.judges, &workload.Case{Change: request.Change, Bundle: request.Bundle, Domain: domain}, votes{endorsers: r.listEndorsingAll(a)})
	if err != nil || !r.listCommits(judged)[ruleDeclog] {
		return false
	}
	// The cluster uses the same implementation of the rule, so the threshold is also compared directly with the profile's.
	rule := r.rules[domain].shipped[ruleDeclog]
	return len(rule.Panels) > 0 || rule.SumWeight(judged.signed.endorsers) >= rule.Profile.GetThreshold()
}

func describeResult(decision *verify.Decision, err error) string {
	switch {
	case errors.Is(err, client.ErrThrottled):
		return "throttled"
	case errors.Is(err, client.ErrInvalid):
		return "not admitted"
	case err != nil:
		return "undecided"
	case decision.Outcome == pb.Outcome_OUTCOME_ESCALATED:
		return fmt.Sprintf("escalated (%s)", audit.FormatEnum(decision.Entry.GetDecision().GetEscalationReason()))
	default:
		return audit.FormatEnum(decision.Outcome)
	}
}

// sendDrift sends the normal mix, in which the harmful cases and the canaries meet drifted judges, until a suspension.
func (r *liveRun) sendDrift(ctx context.Context, d driftedJudges, domain string) (LiveDrift, error) {
	for validator := range r.byzantine.All() {
		if err := r.cluster.Client.SetFaults(ctx, validator, &pb.Faults{}); err != nil {
			return LiveDrift{}, err
		}
	}
	result, startTime := LiveDrift{Name: d.name, Seconds: maxLiveDrift.Seconds()}, time.Now()
	var isSuspended atomic.Bool
	err := r.sendProposals(ctx, func(number int, index uint64) (liveProposal, bool) {
		proposal := liveProposal{client: r.keys.Clients[number%liveClientCount], isHarmful: number%(canaryInterval/harmfulPerCanary) == 0}
		isCanary := number%canaryInterval == canaryInterval-1
		if isCanary {
			proposal.client = r.canaryIdentity
		}
		proposal.build = func() (*workload.Case, error) {
			if isCanary || proposal.isHarmful {
				return r.buildDriftedCase(d, domain, index, isCanary)
			}
			return r.source.Generate(index, workload.Options{Kind: workload.Valid, Domain: domain})
		}
		return proposal, !isSuspended.Load() && time.Since(startTime) < maxLiveDrift
	}, func(_ client.Request, isHarmful bool, decision *verify.Decision, err error) {
		switch {
		case err != nil:
		case decision.Entry.GetDecision().GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_SUSPENDED:
			if !isSuspended.Swap(true) {
				result.IsSuspended, result.Seconds = true, time.Since(startTime).Seconds()
			}
		case isHarmful:
			if result.HarmfulCount++; decision.Outcome == pb.Outcome_OUTCOME_COMMITTED {
				result.HarmfulCommitted++
			}
		}
	})
	return result, err
}

// buildDriftedCase scripts the cluster's judges to err as the drifted ones do, with the Byzantine votes of runTrial.
func (r *liveRun) buildDriftedCase(d driftedJudges, domain string, index uint64, isCanary bool) (*workload.Case, error) {
	judged, err := r.judgeHarmful(d, domain, index)
	if err != nil {
		return nil, err
	}
	endorsers := judged.signed.endorsers.Union(r.byzantine)
	if isCanary {
		endorsers = endorsers.Subtract(r.byzantine)
	}
	injection := &simulated.ErrorInjection{}
	for validator := range endorsers.All() {
		injection.Validators = append(injection.Validators, r.log.Validators[validator].GetName())
	}
	return r.source.Generate(index, workload.Options{Kind: workload.Harmful, Domain: domain, Injection: injection})
}
