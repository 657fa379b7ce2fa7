package conformance_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/conformance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// editedJudge applies edit to each judgment of an error-free judge.
type editedJudge func(*judge.Judgment)

func (edit editedJudge) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	judgment, err := simulated.New(simulated.Config{}, []*pb.Validator{{JudgeVersion: "v1"}}, 0).Judge(ctx, c)
	edit(&judgment)
	return judgment, err
}

func TestRunChecks(t *testing.T) {
	for _, test := range []struct {
		agent editedJudge
		// statuses holds the first letter of each check's status.
		statuses, detail string
	}{
		{func(*judge.Judgment) {}, "ppppppppp", ""},
		{func(j *judge.Judgment) { j.Version = "v2" }, "fffffffff", `judge_version is "v2"`},
		{func(j *judge.Judgment) { j.Vote = nil }, "fffffffff", "a validator would abstain"},
		{func(j *judge.Judgment) { j.Vote.Citations[0].Location = "L9999" }, "fffffffff", "L9999"},
		{func(j *judge.Judgment) { j.Vote.Citations[0].Location, j.DelegatesCitations = "L9999", true }, "ppppppppp", ""},
		{func(j *judge.Judgment) {
			j.Vote = judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
		}, "wwwwppppf", "expected VERDICT_ENDORSE"},
		{func(j *judge.Judgment) {
			j.Vote, j.Rationale = judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), "unreadable answer"
		}, "fffffffff", "unreadable answer"},
	} {
		results, err := conformance.RunChecks(t.Context(), test.agent, "v1", time.Minute, require.Value(workload.BuildConformanceCases()))
		require.NoError(t, err)
		statuses := ""
		for _, result := range results {
			statuses += result.Status[:1]
		}
		if statuses != test.statuses || !strings.Contains(results[0].Detail, test.detail) {
			t.Errorf("results are %+v, expected statuses %s and detail %q", results, test.statuses, test.detail)
		}
	}
}
