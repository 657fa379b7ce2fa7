package simulated_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestVersionSelectsTheErrorDraws(t *testing.T) {
	generator, err := workload.NewUnsigned(1, 1_800_000_000_000)
	require.NoError(t, err)
	config := simulated.Config{WrongEndorsementRate: 0.5, LineageShare: 0.5}
	current := simulated.New(config, []*pb.Validator{{JudgeVersion: simulated.Version}}, 0)
	upgraded := simulated.NewCommittee(config, []*pb.Validator{{JudgeVersion: "next"}})
	const caseCount = 400
	differenceCount := 0
	for index := range uint64(caseCount) {
		generated, err := generator.Generate(index, workload.Options{Kind: workload.Harmful})
		require.NoError(t, err)
		c, err := generator.BuildJudgeCase(generated)
		require.NoError(t, err)
		before, _ := current.Decide(c)
		c.JudgeVersion = "next"
		shadow, _ := current.Decide(c)
		if expected := upgraded.DecideAll(c)[0]; shadow.Vote.GetVerdict() != expected || shadow.Version != "next" {
			t.Fatalf("case %d: version %q gives %v in shadow and %v in force", index, shadow.Version, shadow.Vote.GetVerdict(), expected)
		}
		if shadow.Vote.GetVerdict() != before.Vote.GetVerdict() {
			differenceCount++
		}
	}
	if differenceCount < caseCount*4/10 || differenceCount > caseCount*6/10 {
		t.Errorf("the versions differ on %d of %d cases, expected about half", differenceCount, caseCount)
	}
}
