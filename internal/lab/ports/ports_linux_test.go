package ports

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestReservationOutlastsItsListeners(t *testing.T) {
	basePort := require.Value(Reserve(2))
	for port := basePort; port < basePort+2; port++ {
		address := fmt.Sprint("127.0.0.1:", port)
		for range 2 {
			if err := reserveRange(port, 1); !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatalf("a second reservation of port %d returns %v, expected EADDRINUSE", port, err)
			}
			if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Fatalf("Dial(%s) without a listener returns %v, expected ECONNREFUSED", address, err)
			}
			listener := require.Value(net.Listen("tcp", address))
			require.NoError(t, require.Value(net.Dial("tcp", address)).Close())
			require.NoError(t, listener.Close())
		}
	}
}

func TestPortOfAListenerIsNotReserved(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	if err := reserveRange(listener.Addr().(*net.TCPAddr).Port, 1); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("reserveRange returns %v, expected EADDRINUSE", err)
	}
}
