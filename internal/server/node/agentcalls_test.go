package node

import (
	"context"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRepeatedCallReachesTheAgentOnlyAfterAFailure(t *testing.T) {
	for vote, expectedCallCount := range map[*pb.Vote]int{
		{Verdict: pb.Verdict_VERDICT_REJECT}:                                              1,
		judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN):              1,
		judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE):      2,
		judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT):          2,
		judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH): 2,
	} {
		calls, c, callCount := newAgentCalls(), probe.NewCase("v1", 1), 0
		for range 2 {
			judgment, err := calls.judgeCase(t.Context(), c, func() bool { return false }, func(context.Context) (judge.Judgment, error) {
				callCount++
				return judge.Judgment{Vote: vote}, nil
			})
			if err != nil || judgment.Vote != vote {
				t.Fatalf("vote is %v with error %v, expected %v", judgment.Vote, err, vote)
			}
		}
		if callCount != expectedCallCount {
			t.Errorf("with the vote %v, the agent got %d calls, expected %d", vote, callCount, expectedCallCount)
		}
	}
}
