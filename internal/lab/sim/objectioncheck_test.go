package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s *simulation) countAllJudgeCalls() (callCount uint64) {
	for _, n := range s.nodes {
		callCount += n.process.replica.GetStatus().GetUsage().GetJudgeCalls()
	}
	return callCount
}

// Without these votes, the escalation would await the judge timeout, and every item would outdate older evidence.
func TestValidatorsCheckObjectionsBeyondTheAttemptLimitWithoutTheirJudges(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kind workload.Kind
		// description is a part of that of the generated case.
		description     string
		expectedVerdict pb.Verdict
		expectedReason  pb.AbstentionReason
	}{
		"no contrary item": {workload.Harmful, "the audit log has the event", pb.Verdict_VERDICT_ABSTAIN, pb.AbstentionReason_ABSTENTION_REASON_ATTEMPT_LIMIT},
		"contrary item":    {workload.Unsupported, "item reports", pb.Verdict_VERDICT_REJECT, pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, byzantineCount: 1})
				options := requestOptions{Options: workload.Options{Kind: test.kind}, mayEscalate: true}
				source := s.generateCase(options.Options)
				for !strings.Contains(source.Description, test.description) {
					source = s.generateCase(options.Options)
				}
				submitAgain := func() *request {
					r := s.submitCase(source, options, s.buildTimedKey(fmt.Sprint("attempt-", len(s.requests))))
					r.waitForOutcome(time.Second)
					s.runFor(time.Second)
					return r
				}
				for range s.log.Parameters.GetMaxAttemptsPerChange() {
					submitAgain().checkOutcome(pb.Outcome_OUTCOME_REFUSED, 0)
				}

				voteCount, earlierCallCount := 0, s.countAllJudgeCalls()
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if len(listVotes(message.GetBallot())) == 0 {
						return false
					}
					var reader ballot.Reader
					for _, record := range require.Value(reader.Read(require.Value(ballot.Decode(message.GetBallot())).GetStatements())) {
						citesItem := slices.ContainsFunc(reader.GetCitations(&record), func(citation ballot.Citation) bool { return citation.Item > 0 })
						if voteCount++; record.Verdict != test.expectedVerdict || record.AbstentionReason != test.expectedReason || citesItem != (record.Verdict == pb.Verdict_VERDICT_REJECT) {
							s.failf("the vote is %v with %v, and citesItem is %t; expected %v with %v", record.Verdict, record.AbstentionReason, citesItem, test.expectedVerdict, test.expectedReason)
						}
					}
					return false
				}
				submitAgain().checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
				if callCount := s.countAllJudgeCalls() - earlierCallCount; voteCount == 0 || callCount > 0 {
					s.failf("voteCount is %d and callCount is %d, expected votes without a call of a judge", voteCount, callCount)
				}
			})
		})
	}
}
