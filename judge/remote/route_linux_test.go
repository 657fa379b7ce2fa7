package remote

import (
	"errors"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// enterNetworkNamespace moves the calling goroutine into a new network namespace. Its result replaces the address
// and the route of that namespace's loopback interface. The thread stays locked, so it terminates with the goroutine.
func enterNetworkNamespace(t *testing.T) (setLoopbackAddress func(string)) {
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if errors.Is(err, unix.EPERM) {
		t.Skipf("CLONE_NEWNET requires CAP_SYS_ADMIN: %v", err)
	}
	require.NoError(t, err)
	descriptor := require.Value(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	request := require.Value(unix.NewIfreq("lo"))
	request.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.SIOCSIFFLAGS, request))
	return func(address string) {
		require.NoError(t, request.SetInet4Addr(net.ParseIP(address).To4()))
		require.NoError(t, unix.IoctlIfreq(descriptor, unix.SIOCSIFADDR, request))
	}
}

func TestConnectionSurvivesAMissingRoute(t *testing.T) {
	t.Parallel()
	setLoopbackAddress := enterNetworkNamespace(t)
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := require.Value(NewDialer(time.Minute).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer connection.Close()
	setLoopbackAddress("192.0.2.1")
	require.Value(connection.Write([]byte{0}))
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(35*time.Second)))
	_, violation := connection.Read(make([]byte, 1))
	if errors.Is(violation, os.ErrDeadlineExceeded) {
		violation = nil
	}
	knownbug.ExpectFailure(t, "CM3", violation, "read: connection timed out")
}
