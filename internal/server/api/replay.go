package api

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

const (
	// maxRecordedBodyBytes bounds the copy of one request, and 1/recordingDivisor of the memory budget all of them.
	// The client of a call without a copy gets a retryable error.
	maxRecordedBodyBytes = 2 << 20
	recordingDivisor     = 16
)

// replayableCall is the request body and the response of a call that several handlers may run in turn.
// Only the call's goroutine uses it.
//
// Invariants, which make the replay invisible to the client:
//
//  1. Each handler reads the same body, and every procedure is idempotent.
//  2. The client receives the final response of only the last handler, and each interim response at most once.
type replayableCall struct {
	http.ResponseWriter
	request   *http.Request
	arrivedAt time.Time

	// recorded has the bytes that were read from the client, unless isUnrecorded. The handler has read readOffset.
	recorded     []byte
	readOffset   int
	isUnrecorded bool
	// totalBytes includes chargedBytes of this call, and may reach maxTotalBytes.
	totalBytes                  *atomic.Int64
	chargedBytes, maxTotalBytes int64

	// findInterruption returns the transition that explains an unavailable validator, or nil.
	findInterruption func() *epochTransition
	// interruption is set once the response of the running handler is to be discarded.
	interruption *epochTransition
	// interimCount counts the interim responses of the running handler, and sentInterimCount those to the client.
	interimCount, sentInterimCount int
	releaseSlot                    func()
}

type replayableCallKey struct{}

func newReplayableCall(
	response http.ResponseWriter, request *http.Request, totalBytes *atomic.Int64, memoryBytes int64,
) *replayableCall {
	return &replayableCall{
		ResponseWriter: response, request: request, arrivedAt: time.Now(),
		totalBytes: totalBytes, maxTotalBytes: memoryBytes / recordingDivisor, releaseSlot: func() {},
	}
}

// runHandler returns nil if the client has the handler's response, and otherwise the transition to wait for.
func (c *replayableCall) runHandler(handler http.Handler, findInterruption func() *epochTransition) *epochTransition {
	c.findInterruption, c.interruption, c.readOffset, c.interimCount = findInterruption, nil, 0, 0
	request := c.request.WithContext(context.WithValue(c.request.Context(), replayableCallKey{}, c))
	request.Body = io.NopCloser(c)
	handler.ServeHTTP(c, request)
	if c.releaseSlot(); c.interruption != nil {
		clear(c.Header())
	}
	return c.interruption
}

// waitForReplay also returns when the call's context ends. The replay then reports that.
func (c *replayableCall) waitForReplay(transition *epochTransition) {
	ctx := c.request.Context()
	if c.request.URL.Path == declogv1connect.DecisionServiceSubmitProcedure {
		c.releaseSlot = transition.waitForSlot(ctx, c.arrivedAt)
		return
	}
	select {
	case <-transition.over:
	case <-ctx.Done():
	}
}

// close ends the recording, and so the replays.
func (c *replayableCall) close() {
	c.totalBytes.Add(-c.chargedBytes)
	c.recorded, c.readOffset, c.chargedBytes, c.isUnrecorded = nil, 0, 0, true
}

// Read returns the recorded bytes, and then records further ones.
func (c *replayableCall) Read(buffer []byte) (int, error) {
	if c.readOffset < len(c.recorded) {
		byteCount := copy(buffer, c.recorded[c.readOffset:])
		c.readOffset += byteCount
		return byteCount, nil
	}
	byteCount, err := c.request.Body.Read(buffer)
	if !c.isUnrecorded {
		c.recordBytes(buffer[:byteCount])
	}
	return byteCount, err
}

func (c *replayableCall) recordBytes(data []byte) {
	if neededBytes := max(int64(len(c.recorded)+len(data)), c.request.ContentLength); neededBytes > c.chargedBytes {
		totalBytes := c.totalBytes.Add(neededBytes - c.chargedBytes)
		if c.chargedBytes = neededBytes; neededBytes > maxRecordedBodyBytes || totalBytes > c.maxTotalBytes {
			c.close()
			return
		}
		c.recorded = slices.Grow(c.recorded, int(neededBytes)-len(c.recorded))
	}
	c.recorded = append(c.recorded, data...)
	c.readOffset = len(c.recorded)
}

// WriteHeader implements http.ResponseWriter.
func (c *replayableCall) WriteHeader(status int) {
	if status == http.StatusProcessing {
		if c.interimCount++; c.interimCount <= c.sentInterimCount {
			return
		}
		c.sentInterimCount++
	}
	if c.interruption == nil {
		c.ResponseWriter.WriteHeader(status)
	}
}

// Write implements http.ResponseWriter.
func (c *replayableCall) Write(data []byte) (int, error) {
	if c.interruption != nil {
		return len(data), nil
	}
	return c.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (c *replayableCall) Flush() {
	if c.interruption == nil {
		_ = http.NewResponseController(c.ResponseWriter).Flush() // It fails only if the client is gone.
	}
}

// Unwrap serves http.ResponseController.
func (c *replayableCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// deferCall takes the error of a call before its response is written. It reports whether the next epoch will answer.
func deferCall(ctx context.Context, err error) bool {
	c, _ := ctx.Value(replayableCallKey{}).(*replayableCall)
	if c == nil || c.isUnrecorded || connect.CodeOf(err) != connect.CodeUnavailable || ctx.Err() != nil {
		return false
	}
	c.interruption = c.findInterruption()
	return c.interruption != nil
}

// reportStorage notes that a quorum has stored the call's proposal. Only one that may be dropped still needs its copy.
func reportStorage(ctx context.Context, mayBeDropped bool) {
	if c, _ := ctx.Value(replayableCallKey{}).(*replayableCall); c != nil {
		if c.releaseSlot(); !mayBeDropped {
			c.close()
		}
	}
}
