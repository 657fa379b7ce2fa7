package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRetryGetsTheVerdictsOfTheCallsInProgress(t *testing.T) {
	t.Parallel()
	for _, firstAttempt := range []string{"unavailable", "dropped", "orphaned"} {
		t.Run(firstAttempt, func(t *testing.T) {
			runWithoutHeal(t, func(base *simulation) {
				s, judgeLatency := &orphanScenario{simulation: base}, time.Duration(0)
				getRetryDelay := func() time.Duration {
					if firstAttempt == "dropped" {
						return time.Duration(s.log.Parameters.GetEvidenceTimeoutMs())*time.Millisecond + time.Second
					}
					return time.Second
				}
				s.startClusterWithConfig(committee{validatorCount: 16, byzantineCount: 2}, func(p *process, config *replica.Config) {
					judgeLatency = getRetryDelay() + 5*time.Second
					startFastCall := config.Judge
					limitJudge(p, config, judgeLatency)
					startSlowCall := config.Judge
					config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
						if s.earlierCallCount == 0 {
							startFastCall(c, done)
						} else {
							startSlowCall(c, done)
						}
					}
				})
				s.runFor(time.Second)
				ingress := s.getLeader(s.getTerm() + 5)
				if ingress.isByzantine = true; firstAttempt != "orphaned" { // With two attempts in one block, no judge would start early.
					ingress.setBehaviors(adversary.InconsistentShards)
				}
				s.runFor(2 * time.Second)
				if firstAttempt == "orphaned" {
					s.getLeader(s.getTerm()).isByzantine = true
				}
				s.earlierCallCount = countJudgeCalls(s.listHonestNodes())
				var harmful *request
				submitFirstAttempt := func() {
					harmful = s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}, ingress: ingress, hedgeDelay: time.Minute})
					s.runFor(200 * time.Millisecond)
					ingress.cutPower()
				}
				if firstAttempt == "orphaned" {
					s.orphanNextAttempt(submitFirstAttempt)
				} else {
					submitFirstAttempt()
				}
				s.runFor(getRetryDelay())
				s.checkCallsPerJudge(1)
				harmful.signed = nil // The retry has a later expiry.
				harmful.sendAttempt()
				outcome := harmful.waitForOutcome(judgeLatency + time.Second)
				if s.checkCallsPerJudge(1); outcome != pb.Outcome_OUTCOME_REFUSED {
					s.failf("the retry is %v, expected a refusal", outcome)
				}
			})
		})
	}
}
