package remote

import (
	"context"
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// addReferenceCase returns options for a log that has a commit.
func addReferenceCase(t *testing.T, options Options) Options {
	c := buildCase(t, "v1")
	options.ReadReferenceCase = func(context.Context, string) (*justification.Case, error) { return c, nil }
	return options
}

func requireRejection(t *testing.T, router *Router, c *justification.Case) {
	t.Helper()
	if vote := judgeUntilFinal(t, router, c); vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
		t.Errorf("the vote is {%v}, expected a rejection", vote)
	}
}

func TestModelThatIsDegenerateAtTheStartFailsWithoutAnyProposal(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	mock.setBehavior(answerUnusably)
	c, options := buildLiveCase(t)
	router := newTestRouter(t, addReferenceCase(t, options), mock.Config)
	_, _ = router.JudgeProbe(t.Context(), c)
	waitForFaults(t, router, 1)
	mock.setBehavior(newRejecter("v1"))
	requireRejection(t, router, c)
}

// The log has no commit, and so no reference case.
func TestModelThatIsDegenerateAtTheStartFailsAsAProvider(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	mock.setBehavior(answerUnusably)
	c, options := buildLiveCase(t)
	router := newProbedRouter(t, options, mock.Config)
	for index := range byte(maxInitialUnusableCount) {
		waitForFaults(t, router, 0)
		c.ProposalID = signing.Digest{index + 1}
		_, err := router.Judge(t.Context(), c)
		require.ErrorIs(t, err, ErrUnavailable)
	}
	waitForFaults(t, router, 1)
	mock.setBehavior(newRejecter("v1"))
	requireRejection(t, router, c)
}

func TestOneUnusableCaseDoesNotDisableAModelThatAnswersTheProbeInProse(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	mock.setBehavior(answerUnusably)
	c, options := buildLiveCase(t)
	router := newProbedRouter(t, options, mock.Config)
	_, _ = router.Judge(t.Context(), c)
	for range maxProbeFailures + 1 {
		require.Value(router.JudgeProbe(t.Context(), c))
	}
	mock.judgeLive.Store(new(newRejecter("v1")))
	startCall(t, router, buildCase(t, "v1"))()
}

func TestRepairedAgentThatCannotAnswerTheProbeGetsCases(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	failing := newFailingJudge(errors.New("internal error"))
	for name, behavior := range map[string]judgeFunc{"error": failing, "unusable answer": answerUnusably} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock := startMockEndpoint(t)
			router, c := newProbedRouter(t, addReferenceCase(t, longTimeouts), mock.Config), buildCase(t, "v1")
			var detector probe.JudgeDetector
			var baseline probe.Baseline
			probeUntil := func(hasFailed bool) {
				waitUntil(t, "a change of the detector's state", func() bool {
					detector.HandleProbeResult(router.JudgeProbe(t.Context(), c))
					detector.SyncBaseline(&baseline, "v1")
					return detector.HasFailed() == hasFailed
				})
			}
			probeUntil(false)
			mock.setBehavior(behavior)
			_, _ = router.Judge(t.Context(), c)
			waitForFaults(t, router, 1)
			probeUntil(true)

			mock.judgeLive.Store(new(newRejecter("v1")))
			waitForFaults(t, router, 0)
			probeUntil(false)
			for range maxProbeFailures + 1 {
				detector.HandleProbeResult(router.JudgeProbe(t.Context(), c))
				if detector.SyncBaseline(&baseline, "v1"); detector.HasFailed() {
					t.Fatal("the repaired judge has failed again")
				}
			}
			startCall(t, router, c)()
		})
	}
}
