package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes is the size of the queue at which Write blocks.
const maxQueuedBytes = 128 << 10

// writeBuffers keeps idle connections from holding a buffer.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// CoalescingConnection merges the writes that arrive during one system call into the next. net/http and crypto/tls
// write each HTTP/2 frame and each 16 KiB record separately, so a submission would take about ten packets.
// See journal/decisions/client-latency.md.
type CoalescingConnection struct {
	net.Conn
	lastReadAtNs atomic.Int64
	isEnabled    atomic.Bool

	mutex sync.Mutex
	// dequeued signals a change of queue or writeErr.
	dequeued sync.Cond
	// queue is nil if it is empty.
	queue      *[]byte
	isFlushing bool
	writeErr   error
}

// NewCoalescingConnection returns a connection that writes directly until EnableCoalescing.
func NewCoalescingConnection(connection net.Conn) *CoalescingConnection {
	c := &CoalescingConnection{Conn: connection}
	c.dequeued.L = &c.mutex
	return c
}

// EnableCoalescing makes Write asynchronous, so Close may discard data. That suits HTTP/2, which closes only idle or
// failed connections, but not HTTP/1, which closes one immediately after a response.
func (c *CoalescingConnection) EnableCoalescing() { c.isEnabled.Store(true) }

// Write returns the error of an earlier write.
func (c *CoalescingConnection) Write(data []byte) (int, error) {
	if !c.isEnabled.Load() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.writeErr == nil && c.queue != nil && len(*c.queue) >= maxQueuedBytes {
		c.dequeued.Wait()
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	if c.queue == nil {
		c.queue = writeBuffers.Get().(*[]byte)
	}
	*c.queue = append(*c.queue, data...)
	if !c.isFlushing {
		c.isFlushing = true
		go c.flushQueue()
	}
	return len(data), nil
}

func (c *CoalescingConnection) flushQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.writeErr == nil && c.queue != nil {
		buffer := c.queue
		c.queue = nil
		c.dequeued.Broadcast()
		c.mutex.Unlock()
		_, err := c.Conn.Write(*buffer)
		*buffer = (*buffer)[:0]
		writeBuffers.Put(buffer)
		c.mutex.Lock()
		c.writeErr = err
	}
	c.isFlushing = false
	c.dequeued.Broadcast()
}

func (c *CoalescingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.lastReadAtNs.Store(time.Now().UnixNano())
	}
	return byteCount, err
}

// GetLastReadTime returns the time at which bytes last arrived.
func (c *CoalescingConnection) GetLastReadTime() time.Time {
	return time.Unix(0, c.lastReadAtNs.Load())
}
