package connlimit

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

type mockConnection struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *mockConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

func (c *mockConnection) Close() error {
	c.isClosed = true
	return nil
}

// harness is the inner listener of a Listener with a limit of 8. It opens no socket.
type harness struct {
	net.Listener
	limited *Listener
	next    *mockConnection
}

func (h *harness) Accept() (net.Conn, error) { return h.next, nil }

func runWithHarness(t *testing.T, script func(*testing.T, *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{}
		h.limited = NewListener(h, 8, nil)
		script(t, h)
	})
}

func (h *harness) connect(host byte, count int, state http.ConnState) (connections []*mockConnection) {
	for range count {
		h.next = &mockConnection{host: host}
		TrackState(require.Value(h.limited.Accept()), state)
		connections = append(connections, h.next)
		time.Sleep(time.Millisecond)
	}
	return connections
}

func checkOpenCount(t *testing.T, name string, connections []*mockConnection, expected int) {
	t.Helper()
	openCount := 0
	for _, connection := range connections {
		if !connection.isClosed {
			openCount++
		}
	}
	if openCount != expected {
		t.Errorf("%d of the %d %s connections are open, expected %d", openCount, len(connections), name, expected)
	}
}

func TestLeakingClientLosesOnlyItsOwnConnections(t *testing.T) {
	for _, state := range []http.ConnState{http.StateIdle, http.StateActive, http.StateNew} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			earlier := h.connect(1, 2, http.StateIdle)
			leaked := h.connect(2, 50, state)
			later := h.connect(3, 1, http.StateNew)
			leaked = append(leaked, h.connect(2, 50, state)...)
			checkOpenCount(t, "other", append(earlier, later...), 3)
			checkOpenCount(t, "leaked "+state.String(), leaked, 5)
		})
	}
}

func TestManyClientsLoseIdleConnectionsFirstAndLockNobodyOut(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		active := h.connect(0, 1, http.StateActive)
		var idle, later []*mockConnection
		for host := range byte(100) {
			idle = append(idle, h.connect(1+host, 1, http.StateIdle)...)
		}
		checkOpenCount(t, "active", active, 1)
		checkOpenCount(t, "latest idle", idle[93:], 7)
		for host := range byte(20) {
			later = append(later, h.connect(101+host, 1, http.StateActive)...)
		}
		checkOpenCount(t, "latest active", later[12:], 8)
		checkOpenCount(t, "other", append(append(active, idle...), later[:12]...), 0)
	})
}

func TestStaleConnectionIsClosedBeforeThoseOfABusyClient(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		stale := h.connect(1, 1, http.StateIdle)
		time.Sleep(staleTime)
		checkOpenCount(t, "busy", h.connect(2, 8, http.StateActive), 8)
		checkOpenCount(t, "stale", stale, 0)
	})
}

func TestBurstWaitsForTheGracePeriodOfAHandshake(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		startedAt := time.Now()
		burst := h.connect(1, 9, http.StateNew)
		if checkOpenCount(t, "later", burst[1:], 8); time.Since(startedAt) < handshakeGracePeriod {
			t.Errorf(
				"a handshake was aborted after %v, expected at least %v",
				time.Since(startedAt),
				handshakeGracePeriod,
			)
		}
	})
}

func TestClosedConnectionsLeaveNoState(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		for _, state := range []http.ConnState{http.StateNew, http.StateActive} {
			h.next = &mockConnection{}
			connection := require.Value(h.limited.Accept())
			TrackState(connection, state)
			require.NoError(t, connection.Close())
			require.NoError(t, connection.Close())
			TrackState(connection, http.StateIdle)
		}
		if l := h.limited; len(l.connections) != 0 || len(l.counts) != 0 || l.newCount != 0 {
			t.Errorf(
				"%d connections, %d owners and %d new ones remain, expected none",
				len(l.connections),
				len(l.counts),
				l.newCount,
			)
		}
	})
}
