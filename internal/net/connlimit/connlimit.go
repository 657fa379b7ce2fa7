// Package connlimit bounds the connections of an HTTP server, so that its clients cannot use up the descriptors of the
// process.
package connlimit

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
)

const (
	// Connections without a request keep 1/newShareDivisor of the limit against the others.
	newShareDivisor = 4
	// handshakeGracePeriod protects such a connection, so that a burst of clients waits in the kernel's backlog
	// instead of aborting each other's handshakes.
	handshakeGracePeriod = 500 * time.Millisecond
	retryInterval        = 5 * time.Millisecond
	// staleTime is the idle time after which a connection is closed before any other.
	staleTime = 10 * time.Second
)

// Listener closes an earlier connection for each one that exceeds its limit. The server must use TrackState as its
// ConnState.
//
// Invariants:
//
//  1. At most maxCount+1 connections are open.
//  2. No new connection is refused, because the clients that came first could then lock all others out.
//  3. The closed connection is stale, or belongs to the owner with the most. So a client that leaks connections
//     loses its own.
type Listener struct {
	net.Listener
	maxCount int
	// onEviction runs in Accept.
	onEviction func(owner Owner, connectionCount int)

	mutex       sync.Mutex
	connections map[*Conn]struct{}
	// newCount connections have had no request.
	newCount int
	counts   map[Owner]*int
}

// Owner is the public key of a client's certificate. Before the first request, and without TLS, it is the client's
// host.
type Owner struct {
	PublicKey, Host string
	isNew           bool
}

// Conn is a connection of a Listener.
type Conn struct {
	net.Conn
	listener *Listener
	// owner and ownerCount, which is its element of listener.counts, require listener.mutex.
	owner      Owner
	ownerCount *int
	// state is nil before the first request.
	state      atomic.Pointer[state]
	acceptedAt time.Time
}

type state struct {
	isIdle bool
	since  time.Time
}

// NewListener takes a positive maxCount. onEviction, which may be nil, receives the owner of each connection that it
// closes.
func NewListener(listener net.Listener, maxCount int, onEviction func(owner Owner, connectionCount int)) *Listener {
	return &Listener{
		Listener:    listener,
		maxCount:    maxCount,
		onEviction:  onEviction,
		connections: map[*Conn]struct{}{},
		counts:      map[Owner]*int{},
	}
}

// Accept returns a *Conn. It must not be called concurrently.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for !l.freeSlot() {
		time.Sleep(retryInterval)
	}
	host, _, _ := net.SplitHostPort(accepted.RemoteAddr().String()) // Addresses without a port have one owner.
	c := &Conn{Conn: accepted, listener: l, acceptedAt: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addConnection(c, Owner{Host: host, isNew: true})
	return c, nil
}

// freeSlot reports whether another connection fits. It fails only within the handshakeGracePeriod of the one to close.
func (l *Listener) freeSlot() bool {
	l.mutex.Lock()
	if len(l.connections) < l.maxCount {
		l.mutex.Unlock()
		return true
	}
	victim := l.selectVictim(time.Now())
	owner, ownerCount := victim.owner, *victim.ownerCount
	l.mutex.Unlock()
	if owner.isNew && time.Since(victim.acceptedAt) < handshakeGracePeriod {
		return false
	}
	if victim.Close(); l.onEviction != nil {
		l.onEviction(owner, ownerCount)
	}
	return true
}

// selectVictim, addConnection and removeConnection require l.mutex.
func (l *Listener) selectVictim(now time.Time) (victim *Conn) {
	selectsNew := l.newCount > l.maxCount/newShareDivisor
	var victimRank rank
	for c := range l.connections {
		if c.owner.isNew != selectsNew {
			continue
		}
		if candidateRank := c.getRank(now); victim == nil || candidateRank.compare(victimRank) > 0 {
			victim, victimRank = c, candidateRank
		}
	}
	return victim
}

func (l *Listener) addConnection(c *Conn, owner Owner) {
	if l.counts[owner] == nil {
		l.counts[owner] = new(0)
	}
	l.connections[c], c.owner, c.ownerCount = struct{}{}, owner, l.counts[owner]
	if *c.ownerCount++; owner.isNew {
		l.newCount++
	}
}

func (l *Listener) removeConnection(c *Conn) (wasOpen bool) {
	if _, wasOpen = l.connections[c]; !wasOpen {
		return false
	}
	delete(l.connections, c)
	if *c.ownerCount--; *c.ownerCount == 0 {
		delete(l.counts, c.owner)
	}
	if c.owner.isNew {
		l.newCount--
	}
	return true
}

// rank orders connections by its fields. The highest is closed first.
type rank struct {
	staleLevel, ownerCount, idleLevel int
	age                               time.Duration
}

func (r rank) compare(other rank) int {
	return cmp.Or(
		r.staleLevel-other.staleLevel,
		r.ownerCount-other.ownerCount,
		r.idleLevel-other.idleLevel,
		cmp.Compare(r.age, other.age),
	)
}

func (c *Conn) getRank(now time.Time) rank {
	result := rank{ownerCount: *c.ownerCount, age: now.Sub(c.acceptedAt)}
	if current := c.state.Load(); current != nil {
		if result.age = now.Sub(current.since); current.isIdle {
			result.idleLevel, result.staleLevel = 1, min(int(result.age/staleTime), 1)
		}
	}
	return result
}

// Close frees the connection's slot.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.removeConnection(c)
	return err
}

// TrackState takes a connection of a Listener, or a TLS connection directly over one.
func TrackState(connection net.Conn, httpState http.ConnState) {
	if httpState != http.StateActive && httpState != http.StateIdle {
		return
	}
	secured, hasTLS := connection.(*tls.Conn)
	if hasTLS {
		connection = secured.NetConn()
	}
	c := connection.(*Conn)
	if c.state.Swap(&state{isIdle: httpState == http.StateIdle, since: time.Now()}) != nil {
		return
	}
	var publicKey []byte
	if hasTLS {
		publicKey = identity.GetPeerKey(new(secured.ConnectionState()))
	}
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	owner := Owner{PublicKey: string(publicKey)}
	if publicKey == nil {
		owner.Host = c.owner.Host
	}
	if c.listener.removeConnection(c) {
		c.listener.addConnection(c, owner)
	}
}
