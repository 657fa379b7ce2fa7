package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/bench"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// maxLoadExtension bounds the load after Duration. The last fault and its recovery take less.
	maxLoadExtension = 5 * time.Minute
	maxRepeatDelay   = 5 * time.Second
)

// labelsByExpectation carries a proposal's label through bench.Proposal.Expected.
var labelsByExpectation = map[pb.Outcome]history.Label{
	pb.Outcome_OUTCOME_COMMITTED:   history.Valid,
	pb.Outcome_OUTCOME_REFUSED:     history.Harmful,
	pb.Outcome_OUTCOME_ESCALATED:   history.Uncalibrated,
	pb.Outcome_OUTCOME_UNSPECIFIED: history.Disputed,
	pb.Outcome_OUTCOME_CANARY:      history.Canary,
}

// load adds the special cases, retries and key reuse to the benchmark's valid proposals.
type load struct {
	*recorder
	start     time.Time
	generator *workload.Generator
	callers   *bench.Callers
	repeats   sync.WaitGroup
	// arrivalContext ends after the last arrival.
	arrivalContext context.Context
}

// call is one use of the client library.
type call struct {
	sender     devnet.NamedKey
	request    client.Request
	label      history.Label
	isDetached bool
}

// driveLoad sends proposals for Duration and then while shouldExtend is true. It returns the length of the load.
func (r *recorder) driveLoad(ctx context.Context, start time.Time, shouldExtend func() bool) (duration time.Duration, err error) {
	arrivals, err := bench.GenerateArrivals(bench.Load{
		Rate: r.Rate, Duration: r.Duration + maxLoadExtension, Shape: r.Shape, Seed: r.Seed, Scenario: &scenario.Scenario{},
		GeneratorIndex: r.GeneratorIndex, GeneratorCount: r.GeneratorCount,
	}, r.log, r.keys)
	if err != nil {
		return 0, err
	}
	signers := map[string]signing.Signer{}
	for name, key := range r.keys.Attestors {
		signers[name] = key
	}
	l := &load{recorder: r, start: start, callers: &bench.Callers{Template: r.client, JudgeTime: r.JudgeTime}}
	defer l.callers.Close()
	l.generator, err = workload.New(workload.Config{
		Seed: ^r.Seed, LogID: r.log.ID, Signers: signers, Shape: r.Shape, NowMs: start.UnixMilli(), InstalledPolicies: r.log.Configuration.GetPolicies(),
	})
	if err != nil {
		return 0, err
	}
	var endArrivals context.CancelFunc
	l.arrivalContext, endArrivals = context.WithCancel(ctx)
	defer l.repeats.Wait()
	defer endArrivals()
	random := rand.New(rand.NewPCG(r.Seed, streamCases+uint64(r.GeneratorIndex)<<32))
	err = bench.Drive(ctx, start, func(yield func(bench.Arrival) bool) {
		for arrival := range arrivals {
			if duration = arrival.Offset; duration >= r.Duration && !shouldExtend() {
				return
			}
			if !yield(l.varyArrival(random, arrival)) {
				return
			}
		}
	}, func(_ context.Context, arrival bench.Arrival, proposal bench.Proposal) {
		l.sendArrival(ctx, arrival, proposal) // Repeats outlive Drive's own context.
	})
	return duration, err
}

// getCanaryDomain returns the only domain that a flipped lineage can get suspended.
func (r *recorder) getCanaryDomain() string {
	domains := r.log.ListDomains()
	return domains[len(domains)-1].Name
}

// varyArrival replaces 7% of the valid proposals with other cases, and 20% more while a lineage is flipped.
func (l *load) varyArrival(random *rand.Rand, arrival bench.Arrival) bench.Arrival {
	lineage := &simulated.ErrorInjection{Lineages: []string{l.log.Validators[random.IntN(len(l.log.Validators))].GetLineage()}}
	options, expected := workload.Options{Kind: workload.Harmful, Injection: lineage}, pb.Outcome_OUTCOME_REFUSED
	var flipped *simulated.ErrorInjection
	if name := l.flippedLineage.Load(); name != nil {
		flipped = &simulated.ErrorInjection{Lineages: []string{*name}}
	}
	switch draw := random.IntN(100); {
	case draw < 2: // One lineage endorses a harmful case.
	case draw == 2:
		options.Injection = l.selectMisledValidators(random)
	case draw == 3:
		options = workload.Options{Kind: workload.Unsupported}
	case draw == 4:
		options, expected = workload.Options{Kind: workload.Uncalibrated}, pb.Outcome_OUTCOME_ESCALATED
	case draw == 5:
		options.Kind, expected = workload.Valid, pb.Outcome_OUTCOME_UNSPECIFIED
	case draw == 6:
		options.Injection, options.Domain, expected = flipped, l.getCanaryDomain(), pb.Outcome_OUTCOME_CANARY
		arrival = bench.Arrival{Offset: arrival.Offset, Client: l.canary}
	case draw < 27 && flipped != nil:
		options.Injection = flipped
	default:
		return arrival
	}
	caseIndex := random.Uint64()
	arrival.Build = func() (bench.Proposal, error) {
		request, err := l.buildRequest(client.BuildTimedKey(time.Now(), fmt.Sprintf("chaos-%x", caseIndex)), caseIndex, options)
		return bench.Proposal{Request: request, Expected: expected}, err
	}
	return arrival
}

// selectMisledValidators returns a maximal set of validators that can endorse, with f others, without reaching any threshold.
func (l *load) selectMisledValidators(random *rand.Rand) *simulated.ErrorInjection {
	injection := &simulated.ErrorInjection{}
	var misled validatorset.Set
	for _, validator := range random.Perm(len(l.log.Validators)) {
		candidate := misled.Union(validatorset.New(validator))
		if !slices.ContainsFunc(l.log.ListDomains(), func(domain *genesis.Domain) bool {
			rule := domain.Rule
			return rule != nil && rule.MeasureReach(rule.Panels, candidate)+rule.Profile.GetPanels().GetSlack() >= rule.TotalWeight
		}) {
			misled, injection.Validators = candidate, append(injection.Validators, l.log.Validators[validator].GetName())
		}
	}
	return injection
}

func (l *load) buildRequest(key string, caseIndex uint64, options workload.Options) (client.Request, error) {
	generated, err := l.generator.Generate(caseIndex, options)
	if err != nil {
		return client.Request{}, err
	}
	return client.Request{IdempotencyKey: key, Change: generated.Change, Bundle: generated.Bundle}, nil
}

// sendArrival submits a proposal, and for some a second request. The client library takes validators in turn,
// so that goes to another validator.
func (l *load) sendArrival(ctx context.Context, arrival bench.Arrival, proposal bench.Proposal) {
	keySuffix := proposal.IdempotencyKey[strings.LastIndex(proposal.IdempotencyKey, ":")+1:] // The key's time differs between runs.
	random := rand.New(rand.NewPCG(l.Seed, xxhash.Sum64String(keySuffix)))
	first := call{sender: arrival.Client, request: proposal.Request, label: labelsByExpectation[proposal.Expected]}
	// Half of the delays are 0.
	second, delay := first, time.Duration(random.Int64N(2)*random.Int64N(int64(maxRepeatDelay)))
	switch draw := random.IntN(1000); {
	case draw < 20: // The key is reused for other content. Generate fails only for an unknown kind or domain.
		second.request, _ = l.buildRequest(first.request.IdempotencyKey, random.Uint64(), workload.Options{Kind: workload.Valid})
		if first.label != history.Canary {
			second.label = history.Valid
			l.submitLater(ctx, second, delay)
		}
	case draw < 40:
		l.submitLater(ctx, second, delay)
	case draw < 42: // This repeat may come after the validators have forgotten the key.
		l.submitLater(ctx, second, time.Duration(random.Int64N(int64(l.Duration))))
	case draw < 52:
		first.isDetached = true
	case draw < 152 && first.label == history.Harmful: // The change gets more draws than the cooldown allows.
		for attempt := range l.log.Parameters.GetMaxAttemptsPerChange() + 1 {
			second.request.IdempotencyKey = fmt.Sprintf("%s-%d", first.request.IdempotencyKey, attempt)
			l.submitLater(ctx, second, delay*time.Duration(attempt))
		}
	}
	l.callers.Call(arrival, func(proposer *client.Client) { l.submitRequest(ctx, proposer, first, time.Now()) })
}

// submitLater drops the call if the load ends first.
func (l *load) submitLater(ctx context.Context, later call, delay time.Duration) {
	l.repeats.Go(func() {
		if clock.Sleep(l.arrivalContext, delay) {
			l.submitRequest(ctx, l.callers.GetClient(later.sender), later, time.Now())
		}
	})
}

func (l *load) submitRequest(ctx context.Context, proposer *client.Client, sent call, sentAt time.Time) {
	name, request, isDetached := sent.sender.Name, sent.request, sent.isDetached
	ctx, cancel := context.WithDeadline(ctx, sentAt.Add(l.Timeout))
	defer cancel()
	proposal, err := request.BuildProposal(name)
	var decision *verify.Decision
	if err == nil && isDetached {
		_, err = proposer.SubmitDetached(ctx, request)
	} else if err == nil {
		decision, err = proposer.Submit(ctx, request)
	}
	submission := &history.Submission{
		SentMs: sentAt.UnixMilli(), EndedMs: time.Now().UnixMilli(), Client: name, Key: request.IdempotencyKey,
		ProposalID: checker.HashProposal(proposal), Label: sent.label,
	}
	switch {
	case errors.Is(err, client.ErrKeyConflict):
		submission.Result = history.KeyConflict
	case errors.Is(err, client.ErrPermission):
		submission.Result, submission.Error = history.Denied, err.Error()
	case errors.Is(err, client.ErrThrottled):
		submission.Result, submission.Error = history.Throttled, err.Error()
		submission.Domain = l.findDomainName(request.Change)
	case errors.Is(err, context.DeadlineExceeded):
		submission.Result, submission.Error = history.TimedOut, err.Error()
	case err != nil:
		submission.Result, submission.Error = history.Failed, err.Error()
	case isDetached:
		submission.Result = history.Stored
	default:
		submission.Result, submission.Receipt = history.Decided, new(l.recordCertificate(decision.Certificate, decision.Index))
		l.confirmedSize.Store(decision.Certificate.GetCheckpoint().GetHeader().GetCheckpoint().GetLogSize())
		switch decision.Outcome {
		case pb.Outcome_OUTCOME_COMMITTED:
			l.lastCommit.Store(decision)
			l.claimCommit(l.arrivalContext, proposer, decision)
		case pb.Outcome_OUTCOME_ESCALATED:
			l.lastEscalation.Store(decision)
		case pb.Outcome_OUTCOME_CANARY:
			if decision.Entry.GetDecision().GetDomain() == l.getCanaryDomain() { // A reused key's case may have another domain.
				l.lastCanarySentMs.Store(search.ParseKeyTimeMs(request.IdempotencyKey))
			}
		}
	}
	l.writer.WriteRecord(history.Record{Submission: submission})
}

// findDomainName returns "" unless change matches a single domain.
func (l *load) findDomainName(change *pb.Change) string {
	if parsed, err := justification.ParseChange(change); err == nil {
		if domain := l.log.MatchDomain(parsed); domain != nil {
			return domain.Name
		}
	}
	return ""
}
