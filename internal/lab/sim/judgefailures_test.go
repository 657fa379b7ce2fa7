package sim

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// judgeFailure is the result of each call of one lineage's judges, unless it has neither reason nor err.
type judgeFailure struct {
	reason        pb.AbstentionReason
	err           error
	sparesProbe   bool
	timesOutEarly bool
	liveCallCount int
	// probeDelay is added to the duration of a failed probe, and liveDelay to that of any other failed call.
	probeDelay, liveDelay time.Duration
}

// confirmationProbeCount probes, 100 ms apart, cover less time than those of judge/remote.
const confirmationProbeCount = 8

// attributeError decides as judge/remote does, only from the probes that follow a failed call.
func (f *judgeFailure) attributeError(p *process, probeCount int, judgment judge.Judgment, done func(judge.Judgment, error)) {
	switch {
	case !f.sparesProbe && (f.reason != 0 || f.err != nil):
		p.RunAfter(f.probeDelay, func() { done(judge.Judgment{}, errModelDown) })
	case probeCount == 1:
		done(judgment, nil)
	default:
		p.RunAfter(100*time.Millisecond, func() { f.attributeError(p, probeCount-1, judgment, done) })
	}
}

func runJudgeFailureScenario(t *testing.T, script func(s *lineageScenario, failure *judgeFailure, submit func() *request)) {
	runWithoutHeal(t, func(base *simulation) {
		s, failure := &lineageScenario{simulation: base}, &judgeFailure{}
		s.changesMembership = true
		injectFailure := func(p *process, isProbe bool, startCall voting.JudgeFunc) voting.JudgeFunc {
			return func(c *justification.Case, done func(judge.Judgment, error)) {
				if !slices.Contains(s.lineage, p.node) || failure.reason == 0 && failure.err == nil || isProbe && failure.sparesProbe {
					startCall(c, done)
					return
				}
				if !isProbe {
					failure.liveCallCount++
				}
				judgment, err := judge.Judgment{Vote: judge.NewAbstention(failure.reason)}, failure.err
				delay := time.Millisecond
				if failure.reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT && !failure.timesOutEarly {
					delay = time.Duration(s.log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond
				}
				if isProbe {
					delay += failure.probeDelay
				} else {
					delay += failure.liveDelay
				}
				if isProbe || err != nil || failure.reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH {
					p.RunAfter(delay, func() { done(judgment, err) })
				} else {
					p.RunAfter(delay, func() { failure.attributeError(p, confirmationProbeCount, judgment, done) })
				}
			}
		}
		s.startClusterWithConfig(committee{validatorCount: 16, byzantineCount: 1, lineageCount: 4, hasShippedPolicies: true}, func(p *process, config *replica.Config) {
			config.Judge = injectFailure(p, false, config.Judge)
			config.ProbeJudge = injectFailure(p, true, func(_ *justification.Case, done func(judge.Judgment, error)) {
				p.RunAfter(p.judgeLatency, func() { done(judge.Judgment{}, nil) })
			})
		})
		s.lineage = s.listLineageOf(s.getLeader(s.getTerm() + 1))
		s.runFor(time.Second)
		script(s, failure, func() *request { return s.submit(requestOptions{Options: workload.Options{Domain: domains.Firewall}}) })
	})
}

// limitCallDuration is an agent that gives up on a case after timeout.
func (p *process) limitCallDuration(startCall voting.JudgeFunc, timeout time.Duration) voting.JudgeFunc {
	return func(c *justification.Case, done func(judge.Judgment, error)) {
		var once sync.Once
		startCall(c, func(judgment judge.Judgment, err error) { once.Do(func() { done(judgment, err) }) })
		p.RunAfter(timeout, func() {
			once.Do(func() {
				done(judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT)}, nil)
			})
		})
	}
}

func TestReturningLineageJudgesTheProposalsThatWaited(t *testing.T) {
	t.Parallel()
	for _, reason := range []pb.AbstentionReason{
		pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH,
		pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT,
	} {
		t.Run(reason.String(), func(t *testing.T) {
			runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
				failure.reason = reason
				pending := submit()
				s.runFor(6 * time.Second)
				*failure = judgeFailure{}
				s.checkCommit(pending, commitDeadline, "")
			})
		})
	}
}

func TestCaseOnWhichAWorkingJudgeFailsIsNotRepeated(t *testing.T) {
	t.Parallel()
	for _, reason := range []pb.AbstentionReason{pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT} {
		t.Run(reason.String(), func(t *testing.T) {
			runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
				failure.reason, failure.sparesProbe, failure.timesOutEarly = reason, true, true
				pending := submit()
				pending.mayEscalate = true
				if outcome := pending.waitForOutcome(40 * time.Second); outcome != pb.Outcome_OUTCOME_ESCALATED || failure.liveCallCount != len(s.lineage) {
					s.failf("the outcome is %v after %d failed calls, expected an escalation after %d", outcome, failure.liveCallCount, len(s.lineage))
				}
			})
		})
	}
}

// The judges would endorse the proposal after the restart.
func TestRestartRepeatsAFailedCallOnlyAfterAFailedProbe(t *testing.T) {
	t.Parallel()
	for _, reason := range []pb.AbstentionReason{pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT} {
		for _, isProbeFailing := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/isProbeFailing=%t", reason, isProbeFailing), func(t *testing.T) {
				runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
					failure.reason, failure.sparesProbe, failure.timesOutEarly = reason, true, true
					var requests []*request
					for range 15 { // With isProbeFailing, these calls precede, cause and follow the first failed probe.
						pending := submit()
						pending.mayEscalate, requests = !isProbeFailing, append(requests, pending)
						if s.runFor(100 * time.Millisecond); isProbeFailing && len(requests) == 5 {
							*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE}
						}
					}
					s.runFor(time.Second)
					applyFault(s.lineage, (*node).cutPower, nil)
					*failure = judgeFailure{}
					applyFault(s.lineage, (*node).start, nil)
					for _, pending := range requests {
						if isProbeFailing {
							s.checkCommit(pending, 10*time.Second, "")
						} else if outcome := pending.waitForOutcome(40 * time.Second); outcome != pb.Outcome_OUTCOME_ESCALATED || countJudgeCalls(s.lineage) != 0 {
							s.failf("the outcome is %v after %d repeated calls, expected an escalation without any", outcome, countJudgeCalls(s.lineage))
						}
					}
				})
			})
		}
	}
}

// The judges would endorse the proposal after the outage.
func TestLaterOutageRepeatsNoErrorOnACase(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, sparesProbe: true}
		pending := submit()
		pending.mayEscalate = true
		s.runFor(2 * time.Second)
		*failure = judgeFailure{err: errModelDown}
		s.runFor(6 * time.Second)
		*failure = judgeFailure{}
		if outcome := pending.waitForOutcome(40 * time.Second); outcome != pb.Outcome_OUTCOME_ESCALATED {
			s.failf("the outcome is %v, expected an escalation", outcome)
		}
	})
}

func TestRateLimitExtendsTheDeadline(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		failure.err = &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}
		pending := submit()
		s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond + 5*time.Second)
		*failure = judgeFailure{}
		s.checkCommit(pending, commitDeadline, "")
	})
}

func TestPanelWidensPastRateLimitedMembers(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		s.checkCommit(s.submitTo(domains.Firewall), time.Second, "")
		rule, workingCount := s.log.FindDomain(domains.Firewall).Rule.EnforceBudgets(), 0
		for working := (validatorset.Set{}); slices.Contains(rule.ListMissedMinimums(working, ""), s.name); workingCount++ {
			working.Add(s.lineage[workingCount].validator)
		}
		s.drawJudgeError = func(n *node, _ bool) error {
			if slices.Contains(s.lineage[:workingCount], n) {
				return nil
			}
			return &judge.TransientError{IsRateLimit: true, RetryAfter: time.Minute, Cause: errors.New("status 429")}
		}
		for range 3 {
			s.checkCommit(s.submitTo(domains.Firewall), commitDeadline, "")
		}
	})
}

func TestOnlyADeadInboundLinkIsAnOutage(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[time.Duration][]pb.Outcome{3 * time.Second: nil, time.Hour: {pb.Outcome_OUTCOME_OUTAGE}} {
		t.Run(delay.String(), func(t *testing.T) {
			runLineageScenario(t, func(s *lineageScenario) {
				s.startSteadyLoad(500 * time.Millisecond)
				s.bundleShape = workload.Incompressible
				for range 16 {
					s.submitTo(domains.Firewall)
				}
				s.bundleShape = workload.Small
				applyFault(s.lineage, func(n *node) { n.inboundDelay = delay }, nil)
				s.runFor(10 * time.Second)
				s.checkOutageEntries(expected...)
			})
		})
	}
}

func TestBacklogOfAReturningLineageExtendsTheDeadline(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		failure.err = errModelDown
		pending := submit()
		s.runFor(6 * time.Second)
		*failure = judgeFailure{err: &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}, sparesProbe: true}
		s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond + 15*time.Second)
		s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE, pb.Outcome_OUTCOME_OUTAGE_ENDED)
		*failure = judgeFailure{}
		s.checkCommit(pending, commitDeadline, "")
	})
}

func TestRepeatedFailureOfAReturningLineageDoesNotExtendTheDeadline(t *testing.T) {
	t.Parallel()
	for name, repeated := range map[string]judgeFailure{
		"final error":     {reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, sparesProbe: true},
		"retryable error": {err: errModelDown, sparesProbe: true},
	} {
		t.Run(name, func(t *testing.T) {
			runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
				failure.err = errModelDown
				pending := submit()
				s.runFor(6 * time.Second)
				*failure, pending.mayEscalate = repeated, true
				if outcome := pending.waitForOutcome(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond + commitDeadline); outcome != pb.Outcome_OUTCOME_ESCALATED {
					s.failf("the outcome is %v, expected an escalation", outcome)
				}
			})
		})
	}
}

func TestSecondOutageDoesNotEscalateTheBacklog(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		failure.err = errModelDown
		pending := submit()
		s.runFor(6 * time.Second)
		*failure = judgeFailure{err: &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}, sparesProbe: true}
		s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond + 5*time.Second)
		*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE}
		s.runFor(10 * time.Second)
		*failure = judgeFailure{}
		s.checkCommit(pending, commitDeadline, "")
	})
}

func TestTransientErrorsDoNotEndTheWaitForABacklog(t *testing.T) {
	t.Parallel()
	for name, backlogErr := range map[string]error{
		"rate limit":           &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")},
		"open circuit breaker": judge.ErrNotSent,
	} {
		t.Run(name, func(t *testing.T) {
			runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
				*failure = judgeFailure{err: errModelDown, sparesProbe: true}
				pending := submit()
				s.runFor(2 * time.Second)
				failure.err = backlogErr
				s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond + 5*time.Second)
				s.checkOutageEntries()
				*failure = judgeFailure{}
				s.checkCommit(pending, commitDeadline, "")
			})
		})
	}
}

func TestStartOfAnOutageDoesNotEscalateTheBacklog(t *testing.T) {
	t.Parallel()
	for _, reason := range []pb.AbstentionReason{pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH} {
		t.Run(reason.String(), func(t *testing.T) {
			runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
				*failure = judgeFailure{err: &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}, sparesProbe: true}
				var backlog []*request
				for range 10 {
					backlog = append(backlog, submit())
				}
				s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond + 5*time.Second)
				*failure = judgeFailure{reason: reason, probeDelay: 2 * time.Second}
				s.runFor(15 * time.Second)
				*failure = judgeFailure{}
				for _, pending := range backlog {
					s.checkCommit(pending, commitDeadline, "")
				}
			})
		})
	}
}

func TestCaseThatCausesRepeatedOutagesEscalatesAtItsDeadline(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		failure.err = errModelDown
		pending := submit()
		pending.mayEscalate = true
		const recoveryDuration = 4 * time.Second
		for range time.Duration(s.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond * 3 / recoveryDuration {
			*failure = judgeFailure{err: errModelDown}
			s.runFor(6 * time.Second)
			*failure = judgeFailure{err: judge.ErrNotSent, sparesProbe: true}
			s.runFor(recoveryDuration)
		}
		if outcome := pending.receipt.GetEntry().GetDecision().GetOutcome(); outcome != pb.Outcome_OUTCOME_ESCALATED {
			s.failf("the outcome is %v, expected an escalation", outcome)
		}
	})
}

func TestOutageThatBeginsJustBeforeTheDeadlineEscalatesNothing(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		*failure = judgeFailure{err: &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}, sparesProbe: true}
		pending := submit()
		s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond - 5*time.Second)
		*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH, probeDelay: 2 * time.Second}
		s.runFor(15 * time.Second)
		*failure = judgeFailure{}
		s.checkCommit(pending, commitDeadline, "")
	})
}

func TestOneJudgeTimeoutDoesNotEscalateABacklog(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		*failure = judgeFailure{err: &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}, sparesProbe: true}
		pending := submit()
		pending.mayEscalate = true
		s.runFor(time.Duration(s.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond)
		*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT, sparesProbe: true}
		s.runFor(5 * time.Second)
		*failure = judgeFailure{}
		if outcome := pending.waitForOutcome(time.Duration(s.log.Parameters.GetJudgeTimeoutMs())*time.Millisecond + commitDeadline); outcome != pb.Outcome_OUTCOME_COMMITTED {
			s.failf("the outcome is %v, although every repeated call would endorse the proposal", outcome)
		}
	})
}

func TestOutageThatSlowProbesDetectLateEscalatesNothing(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		deadline := time.Duration(s.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond
		*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH, probeDelay: deadline * 2 / 5}
		pending := submit()
		pending.mayEscalate = true
		s.runFor(2 * deadline)
		*failure = judgeFailure{}
		if outcome := pending.waitForOutcome(deadline); outcome != pb.Outcome_OUTCOME_COMMITTED {
			s.failf("the outcome is %v, expected a commit after the outage", outcome)
		}
	})
}

func TestCaseOnWhichAReturningLineageHangsEscalatesAtItsDeadline(t *testing.T) {
	t.Parallel()
	// With the longer delay, the second call ends after the deadline.
	for _, liveDelay := range []time.Duration{0, 15 * time.Second} {
		t.Run(liveDelay.String(), func(t *testing.T) {
			runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
				failure.err = errModelDown
				pending := submit()
				s.runFor(6 * time.Second)
				pending.mayEscalate = true
				*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT, sparesProbe: true, liveDelay: liveDelay}
				callDuration := time.Duration(s.log.Parameters.GetJudgeTimeoutMs())*time.Millisecond + liveDelay
				timeout := max(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond, 2*callDuration) + commitDeadline
				if outcome := pending.waitForOutcome(timeout); outcome != pb.Outcome_OUTCOME_ESCALATED || failure.liveCallCount != 2*len(s.lineage) {
					s.failf("the outcome is %v after %d calls, expected an escalation after %d", outcome, failure.liveCallCount, 2*len(s.lineage))
				}
				*failure = judgeFailure{}
			})
		})
	}
}

func TestProviderThatHangsForTenMinutesEscalatesNothing(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		failure.reason = pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT
		pending := submit()
		s.runFor(10 * time.Minute)
		s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
		*failure = judgeFailure{}
		s.checkCommit(pending, time.Duration(s.log.Parameters.GetJudgeTimeoutMs())*time.Millisecond+commitDeadline, "")
	})
}

// The ledger counts no repetition that only f validators ask for, because those may be liars.
func TestTimeoutsOfAtMostFJudgesAreNotRepeated(t *testing.T) {
	runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
		judgeTimeout := time.Duration(s.log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond
		s.lineage = s.lineage[:s.log.ByzantineCount]
		for _, n := range s.nodes {
			if !slices.Contains(s.lineage, n) {
				n.judgeLatency = 2 * (judgeTimeout + 2*time.Second) // A call takes at least half of it.
			}
		}
		*failure = judgeFailure{reason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT, sparesProbe: true}
		if outcome := submit().waitForOutcome(2*judgeTimeout + commitDeadline); outcome != pb.Outcome_OUTCOME_COMMITTED || failure.liveCallCount != 1 {
			s.failf("the outcome is %v after %d calls that timed out, expected one call and a commit", outcome, failure.liveCallCount)
		}
	})
}
