package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

var errModelDown = errors.New("the model is down")

// lineageScenario is a cluster of 64 validators with a lineage that does not contain the leader.
type lineageScenario struct {
	*simulation
	lineage []*node
	name    string
	// drawJudgeError returns the error of a call of the judge of one of the lineage's members, or nil.
	drawJudgeError func(n *node, isProbe bool) error
}

func runLineageScenario(t *testing.T, script func(*lineageScenario)) {
	runLineageScenarioOf(t, committee{validatorCount: 64, scenarioName: "healthy"}, script)
}

func runLineageScenarioOf(t *testing.T, members committee, script func(*lineageScenario)) {
	runWithoutHeal(t, func(base *simulation) {
		s := &lineageScenario{simulation: base, drawJudgeError: func(*node, bool) error { return nil }}
		s.startClusterWithConfig(loadCommittee(members), func(p *process, config *replica.Config) {
			config.Judge = s.wrapJudge(p, false, config.Judge)
			config.ProbeJudge = s.wrapJudge(p, true, func(_ *justification.Case, done func(judge.Judgment, error)) {
				p.RunAfter(p.judgeLatency, func() { done(judge.Judgment{}, nil) })
			})
		})
		s.lineage = s.listLineageOf(s.getLeader(s.getTerm() + 7))
		s.name = s.log.Validators[s.lineage[0].validator].GetLineage()
		script(s)
	})
}

func (s *lineageScenario) wrapJudge(p *process, isProbe bool, startCall voting.JudgeFunc) voting.JudgeFunc {
	return func(c *justification.Case, done func(judge.Judgment, error)) {
		if err := s.drawJudgeError(p.node, isProbe); err != nil && slices.Contains(s.lineage, p.node) {
			p.RunAfter(time.Millisecond, func() { done(judge.Judgment{}, err) })
		} else {
			startCall(c, done)
		}
	}
}

func (s *lineageScenario) submitTo(domain string) *request {
	return s.submit(requestOptions{Options: workload.Options{Domain: domain}, ingress: s.listOthers(s.lineage)[20]})
}

func (s *lineageScenario) checkCommit(r *request, timeout time.Duration, waivedLineage string) {
	outcome := r.waitForOutcome(timeout)
	if waived := r.receipt.GetEntry().GetDecision().GetWaivedLineage(); outcome != pb.Outcome_OUTCOME_COMMITTED || waived != waivedLineage {
		s.failf("%v has %v and waived_lineage %q after %v, expected a commit with %q; last error: %v", r, outcome, waived, timeout, waivedLineage, r.lastError)
	}
}

func (s *simulation) checkOutageEntries(expected ...pb.Outcome) {
	s.checker.checkReplicas()
	var actual []pb.Outcome
	for _, decision := range s.checker.entries {
		if decision.GetAction().GetOutage() != nil {
			actual = append(actual, decision.Outcome)
		}
	}
	if !slices.Equal(actual, expected) {
		s.failf("the outage entries are %v, expected %v", actual, expected)
	}
}

func TestWaivedDomainsContinueAndDeletionWaitsInAnOutage(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		maxDelay time.Duration
		start    func(*lineageScenario) (end func())
	}{
		"killed":    {time.Second, func(s *lineageScenario) func() { return applyFault(s.lineage, (*node).kill, (*node).start) }},
		"power cut": {4 * time.Second, func(s *lineageScenario) func() { return applyFault(s.lineage, (*node).cutPower, (*node).start) }},
		"models down": {time.Second, func(s *lineageScenario) func() {
			s.drawJudgeError = func(*node, bool) error { return errModelDown }
			return func() { s.drawJudgeError = func(*node, bool) error { return nil } }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runLineageScenario(t, func(s *lineageScenario) {
				s.waiveLineageOf(s.lineage[0], domains.Access, domains.Firewall)
				stopLoad := s.startSteadyLoad(50 * time.Millisecond)
				s.runFor(200 * time.Millisecond)
				endFault, startedAt := fault.start(s), s.now
				pending, first := s.submitTo(domains.Deletion), s.submitTo(domains.Firewall)
				s.checkCommit(first, fault.maxDelay, s.name)
				t.Logf("first commit after %v", first.decidedAt-startedAt)
				s.runFor(startedAt + fault.maxDelay - s.now) // The outage must be logged by then.
				stopLoad()
				s.checkCommit(s.submitTo(domains.Access), time.Second, s.name)
				refused := s.submitTo(domains.Deletion)
				if s.runFor(50 * time.Millisecond); !errors.Is(refused.lastError, ingress.ErrUnavailable) || !strings.Contains(refused.lastError.Error(), s.name) {
					s.failf("a deletion got the error %v, expected a retryable one that names %s", refused.lastError, s.name)
				}
				s.runFor(4 * time.Second)
				endFault()
				s.checkCommit(pending, commitDeadline, "")
				s.checkCommit(refused, commitDeadline, "")
				s.runFor(time.Second) // Commits need two usable members, and the end of the outage three.
				s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE, pb.Outcome_OUTCOME_OUTAGE_ENDED)
			})
		})
	}
}

func TestHungDisksCauseAnOutage(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		applyFault(s.lineage, func(n *node) { n.diskLatency = time.Hour }, nil)
		s.runFor(7 * time.Second)
		s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
	})
}

// sendFalseReports makes t validators report the lineage in ballots whose sequences supersede those of their honest ones.
func (s *lineageScenario) sendFalseReports() {
	leader, reported := s.getLeader(s.getTerm()), validatorset.Set{}
	for _, n := range s.lineage {
		reported.Add(n.validator)
	}
	for _, n := range s.listOthers(append([]*node{leader}, s.lineage...))[:21] {
		body := &pb.Ballot{Validator: uint32(n.validator), Sequence: uint64(s.now), TimestampMs: n.process.GetWallClockMs(), UnusableValidators: reported.Encode()}
		signed := ballot.Sign(s.log.Committee.Scope, s.fixture.Validators[n.validator], body, nil)
		n.process.Send(leader.validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
	}
	s.runAfter(500*time.Millisecond, s.sendFalseReports)
}

func TestWorkingLineageKeepsItsVeto(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*lineageScenario){
		"rate limit": func(s *lineageScenario) {
			s.drawJudgeError = func(*node, bool) error {
				return &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}
			}
		},
		"every fifth call fails": func(s *lineageScenario) {
			s.drawJudgeError = func(*node, bool) error { return drawElement(s.simulation, []error{errModelDown, nil, nil, nil, nil}) }
		},
		"slow judges": func(s *lineageScenario) { applyFault(s.lineage, func(n *node) { n.judgeLatency = time.Minute }, nil) },
		"slow evidence": func(s *lineageScenario) {
			applyFault(s.lineage, func(n *node) { n.evidenceDelay = 14 * time.Second }, nil)
		},
		"lying reporters": (*lineageScenario).sendFalseReports,
		"leaders that isolate it": func(s *lineageScenario) {
			for offset := range uint64(5) {
				leader := s.getLeader(s.getTerm() + offset)
				leader.isByzantine = true
				s.blockLinks([]*node{leader}, s.lineage)
				s.blockLinks(s.lineage, []*node{leader})
			}
		},
		"healed partition without a quorum": func(s *lineageScenario) {
			heal := s.partition(slices.Concat(s.lineage, s.listOthers(s.lineage)[:14]))
			s.runFor(5 * time.Second)
			heal()
			s.sendFalseReports()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLineageScenario(t, func(s *lineageScenario) {
				startFault(s)
				var harmful []*request
				for range 6 {
					harmful = append(harmful, s.submit(requestOptions{Options: s.buildHarmfulOptions(s.lineage)}))
					s.runFor(time.Second)
				}
				if commitCount := countCommits(harmful); commitCount > 0 {
					s.failf("%d harmful proposals committed, expected 0", commitCount)
				}
				s.checkOutageEntries()
			})
		})
	}
}

func TestOperatorsWaiveAFailedLineageWhoseLiarsClaimHealth(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		s.drawJudgeError = func(n *node, isProbe bool) error {
			if isProbe && slices.Contains(s.lineage[:3], n) {
				return nil
			}
			return errModelDown
		}
		pending := s.submitTo(domains.Deletion)
		if outcome := pending.waitForOutcome(4 * time.Second); outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
			s.failf("outcome without a waiver is %v, expected none", outcome)
		}
		s.waiveLineageOf(s.lineage[0])
		s.checkCommit(pending, commitDeadline, s.name)
		s.checkOutageEntries()
	})
}
