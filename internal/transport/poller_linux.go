package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// pollInterval is the minimum time between two polls. It is the most that coalescing adds to a message's delay.
const pollInterval = 4 * time.Millisecond

// poller coalesces the wakeups of bulk connections, as a network card coalesces interrupts. The runtime's poller
// wakes the process for each message; journal/transport.md has the cost of that.
// This one reports the first message after an idle period at once, and later ones in batches.
type poller struct {
	epoll int

	mutex sync.Mutex
	conns map[int32]*polledConn
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	return &poller{epoll: epoll, conns: map[int32]*polledConn{}}, nil
}

// close must follow the end of run and of all adoptSocket calls.
func (p *poller) close() { unix.Close(p.epoll) }

// run delivers readiness until ctx ends.
func (p *poller) run(ctx context.Context) error {
	const idleTimeoutMs = 100
	events := make([]unix.EpollEvent, 256)
	for ctx.Err() == nil {
		count, err := unix.EpollWait(p.epoll, events, idleTimeoutMs)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return fmt.Errorf("wait for socket events: %w", err)
		}
		p.mutex.Lock()
		for _, event := range events[:count] {
			// A spurious signal costs one system call, so both directions are signalled for every event.
			if c := p.conns[event.Fd]; c != nil {
				notify(c.readable)
				notify(c.writable)
			}
		}
		p.mutex.Unlock()
		time.Sleep(pollInterval)
	}
	return nil
}

// adoptSocket moves s from the runtime's poller to p. No other goroutine may be using s.
func (p *poller) adoptSocket(s *socket) error {
	c := &polledConn{poller: p, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	var duplicateErr error
	err := s.rawConn.Control(func(descriptor uintptr) {
		c.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(err, duplicateErr); err != nil {
		return fmt.Errorf("duplicate socket: %w", err)
	}
	s.closer.Close()
	s.rawConn, s.closer = c, c
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conns[int32(c.descriptor)] = c
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(c.descriptor)}
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, c.descriptor, event)
}

// polledConn implements syscall.RawConn for a non-blocking socket of a poller.
type polledConn struct {
	poller             *poller
	readable, writable chan struct{}

	// mutex keeps descriptor open, and its number from being reused, while a system call uses it.
	mutex      sync.RWMutex
	descriptor int
	isClosed   bool
}

func (c *polledConn) Control(use func(descriptor uintptr)) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.isClosed {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	return nil
}

func (c *polledConn) Read(try func(descriptor uintptr) bool) error {
	return c.retryUntilDone(try, c.readable)
}

func (c *polledConn) Write(try func(descriptor uintptr) bool) error {
	return c.retryUntilDone(try, c.writable)
}

func (c *polledConn) retryUntilDone(try func(descriptor uintptr) bool, ready <-chan struct{}) error {
	for {
		isDone := false
		if err := c.Control(func(descriptor uintptr) { isDone = try(descriptor) }); err != nil || isDone {
			return err
		}
		<-ready
	}
}

// Close interrupts a waiting Read and Write.
func (c *polledConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.poller.mutex.Lock()
	delete(c.poller.conns, int32(c.descriptor))
	c.poller.mutex.Unlock()
	close(c.readable)
	close(c.writable)
	return unix.Close(c.descriptor)
}
