package api

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pilgrim-cloud/declog/internal/net/connlimit"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

const (
	defaultMaxConnections   = 16384
	evictionWarningInterval = 10 * time.Second
)

// wrapListener limits the connections, coalesces their writes and counts their bytes.
func (f *Frontend) wrapListener(listener net.Listener) net.Listener {
	maxCount := cmp.Or(f.current.Load().config.MaxConnections, defaultMaxConnections)
	warnings := rate.Sometimes{Interval: evictionWarningInterval}
	counting := countingListener{Listener: listener, sentBytes: f.sentBytes}
	return connlimit.NewListener(counting, maxCount, func(owner connlimit.Owner, connectionCount int) {
		warnings.Do(func() {
			s := f.current.Load()
			s.config.Logger.Warn("the API is at its limit of connections, and closes one for each new one",
				"limit", maxCount, "owner", s.describeOwner(owner), "owner_connections", connectionCount)
		})
	})
}

func (s *Server) describeOwner(owner connlimit.Owner) string {
	if owner.PublicKey == "" {
		return "handshakes from " + owner.Host
	}
	if client, _, _ := findCaller(s.config, []byte(owner.PublicKey)); client != nil {
		return "client " + client.Name
	}
	return fmt.Sprintf("key %x", owner.PublicKey)
}

func handleConnectionState(connection net.Conn, state http.ConnState) {
	connlimit.TrackState(connection, state)
	if secured := connection.(*tls.Conn); state == http.StateActive &&
		secured.ConnectionState().NegotiatedProtocol == "h2" {
		secured.NetConn().(*connlimit.Conn).Conn.(*rpc.CoalescingConnection).EnableCoalescing()
	}
}

type countingListener struct {
	net.Listener
	sentBytes *atomic.Uint64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rpc.NewCoalescingConnection(countingConnection{Conn: connection, sentBytes: l.sentBytes}), nil
}

type countingConnection struct {
	net.Conn
	sentBytes *atomic.Uint64
}

func (c countingConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.sentBytes.Add(uint64(byteCount))
	return byteCount, err
}
