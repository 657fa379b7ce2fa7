package remote

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
