package transport

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// maxRecordOverheadBytes covers what TLS adds to one buffer of plaintext: 22 bytes for each 16 KiB.
const maxRecordOverheadBytes = 1 << 10

var ciphertextWriterPool = sync.Pool{
	New: func() any { return bufio.NewWriterSize(nil, bufferBytes+maxRecordOverheadBytes) },
}

// socket buffers beneath crypto/tls, which otherwise makes a system call for each 16 KiB record.
type socket struct {
	// Conn supplies the addresses and deadlines. All I/O uses rawConn.
	net.Conn
	rawConn   syscall.RawConn
	sentBytes *atomic.Uint64

	// writeMutex is needed because crypto/tls writes alerts and key updates from the reading goroutine.
	writeMutex sync.Mutex
	batch      *bufio.Writer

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
	s.tryRead = s.readDescriptor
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

// Write appends to the current batch, or writes through if there is none.
func (s *socket) Write(ciphertext []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.sentBytes.Add(uint64(len(ciphertext)))
	if s.batch != nil {
		return s.batch.Write(ciphertext)
	}
	return (*descriptorWriter)(s).Write(ciphertext)
}

// Close discards unsent data, which the kernel would otherwise deliver after an outage.
func (s *socket) Close() error {
	_ = s.rawConn.Control(func(descriptor uintptr) { // Both calls fail only on a closed socket.
		_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return s.Conn.Close()
}

func (s *socket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = ciphertextWriterPool.Get().(*bufio.Writer)
	s.batch.Reset((*descriptorWriter)(s))
}

func (s *socket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.batch.Flush()
	ciphertextWriterPool.Put(s.batch)
	s.batch = nil
	return err
}

// descriptorWriter writes to the kernel without buffering.
type descriptorWriter socket

func (w *descriptorWriter) Write(data []byte) (int, error) {
	unwritten := data
	var writeErr error
	err := w.rawConn.Write(func(descriptor uintptr) bool {
		for writeErr = nil; writeErr == nil && len(unwritten) > 0; {
			var size int
			size, writeErr = callWithoutBlocking(syscall.SYS_WRITE, descriptor, unwritten)
			unwritten = unwritten[size:]
		}
		return !errors.Is(writeErr, syscall.EAGAIN)
	})
	return len(data) - len(unwritten), cmp.Or(err, writeErr)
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
