package judge_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestUnloadedCaseGivesTheSameVoteAndIsUnpackedOnlyForNewCitations(t *testing.T) {
	generator := require.Value(workload.NewUnsigned(1, 1_800_000_000_000))
	for index := range uint64(30) {
		c := require.Value(
			generator.BuildJudgeCase(require.Value(generator.Generate(index, workload.Options{Kind: workload.Valid}))),
		)
		support, _ := justification.FindSupport(c)
		supported := &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: support}
		incomplete := &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: support[1:]}
		rejection := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}
		forged := proto.CloneOf(supported)
		forged.Citations[0].Location = "/absent"
		for name, test := range map[string]struct {
			judgment          judge.Judgment
			expectedLoadCount int
		}{
			"supported":           {judge.Judgment{Vote: supported}, 0},
			"delegated":           {judge.Judgment{Vote: ungroundedEndorsement.Vote, DelegatesCitations: true}, 0},
			"forged":              {judge.Judgment{Vote: forged}, 1},
			"incomplete":          {judge.Judgment{Vote: incomplete}, 1},
			"delegated rejection": {judge.Judgment{Vote: rejection, DelegatesCitations: true}, 1},
		} {
			unloaded, loadCount := c.WithBundle(c.Bundle).UnloadCase(func() {}), 0
			unloaded.LoadBundle = func() (*bundle.Bundle, error) {
				loadCount++
				return c.Bundle, nil
			}
			// The judge gets the lent copy. Its failed check must not make the citation known.
			if justification.CheckVote(require.Value(unloaded.LoadCase()), forged) == nil {
				t.Fatalf("case %d: the forged endorsement passes the check", index)
			}
			actual, expected := require.Value(
				judge.LoadAndCheckJudgment(unloaded, test.judgment),
			), judge.CheckJudgment(
				c,
				test.judgment,
			)
			if !proto.Equal(actual.Vote, expected.Vote) || loadCount != test.expectedLoadCount {
				t.Errorf("case %d, %s: the vote is {%v} after %d loads, expected {%v} after %d",
					index, name, actual.Vote, loadCount, expected.Vote, test.expectedLoadCount)
			}
		}
	}
}
