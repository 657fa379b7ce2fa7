package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

const (
	// tickInterval is the period of the liveness check. Timeouts count ticks, not time,
	// so that a paused or starved process does not disconnect its peers.
	tickInterval = 250 * time.Millisecond
	// keepaliveTicks is the number of ticks without a write after which a keepalive answers a received message.
	// An unused connection is left to the keepalives of TCP, which wake no process.
	keepaliveTicks = 4
	// A connection that has had no answer for deadPathTicks is closed if TCP is retransmitting, because its
	// backoff would outlast the outage. Otherwise the peer is paused or starved, and gets maxSilentTicks.
	deadPathTicks  = 6
	maxSilentTicks = 20

	// maxUnhandledBytes stops reading while this much of a connection's messages waits for the loop.
	maxUnhandledBytes = 512 << 10
)

var (
	errSilent   = errors.New("peer sent nothing within the silence timeout")
	errDeadPath = errors.New("peer neither sends nor acknowledges packets")
	errReplaced = errors.New("peer opened a new connection")
)

// connection is one authenticated connection, with a goroutine that reads and one for writes that may block.
// Its queue ends with it, so nothing is replayed after a reconnect.
type connection struct {
	peer    int
	lane    runloop.Lane
	loop    *runloop.Loop
	socket  *socket
	tlsConn *tls.Conn
	ctx     context.Context
	close   context.CancelCauseFunc

	queue sendQueue
	// blocked passes the role of the writer from flush to the writing goroutine.
	blocked chan struct{}
	// isScheduled is guarded by the mutex of the flusher with each priority.
	isScheduled [priorityCount]bool
	idleTicks   atomic.Int32
	reader      frameReader
	// owesAnswer reports that a message has arrived since the last keepalive.
	owesAnswer atomic.Bool

	unhandledBytes atomic.Int64
	// busyUntil is bulkIdleTimeout after the last large frame.
	busyUntil atomic.Int64
	handled   chan struct{}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// checkLiveness runs once a tick. Time in which backpressure suspends reading does not count as silence.
func (c *connection) checkLiveness(now time.Duration) {
	isWaiting := c.socket.isWaiting.Load()
	if isWaiting {
		c.checkSilence()
	}
	if c.idleTicks.Add(1) >= keepaliveTicks && (c.owesAnswer.Swap(false) || c.reader.isInMessage.Load() || !isWaiting) {
		c.idleTicks.Store(math.MinInt32) // The next write resets it, so a blocked connection queues one keepalive.
		c.queue.push(frame{}, now)
		c.flush()
	}
}

func (c *connection) checkSilence() {
	// The writer resets silentTicks before it sets awaitsAnswer, so they are read in the opposite order.
	awaitsAnswer := c.socket.awaitsAnswer.Load()
	silentTicks := c.socket.silentTicks.Add(1)
	if !awaitsAnswer {
		// The last arrival may have crossed a message that was then lost.
		if silentTicks == deadPathTicks+keepaliveTicks && c.socket.isRetransmitting() {
			c.close(errDeadPath)
		}
		return
	}
	switch {
	case silentTicks >= maxSilentTicks:
		c.close(errSilent)
	case silentTicks >= deadPathTicks && !c.socket.isPathAlive():
		c.close(errDeadPath)
	}
}

func (c *connection) readFrames(handler Handler, inspectMessage MessageInspector, maxFrameBytes int) error {
	c.reader.source, c.reader.maxFrameBytes = c.tlsConn, maxFrameBytes
	for {
		message, size, err := c.reader.readMessage()
		if err != nil {
			return err
		}
		if c.owesAnswer.Store(true); size > bufferBytes {
			c.busyUntil.Store(int64(c.loop.GetElapsed() + bulkIdleTimeout))
		}
		author := c.peer
		if inspectMessage != nil {
			if author, message = inspectMessage(c.peer, message); message == nil {
				continue
			}
		}
		cost := int64(size + frameOverheadBytes)
		c.unhandledBytes.Add(cost)
		c.loop.Post(c.lane, func() {
			handler.HandleMessage(author, message)
			if c.unhandledBytes.Add(-cost)+cost >= maxUnhandledBytes {
				notify(c.handled)
			}
		})
		for c.unhandledBytes.Load() >= maxUnhandledBytes {
			select {
			case <-c.handled:
			case <-c.ctx.Done():
				return c.ctx.Err()
			}
		}
	}
}
