package remote

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRepairedAgentThatCannotAnswerTheProbeGetsCases(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	router, c := newProbedRouter(t, longTimeouts, mock.Config), buildCase(t, "v1")
	mock.setBehavior(newFailingJudge(errors.New("internal error")))
	_, _ = router.Judge(t.Context(), c)
	waitForFaults(t, router, 1)
	mock.judgeLive.Store(new(newRejecter("v1")))
	owner := router.agents["v1"]
	countProbes := func() int {
		owner.mutex.Lock()
		defer owner.mutex.Unlock()
		return owner.endpoints[0].endedProbeCount
	}
	earlierCount := countProbes()
	waitUntil(t, "two further probes", func() bool { return countProbes() >= earlierCount+2 })
	_, err := router.Judge(t.Context(), c)
	knownbug.ExpectFailure(t, "L21", err, "fails on the probe case")
}

func TestFourOutagesDuringOneCaseEndInAVerdict(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	agent := &scriptedAgent{faults: slices.Repeat([]scriptedFault{{response500, []string{response500}}}, 4)}
	c, options := buildLiveCase(t)
	agent.router.Store(newProbedRouter(t, options, agent.startEndpoint(t, 0)))
	var violation error
	if vote := judgeUntilFinal(t, agent.router.Load(), c); vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
		violation = fmt.Errorf("the verdict is %v", vote.GetVerdict())
	}
	knownbug.ExpectFailure(t, "V5-164", violation, "VERDICT_ABSTAIN")
}

func TestModelThatIsDegenerateAtTheStartFailsAsAProvider(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	mock.setBehavior(answerUnusably)
	c, options := buildLiveCase(t)
	var violation error
	if judgment, err := newProbedRouter(t, options, mock.Config).Judge(t.Context(), c); err == nil {
		violation = fmt.Errorf("the final vote is %v", judgment.Vote.GetAbstentionReason())
	}
	knownbug.ExpectFailure(t, "V5-30", violation, "JUSTIFICATION_FAILED")
}
