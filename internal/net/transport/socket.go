package transport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// maxOutputBytes fits one buffer of plaintext, to which TLS adds 22 bytes for each 16 KiB, and a few key updates.
const maxOutputBytes = bufferBytes + 1<<10

var outputPool = sync.Pool{New: func() any { return new([maxOutputBytes]byte) }}

// socket buffers beneath crypto/tls, which otherwise makes a system call for each 16 KiB record.
//
// After startBuffering, Write never blocks. crypto/tls answers a key update from the reading goroutine, and holds the
// lock of all writes meanwhile. A peer that requests one and does not read could otherwise block every caller of flush.
type socket struct {
	// Conn supplies the addresses, the deadlines and the writes before startBuffering.
	net.Conn
	rawConn   syscall.RawConn
	sentBytes *atomic.Uint64

	isBuffering bool
	// output holds the records since the last writeOutput. It is nil or from outputPool.
	outputMutex sync.Mutex
	output      []byte
	// The fields up to tryWrite belong to the connection's writer. unsent is the end of writing, an earlier output.
	writing, unsent []byte
	canBlock        bool
	writeErr        error
	tryWrite        func(descriptor uintptr) bool

	readBuffer *buffer
	unread     []byte
	readErr    error
	// tryRead is the method value of readDescriptor, which would otherwise be allocated for each read.
	tryRead func(descriptor uintptr) bool

	// isWaiting is true while a Read waits for the peer. awaitsAnswer is set by a written message.
	// Each arrival resets it and silentTicks.
	awaitsAnswer atomic.Bool
	isWaiting    atomic.Bool
	silentTicks  atomic.Int32
}

func newSocket(conn *net.TCPConn, sentBytes *atomic.Uint64) (*socket, error) {
	rawConn, err := conn.SyscallConn()
	s := &socket{Conn: conn, rawConn: rawConn, sentBytes: sentBytes}
	s.tryRead, s.tryWrite = s.readDescriptor, s.writeDescriptor
	return s, errors.Join(err, conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 4}))
}

// Read takes all that the kernel has, up to bufferBytes, in one system call.
func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		s.isWaiting.Store(true)
		err := s.rawConn.Read(s.tryRead)
		s.isWaiting.Store(false)
		s.awaitsAnswer.Store(false)
		s.silentTicks.Store(0)
		if err != nil {
			return 0, err
		}
		if s.readErr != nil {
			return 0, s.readErr
		}
	}
	size := copy(destination, s.unread)
	if s.unread = s.unread[size:]; len(s.unread) == 0 {
		bufferPool.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return size, nil
}

// readDescriptor returns false if the socket has no data. It then holds no buffer while the goroutine waits.
func (s *socket) readDescriptor(descriptor uintptr) bool {
	pooled := bufferPool.Get().(*buffer)
	size, err := callWithoutBlocking(syscall.SYS_READ, descriptor, pooled[:])
	if size > 0 {
		s.readBuffer, s.unread = pooled, pooled[:size]
		return true
	}
	bufferPool.Put(pooled)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	s.readErr = cmp.Or(err, io.EOF)
	return true
}

// startBuffering must precede the goroutines of a connection.
func (s *socket) startBuffering() { s.isBuffering = true }

// Write keeps ciphertext for writeOutput, or writes through before startBuffering.
func (s *socket) Write(ciphertext []byte) (int, error) {
	s.sentBytes.Add(uint64(len(ciphertext)))
	if !s.isBuffering {
		return s.Conn.Write(ciphertext)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if size := len(s.output) + len(ciphertext); size > maxOutputBytes {
		return 0, fmt.Errorf("unsent TLS records have %d bytes, expected at most %d", size, maxOutputBytes)
	}
	if s.output == nil {
		s.output = outputPool.Get().(*[maxOutputBytes]byte)[:0]
	}
	s.output = append(s.output, ciphertext...)
	return len(ciphertext), nil
}

// writeOutput continues an unfinished write, or else writes the output. Without canBlock, it may leave unsent bytes.
func (s *socket) writeOutput(canBlock bool) error {
	if !s.hasUnsentBytes() {
		s.outputMutex.Lock()
		s.writing, s.unsent, s.output = s.output, s.output, nil
		s.outputMutex.Unlock()
		if s.writing == nil {
			return nil
		}
	}
	s.canBlock = canBlock
	err := s.rawConn.Write(s.tryWrite)
	if !s.hasUnsentBytes() {
		outputPool.Put((*[maxOutputBytes]byte)(s.writing[:maxOutputBytes]))
		s.writing, s.unsent = nil, nil
	}
	return cmp.Or(err, s.writeErr)
}

func (s *socket) hasUnsentBytes() bool { return len(s.unsent) > 0 }

// writeDescriptor returns false to wait until the kernel has space.
func (s *socket) writeDescriptor(descriptor uintptr) bool {
	for s.hasUnsentBytes() && s.writeErr == nil {
		size, err := callWithoutBlocking(syscall.SYS_WRITE, descriptor, s.unsent)
		if errors.Is(err, syscall.EAGAIN) {
			return !s.canBlock
		}
		s.unsent, s.writeErr = s.unsent[size:], err
	}
	return true
}

// Close discards unsent data, which the kernel would otherwise deliver after an outage.
func (s *socket) Close() error {
	_ = s.rawConn.Control(func(descriptor uintptr) { // Both calls fail only on a closed socket.
		_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return s.Conn.Close()
}

// callWithoutBlocking reads or writes a non-blocking descriptor. Unlike syscall.Read and syscall.Write it does not
// tell the scheduler, whose monitor thread would otherwise wake up and poll for a millisecond after each idle period.
func callWithoutBlocking(trap, descriptor uintptr, data []byte) (int, error) {
	size, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
