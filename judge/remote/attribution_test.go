package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	responseEndorse, responseReject = `{"judge_version": "v1", "verdict": "endorse"}`, `{"judge_version": "v1", "verdict": "reject", "item": 1}`
	responseOtherVersion            = `{"verdict": "reject", "item": 1}`
	responseClose, responseGarbage  = "closed connection", "stack trace"
	response500, response503        = "500", "503"
	response429                     = "429"
)

var unexplainedResponses = []string{response500, responseClose, responseGarbage, responseOtherVersion}

func isProbeRequest(request *http.Request) bool {
	body, _ := io.ReadAll(request.Body) // A canceled request gets no response anyway.
	return bytes.Contains(body, []byte("declog.probe"))
}

func writeScriptedResponse(writer http.ResponseWriter, response string) {
	switch status := map[string]int{response500: 500, response503: 503, response429: 429}[response]; {
	case status != 0:
		writer.WriteHeader(status)
	case response == responseClose || response == responseGarbage:
		if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			if response == responseGarbage {
				_, _ = io.WriteString(connection, "Traceback (most recent call last):\r\n")
			}
			_ = connection.Close()
		}
	default:
		_, _ = io.WriteString(writer, response)
	}
}

// scriptedFault is the response to one delivery of the case, and those to the next probes of that endpoint.
type scriptedFault struct {
	response       string
	probeResponses []string
}

func (f scriptedFault) isUnexplained() bool { return slices.Contains(unexplainedResponses, f.response) }

func (f scriptedFault) isDueToCase() bool {
	return f.isUnexplained() && !slices.Contains(f.probeResponses, f.response)
}

// scriptedAgent serves JSON at several endpoints, and endorses the case after its last fault.
type scriptedAgent struct {
	mutex  sync.Mutex
	faults []scriptedFault
	// deliveries holds the endpoint of each delivery.
	deliveries []int
	// mayRepeat is the agent's own record of a cause for another delivery.
	mayRepeat bool
	router    atomic.Pointer[Router]
}

func (r *Router) hasOpenRequest(endpointIndex int) bool {
	owner := r.agents["v1"]
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	return slices.ContainsFunc(owner.endpoints[endpointIndex].connections, func(c *connection) bool { return len(c.calls) > 0 })
}

func (a *scriptedAgent) startEndpoint(t *testing.T, index int) Config {
	var probeResponses []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isProbe, response := isProbeRequest(request), responseEndorse
		a.mutex.Lock()
		switch {
		case !isProbe:
			if len(a.deliveries) > 0 && !a.mayRepeat {
				t.Errorf("delivery %d follows neither a transient failure nor a failed probe; faults: %v", len(a.deliveries)+1, a.faults)
			}
			if len(a.deliveries) < len(a.faults) {
				response, probeResponses = a.faults[len(a.deliveries)].response, a.faults[len(a.deliveries)].probeResponses
			}
			a.deliveries, a.mayRepeat = append(a.deliveries, index), response == response503 || response == response429
		case len(probeResponses) > 0:
			response, probeResponses = probeResponses[0], probeResponses[1:]
			a.mayRepeat = a.mayRepeat || response != response429 && response != responseEndorse && a.deliveries[len(a.deliveries)-1] == index
		}
		a.mutex.Unlock()
		// The router must see a probe's failure after that of the call, as the agent has recorded them.
		for isProbe && response != responseEndorse && a.router.Load().hasOpenRequest(index) {
			time.Sleep(time.Millisecond)
		}
		writeScriptedResponse(writer, response)
	}))
	t.Cleanup(server.Close)
	return Config{JudgeVersion: "v1", Address: server.URL}
}

func buildLiveCase(t *testing.T) (*justification.Case, Options) {
	c, options := buildCase(t, "v1"), longTimeouts
	options.Key, c.ProposalID = signing.GenerateKey(), signing.Digest{1}
	return c, options
}

// judgeUntilFinal repeats a call as a validator does.
func judgeUntilFinal(t *testing.T, router *Router, c *justification.Case) (vote *pb.Vote) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	waitUntil(t, "a final result", func() bool {
		judgment, err := router.Judge(ctx, c)
		vote = judgment.Vote
		return err == nil && vote.GetAbstentionReason() != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH
	})
	return vote
}

func drawFaults(random *rand.Rand) (faults []scriptedFault) {
	for range 1 + random.IntN(5) {
		fault := scriptedFault{response: []string{response503, response429}[random.IntN(2)]}
		if random.IntN(4) > 0 {
			fault = scriptedFault{unexplainedResponses[random.IntN(len(unexplainedResponses))], slices.Repeat([]string{response429}, random.IntN(2))}
			fault.probeResponses = append(fault.probeResponses, slices.Repeat([]string{fault.response}, random.IntN(4))...)
		}
		faults = append(faults, fault)
	}
	return faults
}

func TestEachRepeatedDeliveryHasACause(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var subtests sync.WaitGroup // They only wait, so -parallel should not limit them.
	defer subtests.Wait()
	for seed := range uint64(48) {
		subtests.Go(func() {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				agent := &scriptedAgent{faults: drawFaults(rand.New(rand.NewPCG(seed, 0)))}
				var configs []Config
				for index := range 1 + int(seed%2) {
					configs = append(configs, agent.startEndpoint(t, index))
				}
				c, options := buildLiveCase(t)
				agent.router.Store(newProbedRouter(t, options, configs...))
				vote := judgeUntilFinal(t, agent.router.Load(), c)

				agent.mutex.Lock()
				defer agent.mutex.Unlock()
				expectedCount, expectedVerdict, failureCounts := len(agent.faults)+1, pb.Verdict_VERDICT_ENDORSE, map[int]int{}
				for index, fault := range agent.faults[:min(len(agent.faults), len(agent.deliveries))] {
					if fault.isUnexplained() {
						failureCounts[agent.deliveries[index]]++
					}
					if fault.isDueToCase() || failureCounts[agent.deliveries[index]] == 4 {
						expectedCount, expectedVerdict = index+1, pb.Verdict_VERDICT_ABSTAIN
						break
					}
				}
				if len(agent.deliveries) != expectedCount || vote.GetVerdict() != expectedVerdict {
					t.Errorf("the vote is {%v} after %d deliveries, expected %v after %d; faults: %v", vote, len(agent.deliveries), expectedVerdict, expectedCount, agent.faults)
				}
			})
		})
	}
}

func TestProviderFailureIsRepeatedWithinItsLimits(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	outage := scriptedFault{response500, []string{response500}}
	for name, test := range map[string]struct {
		faults   []scriptedFault
		expected pb.Verdict
	}{
		"gradual onset": {[]scriptedFault{{response500, []string{responseEndorse, responseEndorse, response500}}}, pb.Verdict_VERDICT_ENDORSE},
		"three outages": {slices.Repeat([]scriptedFault{outage}, 3), pb.Verdict_VERDICT_ENDORSE},
		"four outages":  {slices.Repeat([]scriptedFault{outage}, 4), pb.Verdict_VERDICT_ABSTAIN},
	} {
		t.Run(name, func(t *testing.T) {
			agent := &scriptedAgent{faults: test.faults}
			c, options := buildLiveCase(t)
			agent.router.Store(newProbedRouter(t, options, agent.startEndpoint(t, 0)))
			if vote := judgeUntilFinal(t, agent.router.Load(), c); vote.GetVerdict() != test.expected {
				t.Errorf("the vote is {%v}, expected %v", vote, test.expected)
			}
		})
	}
}

// Each delivery fails during the onset, in which every second probe passes.
func TestOnsetOfAnOutageUsesUpNoRepetitions(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const onsetProbeCount = 12
	var probeCount, isStarted = atomic.Int64{}, atomic.Bool{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var hasFailed bool
		if isProbeRequest(request) {
			hasFailed = isStarted.Load() && probeCount.Add(1) < onsetProbeCount && probeCount.Load()%2 == 1
		} else {
			isStarted.Store(true)
			hasFailed = probeCount.Load() < onsetProbeCount-2
		}
		writeScriptedResponse(writer, map[bool]string{false: responseEndorse, true: response500}[hasFailed])
	}))
	t.Cleanup(server.Close)
	c, options := buildLiveCase(t)
	if vote := judgeUntilFinal(t, newProbedRouter(t, options, Config{JudgeVersion: "v1", Address: server.URL}), c); vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
		t.Errorf("the vote is {%v} after %d probes, expected an endorsement", vote, probeCount.Load())
	}
}

func TestUnusableAnswersOnTheProbeTooAreAFailureOfTheProvider(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	c, options := buildLiveCase(t)
	router := newProbedRouter(t, options, mock.Config)
	mock.setBehavior(judgeFunc(func(context.Context, *justification.Case) (judge.Judgment, error) {
		return newFailureJudgment("v1", pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), nil
	}))
	_, err := router.Judge(t.Context(), c)
	require.ErrorIs(t, err, ErrUnavailable)
	waitForFaults(t, router, 1)
	mock.setBehavior(newRejecter("v1"))
	if vote := judgeUntilFinal(t, router, c); vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
		t.Errorf("the vote after the recovery is {%v}, expected a rejection", vote)
	}
}

func TestAgentThatNeverGaveAUsableAnswerToTheProbePassesIt(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	mock.setBehavior(judgeFunc(func(context.Context, *justification.Case) (judge.Judgment, error) {
		return newFailureJudgment("v1", pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), nil
	}))
	router := newTestRouter(t, longTimeouts, mock.Config)
	for range maxProbeFailures + 1 {
		judgment, err := router.agents["v1"].judgeProbe(t.Context(), nil)
		if reason := judgment.Vote.GetAbstentionReason(); err != nil || judge.IsFailureReason(reason) {
			t.Fatalf("the probe gives %v and the error %v, expected an answer", reason, err)
		}
	}
}

func TestStreamResetOfAWorkingAgentIsFinal(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var deliveryCount atomic.Int64
	address := startRawHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if !isProbeRequest(request) && deliveryCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		writeRawMessages(writer, signing.Marshal(&pb.JudgeResponse{JudgeVersion: "v1", Resumable: true, Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}}))
	})
	c, options := buildLiveCase(t)
	vote := judgeUntilFinal(t, newProbedRouter(t, options, Config{JudgeVersion: "v1", Address: address}), c)
	if vote.GetAbstentionReason() != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE || deliveryCount.Load() != 1 {
		t.Errorf("the vote is {%v} after %d deliveries, expected the abstention for an error after one", vote, deliveryCount.Load())
	}
}

func TestAgentThatHasAssessedNothingKeepsItsCaseUntilAProbeDecides(t *testing.T) {
	t.Parallel()
	for expected, canAssessProbe := range map[pb.Verdict]bool{pb.Verdict_VERDICT_REJECT: true, pb.Verdict_VERDICT_ABSTAIN: false} {
		t.Run(expected.String(), func(t *testing.T) {
			mock := startMockEndpoint(t)
			mock.setBehavior(newFailingJudge(errors.New("internal error")))
			c, options := buildLiveCase(t)
			router := newTestRouter(t, options, mock.Config)
			for range 4 {
				_, err := router.Judge(t.Context(), c)
				require.ErrorIs(t, err, ErrUnavailable)
			}
			mock.requireLiveCallCount(t, 1)
			if mock.judgeLive.Store(new(newRejecter("v1"))); canAssessProbe {
				mock.setBehavior(newRejecter("v1"))
			}
			startCall(t, router, buildCase(t, "v1"))()
			if vote := judgeUntilFinal(t, router, c); vote.GetVerdict() != expected {
				t.Errorf("the vote is {%v}, expected %v", vote, expected)
			}
		})
	}
}

// The mutex stops all timers and responses of the router, as SIGSTOP does.
func TestPauseOfTheValidatorFailsNoEndpoint(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	first, second := startMockEndpoint(t), startMockEndpoint(t)
	router := newProbedRouter(t, longTimeouts, first.Config, second.Config)
	paused, isProbed := router.agents["v1"], atomic.Bool{}
	releaseProbes := first.holdLiveCalls()
	judgeProbe := *first.judgeLive.Load()
	first.judgeProbe.Store(new(judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		isProbed.Store(true)
		return judgeProbe(ctx, c)
	})))
	release := first.holdLiveCalls()
	requireRejection := startCall(t, router, buildCase(t, "v1"))
	waitUntil(t, "a probe", isProbed.Load)

	paused.mutex.Lock()
	time.Sleep(paused.endpoints[0].getProbeTimeout() + checkInterval)
	releaseProbes()
	time.Sleep(checkInterval)
	paused.mutex.Unlock()
	require.Value(router.JudgeProbe(t.Context(), buildCase(t, "v1")))
	release()
	requireRejection()
	first.requireLiveCallCount(t, 1)
	second.requireLiveCallCount(t, 0)
}

func TestCaseErrorOccupiesNoSlotDuringItsConfirmation(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	mock := startMockEndpoint(t)
	mock.judgeLive.Store(new(newFailingJudge(errors.New("internal error"))))
	c, options := buildLiveCase(t)
	router, votes := newProbedRouter(t, options, mock.Config), make(chan *pb.Vote, 1)
	go func() {
		judgment, _ := router.Judge(t.Context(), c) // An error has no vote.
		votes <- judgment.Vote
	}()
	mock.waitForLiveCalls(t, 1)
	owner := router.agents["v1"]
	getConcurrency := func() int {
		owner.mutex.Lock()
		defer owner.mutex.Unlock()
		return owner.sumConcurrency()
	}
	waitUntil(t, "a concurrency of 3 during the confirmation", func() bool { return getConcurrency() == 3 })
	owner.mutex.Lock()
	if count := owner.endpoints[0].usedSlotCount; count != 0 {
		t.Errorf("usedSlotCount is %d during the confirmation, expected 0", count)
	}
	owner.mutex.Unlock()
	if vote := <-votes; vote.GetAbstentionReason() != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE || getConcurrency() != 2 {
		t.Errorf("the vote is {%v} and the concurrency %d, expected the abstention for an error and 2", vote, getConcurrency())
	}
}

func answerUnusably(context.Context, *justification.Case) (judge.Judgment, error) {
	return newFailureJudgment("v1", pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), nil
}

func TestUnusableAnswersToProbesAreNoFailureWhileCasesAreAssessed(t *testing.T) {
	t.Parallel()
	mock := startMockEndpoint(t)
	c, options := buildLiveCase(t)
	router := newProbedRouter(t, options, mock.Config)
	require.Value(router.Judge(t.Context(), c))
	mock.judgeProbe.Store(new(judgeFunc(answerUnusably)))
	for range maxProbeFailures + 1 {
		if judgment, err := router.JudgeProbe(t.Context(), c); err != nil || judge.IsFailureReason(judgment.Vote.GetAbstentionReason()) {
			t.Fatalf("the probe gives {%v} and the error %v, expected an answer", judgment.Vote, err)
		}
	}
}
