package transport

import (
	"bufio"
	"math"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var plaintextWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// Send implements runloop.Network. It is safe for concurrent use.
//
// The caller writes a proposal, a certificate or a vote itself, with all that is queued for peer. A ballot is left to
// the flusher, so that it usually shares that write with the vote that follows it.
func (t *Transport) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	c := t.connections[peer][lane].Load()
	if c == nil {
		return
	}
	f, kind := frame{message: message, size: proto.Size(message)}, classifyMessage(message)
	if !t.checkFrameSize(lane, f) {
		return
	}
	trafficCounters[kind].addMessages(1, f.size)
	c.queue.push(f, t.config.Loop.GetElapsed())
	if priority := getPriority(lane, kind); priority == priorityRound && message.GetBallot() == nil {
		c.flush()
	} else {
		t.flushers[priority].scheduleConnections(c)
	}
}

// Broadcast implements runloop.Network. It encodes the message once, and is safe for concurrent use.
//
// The caller starts the writes of a proposal. It does not for a payload part or a certificate, after which the leader's
// loop has votes to collect or a proposal to build.
func (t *Transport) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	encoded := signing.Marshal(message)
	f, kind := frame{encoded: encoded, size: len(encoded)}, classifyMessage(message)
	if !t.checkFrameSize(lane, f) {
		return
	}
	now, receivers := t.config.Loop.GetElapsed(), make([]*connection, 0, len(t.connections))
	for _, peer := range *t.broadcastOrder.Load() {
		if c := t.connections[peer][lane].Load(); c != nil {
			c.queue.push(f, now)
			receivers = append(receivers, c)
		}
	}
	trafficCounters[kind].addMessages(len(receivers), f.size)
	flusher := t.flushers[getPriority(lane, kind)]
	flusher.scheduleConnections(receivers...)
	if message.GetConsensus().GetProposal() != nil || message.GetAbbreviatedProposal() != nil {
		flusher.flushUntilRunning()
	}
}

// SetBroadcastOrder takes a permutation of the committee's indexes, which must not change afterwards.
// It is safe for concurrent use.
func (t *Transport) SetBroadcastOrder(peers []int) { t.broadcastOrder.Store(&peers) }

func getPriority(lane runloop.Lane, kind trafficKind) priority {
	switch {
	case lane == runloop.LaneBulk:
		return priorityBulk
	case kind == trafficBlock || kind == trafficCertificate || kind == trafficBallot:
		return priorityRound
	}
	return priorityOrdering
}

// checkFrameSize logs and refuses a frame for which the receiver would close the connection.
func (t *Transport) checkFrameSize(lane runloop.Lane, f frame) bool {
	if f.size <= t.maxFrameBytes[lane] {
		return true
	}
	t.config.Logger.Error("dropped an oversized message",
		"lane", laneNames[lane], "bytes", f.size, "max_bytes", t.maxFrameBytes[lane])
	return false
}

// flush sends the queued frames that fit one buffer in one system call, and never blocks. It leaves the other frames,
// and the bytes that the kernel does not take, to the connection's own goroutine.
func (c *connection) flush() {
	if !c.queue.acquireWriter() {
		return
	}
	writer := plaintextWriterPool.Get().(*bufio.Writer)
	defer plaintextWriterPool.Put(writer)
	writer.Reset(c.tlsConn)
	for c.writeNextFrame(writer, writer.Available()-headerBytes) {
	}
	err := writer.Flush()
	if err == nil {
		err = c.socket.writeOutput(false)
	}
	if err != nil {
		c.close(err)
	} else if c.socket.hasUnsentBytes() || !c.queue.releaseWriter() {
		notify(c.blocked)
	}
}

// writeNextFrame reports whether it has written a frame of at most maxBytes. It closes the connection on an error.
func (c *connection) writeNextFrame(writer *bufio.Writer, maxBytes int) bool {
	f, exists := c.queue.pop(c.loop.GetElapsed(), maxBytes)
	if !exists {
		c.idleTicks.Store(0)
		return false
	}
	if (f.message != nil || f.encoded != nil) && !c.socket.awaitsAnswer.Load() {
		c.socket.silentTicks.Store(0)
		c.socket.awaitsAnswer.Store(true)
	}
	err := writeFrame(writer, f)
	if err != nil {
		c.close(err)
	}
	return err == nil
}

// writeFrames takes over from flush, each time until the queue is empty.
func (c *connection) writeFrames() error {
	for {
		select {
		case <-c.blocked:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		if err := c.drainQueue(); err != nil {
			return err
		}
	}
}

func (c *connection) drainQueue() error {
	if err := c.socket.writeOutput(true); err != nil {
		return err
	}
	writer := plaintextWriterPool.Get().(*bufio.Writer)
	defer plaintextWriterPool.Put(writer)
	writer.Reset((*recordWriter)(c))
	for {
		for c.writeNextFrame(writer, math.MaxInt) {
		}
		if err := writer.Flush(); err != nil || c.queue.releaseWriter() {
			return err
		}
	}
}

// recordWriter encrypts plaintext, and waits until the kernel has taken the TLS records of each buffer.
type recordWriter connection

func (w *recordWriter) Write(plaintext []byte) (writtenBytes int, err error) {
	for writtenBytes < len(plaintext) && err == nil {
		var size int
		size, err = w.tlsConn.Write(plaintext[writtenBytes:min(writtenBytes+bufferBytes, len(plaintext))])
		if writtenBytes += size; err == nil {
			err = w.socket.writeOutput(true)
		}
	}
	return writtenBytes, err
}
