package transport

import (
	"bufio"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxRecordOverheadBytes covers what TLS adds to one buffer of plaintext: 22 bytes for each 16 KiB.
const maxRecordOverheadBytes = 1 << 10

var ciphertextWriterPool = sync.Pool{
	New: func() any { return bufio.NewWriterSize(nil, bufferBytes+maxRecordOverheadBytes) },
}

// socket buffers beneath crypto/tls, which otherwise makes a system call for each 16 KiB record.
type socket struct {
	*net.TCPConn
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

	// isWaiting is true while a Read waits for the peer. Each arrival resets silentTicks.
	isWaiting   atomic.Bool
	silentTicks atomic.Int32
}

func newSocket(conn *net.TCPConn, sentBytes *atomic.Uint64) (*socket, error) {
	rawConn, err := conn.SyscallConn()
	s := &socket{TCPConn: conn, rawConn: rawConn, sentBytes: sentBytes}
	s.tryRead = s.readDescriptor
	return s, err
}

// Read takes all that the kernel has, up to bufferBytes, in one system call.
func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		s.isWaiting.Store(true)
		err := s.rawConn.Read(s.tryRead)
		s.isWaiting.Store(false)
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
	size, err := syscall.Read(int(descriptor), pooled[:])
	if size > 0 {
		s.readBuffer, s.unread = pooled, pooled[:size]
		return true
	}
	bufferPool.Put(pooled)
	switch err {
	case syscall.EAGAIN:
		return false
	case nil:
		s.readErr = io.EOF
	default:
		s.readErr = err
	}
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
	return s.TCPConn.Write(ciphertext)
}

func (s *socket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = ciphertextWriterPool.Get().(*bufio.Writer)
	s.batch.Reset(s.TCPConn)
}

func (s *socket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.batch.Flush()
	ciphertextWriterPool.Put(s.batch)
	s.batch = nil
	return err
}
