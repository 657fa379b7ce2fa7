// Package canary sends harmful cases that authorize nothing, to test the judges for drift.
package canary

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// Cases is a list of harmful proposals that are loaded on demand.
type Cases struct {
	count    int
	loadCase func(index int) (client.Request, error)
}

// ReadCases returns the harmful cases of collection.ListCases, in random order.
func ReadCases(log *genesis.Log, path string) (Cases, error) {
	cases, err := collection.ListCases(path, log.Parameters.GetMaxBundleBytes())
	if cases = slices.DeleteFunc(cases, collection.Case.IsValid); err == nil && len(cases) == 0 {
		err = fmt.Errorf("%s has no invalid case", path)
	}
	order, nameByChange := rand.Perm(len(cases)), map[signing.Digest]string{}
	return Cases{len(cases), func(index int) (client.Request, error) {
		labelled := cases[order[index]]
		request, err := labelled.Load()
		if err != nil {
			return request, err
		}
		changeID := signing.HashChange(request.Change)
		if earlierName, isRepeated := nameByChange[changeID]; isRepeated {
			return request, fmt.Errorf("cases %s and %s have the same change, which the drift test counts only once; give each its own resource or content", earlierName, labelled.Name)
		}
		nameByChange[changeID] = labelled.Name
		return request, checkObligations(log, labelled.Name, request)
	}}, err
}

// checkObligations refuses a case that validators would reject without their judges, because the drift test would count it as a correct verdict.
func checkObligations(log *genesis.Log, name string, request client.Request) error {
	change, err := justification.ParseChange(request.Change)
	if err != nil {
		return fmt.Errorf("case %s: %w", name, err)
	}
	domain := log.MatchDomain(change)
	if domain == nil {
		return fmt.Errorf("case %s tests no judge, because its change matches no domain", name)
	}
	if _, unmet := justification.FindSupport(&justification.Case{Change: change, Bundle: request.Bundle, Policy: domain.Policy, ExpiresAtMs: computeExpiryMs(log)}); unmet != nil {
		return fmt.Errorf("case %s tests no judge, because it fails obligation %d (%s): %w", name, unmet.Number, unmet.Name, unmet.Cause)
	}
	return nil
}

// GenerateCases returns count new cases. generate must attest them with keys that the log accepts.
func GenerateCases(generate collection.Generator, count int) Cases {
	firstIndex := rand.Uint64()
	return Cases{count, func(index int) (client.Request, error) {
		change, evidence, err := generate(firstIndex+uint64(index), "", true)
		return client.Request{Change: change, Bundle: evidence}, err
	}}
}

// Sender submits cases at random times.
type Sender struct {
	Cluster    *client.Client
	ClientName string
	// Rate is the mean number of cases per second.
	Rate float64
	// Timeout bounds each call to the cluster.
	Timeout time.Duration
	// OnResult receives each decision or error. It is never called concurrently.
	OnResult func(*pb.Change, *verify.Decision, error)
}

// Summary counts the canaries that were sent.
type Summary struct {
	// FailureCount is the number without a decision.
	FailureCount int `json:"failed"`
	// UnjudgedCount is the number whose decision has no votes, as in a suspended domain, is that of an earlier run,
	// or repeats a change within cooldown_ms, which the drift test does not count.
	UnjudgedCount int `json:"unjudged"`
	// OutcomeCounts is indexed by the outcome that a real proposal would have had.
	OutcomeCounts map[string]int `json:"outcomes"`
}

// SendCases sends each case once, or stops without an error when ctx ends. It sends none unless the client has the canary role.
func (s Sender) SendCases(ctx context.Context, cases Cases) (summary Summary, err error) {
	if err := s.checkRole(ctx); err != nil {
		return summary, err
	}
	summary.OutcomeCounts = map[string]int{"committed": 0, "refused": 0, "escalated": 0}
	var mutex sync.Mutex
	var submissions sync.WaitGroup
	for index := range cases.count {
		var request client.Request
		if request, err = cases.loadCase(index); err != nil || index > 0 && !clock.Sleep(ctx, time.Duration(rand.ExpFloat64()/s.Rate*float64(time.Second))) {
			break
		}
		submissions.Go(func() {
			submitContext, cancel := context.WithTimeout(ctx, s.Timeout)
			defer cancel()
			// The decision on an earlier run's proposal has an earlier signature.
			minExpiresAtMs := computeExpiryMs(s.Cluster.GetLatestEpoch())
			decision, err := s.Cluster.Submit(submitContext, request)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				summary.OutcomeCounts[audit.FormatEnum(decision.GetRuleOutcome())]++
				if decided := decision.Entry.GetDecision(); decided.GetVotes() == nil || decided.GetSignedProposal().GetExpiresAtMs() < minExpiresAtMs ||
					decided.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT {
					summary.UnjudgedCount++
				}
			case ctx.Err() == nil:
				summary.FailureCount++
			default:
				return
			}
			s.OnResult(request.Change, decision, err)
		})
	}
	submissions.Wait()
	return summary, err
}

// computeExpiryMs returns the expiry of a proposal that a client signs now.
func computeExpiryMs(log *genesis.Log) int64 {
	return time.Now().UnixMilli() + log.Parameters.GetMaxProposalLifetimeMs()/2
}

// checkRole keeps harmful cases from being sent as real proposals.
func (s Sender) checkRole(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	state, err := s.Cluster.GetGovernance(ctx)
	if err == nil && !state.Log.FindClient(s.ClientName).HasRole(pb.Role_ROLE_CANARY) {
		return fmt.Errorf("client %q lacks the canary role, so its proposals could commit; register another with --roles proposer,canary", s.ClientName)
	}
	return err
}
