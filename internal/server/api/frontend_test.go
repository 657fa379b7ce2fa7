package api

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// scriptedEpochs is a Frontend whose first epoch ends with endEpoch. Its handler reads the body, reports the storage
// and then fails.
type scriptedEpochs struct {
	*Frontend
	ended chan struct{}
	calls sync.WaitGroup
}

// statusRecorder also records the interim responses.
type statusRecorder struct {
	*httptest.ResponseRecorder
	statuses []int
}

func (r *statusRecorder) WriteHeader(status int) { r.statuses = append(r.statuses, status) }

func newScriptedServer(handler http.HandlerFunc) *Server {
	return &Server{handler: handler, config: Config{
		Log: &genesis.Log{}, Logger: slog.New(slog.DiscardHandler), GetBackend: func() *Backend { return nil },
	}}
}

func startScriptedEpochs() *scriptedEpochs {
	e := &scriptedEpochs{ended: make(chan struct{})}
	first := newScriptedServer(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		response.WriteHeader(http.StatusProcessing)
		reportStorage(request.Context(), string(body) != "promised")
		<-e.ended
		deferCall(request.Context(), connect.NewError(connect.CodeUnavailable, errStopped))
		response.Header().Set("Grpc-Status", "14")
		response.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(response, "stopped")
	})
	first.config.HasEpochEnded = func() bool { return true }
	e.Frontend = NewFrontend(first, new(atomic.Uint64))
	return e
}

func (e *scriptedEpochs) startCall(ctx context.Context, procedure, body string) *statusRecorder {
	response := &statusRecorder{ResponseRecorder: httptest.NewRecorder()}
	e.calls.Go(func() {
		e.serveCall(response, httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, strings.NewReader(body)))
	})
	time.Sleep(time.Millisecond)
	return response
}

func (e *scriptedEpochs) endEpoch() {
	close(e.ended)
	synctest.Wait()
}

func echoBody(response http.ResponseWriter, request *http.Request) {
	response.WriteHeader(http.StatusProcessing)
	response.WriteHeader(http.StatusProcessing)
	response.WriteHeader(http.StatusOK)
	_, _ = io.Copy(response, request.Body)
}

func requireResponse(t *testing.T, response *statusRecorder, expectedBody string, expectedStatuses ...int) {
	t.Helper()
	if response.Body.String() != expectedBody || !slices.Equal(response.statuses, expectedStatuses) {
		t.Errorf("response is %v %.20q, expected %v %q", response.statuses, response.Body, expectedStatuses, expectedBody)
	}
}

func TestNextEpochAnswersTheInterruptedCallsThatHaveACopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e, submit := startScriptedEpochs(), declogv1connect.DecisionServiceSubmitProcedure
		submission := e.startCall(t.Context(), submit, "proposal")
		read := e.startCall(t.Context(), declogv1connect.DecisionServiceReadLogProcedure, "read")
		promised := e.startCall(t.Context(), submit, "promised")
		large := e.startCall(t.Context(), submit, strings.Repeat("x", maxRecordedBodyBytes+1))
		e.endEpoch()
		e.SetServer(newScriptedServer(echoBody))
		e.calls.Wait()

		requireResponse(t, submission, "proposal", 102, 102, 200)
		requireResponse(t, read, "read", 102, 102, 200)
		requireResponse(t, promised, "stopped", 102, 503)
		requireResponse(t, large, "stopped", 102, 503)
		if len(submission.Header()) > 1 || submission.Header().Get("Grpc-Status") != "" || e.recordedBytes.Load() != 0 {
			t.Errorf("header is %v and recordedBytes is %d", submission.Header(), e.recordedBytes.Load())
		}
	})
}

func TestInterruptedCallFailsIfNoEpochFollows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := startScriptedEpochs()
		submission := e.startCall(t.Context(), declogv1connect.DecisionServiceSubmitProcedure, "proposal")
		e.endEpoch()
		endedAt := time.Now()
		e.calls.Wait()
		if requireResponse(t, submission, "stopped", 102, 503); time.Since(endedAt) != transitionTimeout {
			t.Errorf("the call waited for %v, expected %v", time.Since(endedAt), transitionTimeout)
		}
	})
}

func TestInterruptedSubmissionsStartOldestFirstAsEarlierOnesAreStored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := startScriptedEpochs()
		const callCount = 3 * maxReplayCount
		for index := range callCount {
			e.startCall(t.Context(), declogv1connect.DecisionServiceSubmitProcedure, fmt.Sprint(index))
		}
		e.endEpoch()
		var isStarted [callCount]atomic.Bool
		stored, decided := make(chan struct{}), make(chan struct{})
		e.SetServer(newScriptedServer(func(_ http.ResponseWriter, request *http.Request) {
			var index int
			_, _ = fmt.Fscan(request.Body, &index)
			isStarted[index].Store(true)
			<-stored
			reportStorage(request.Context(), false)
			<-decided
		}))
		requireStartedAfter := func(delay time.Duration, expectedCount int) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			for index := range isStarted {
				if isStarted[index].Load() != (index < expectedCount) {
					t.Errorf("isStarted[%d] is %t, expected %d starts", index, isStarted[index].Load(), expectedCount)
				}
			}
		}
		requireStartedAfter(transitionPollInterval, maxReplayCount)
		stored <- struct{}{}
		requireStartedAfter(0, maxReplayCount+1)
		requireStartedAfter(replaySlotTimeout, 2*maxReplayCount+1)
		close(stored)
		requireStartedAfter(0, callCount)
		close(decided)
		e.calls.Wait()
	})
}
