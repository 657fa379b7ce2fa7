package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// firstProbeDelay lets the connections of a start succeed first.
	firstProbeDelay = 2 * time.Second
	probeInterval   = 10 * time.Second
)

// VersionMonitor finds the peers that cannot connect because they run a release before 0.6. It is safe for
// concurrent use.
//
// A refused handshake names no version, and only one side dials. So it offers each unconnected peer the ALPN protocols
// of the other versions. The peer proves its key with its choice, and then refuses the probe, which has no certificate.
type VersionMonitor struct {
	transport *Transport
	mutex     sync.Mutex
	// versions holds the latest result for each such peer.
	versions map[int]int
}

// NewVersionMonitor returns a monitor that knows no mismatch before Run.
func NewVersionMonitor(transport *Transport) *VersionMonitor {
	return &VersionMonitor{transport: transport, versions: map[int]int{}}
}

// Run probes until ctx ends, and logs each new result.
func (m *VersionMonitor) Run(ctx context.Context) {
	config := &m.transport.config
	var probes sync.WaitGroup
	for index, peer := range config.Peers {
		if index != config.Self && !peer.HasDeparted && !config.Peers[config.Self].HasDeparted {
			probes.Go(func() {
				for delay := firstProbeDelay; clock.Sleep(ctx, delay); delay = probeInterval {
					// While a committee connects on few cores, each probe would delay a handshake.
					for end := time.Now().Add(probeInterval); m.isConnecting(index) && time.Now().Before(end); {
						if !clock.Sleep(ctx, firstProbeDelay) {
							return
						}
					}
					m.checkPeer(ctx, index)
				}
			})
		}
	}
	probes.Wait()
}

func (m *VersionMonitor) isConnecting(index int) bool {
	return !m.transport.IsConnected(index) && m.transport.handshaker.hasRecentSuccess()
}

func (m *VersionMonitor) checkPeer(ctx context.Context, index int) {
	peer, version := m.transport.config.Peers[index], 0
	for _, address := range peer.ListAddresses() {
		if version == 0 && !m.transport.IsConnected(index) {
			version = m.probeVersion(ctx, address, peer.PublicKey)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if version == 0 {
		delete(m.versions, index)
	} else if m.versions[index] != version {
		m.versions[index] = version
		m.transport.config.Logger.Error("peer has another protocol version; all validators must run the same release",
			"peer", peer.Name, "peer_protocol_version", version, "protocol_version", signing.ProtocolVersion)
	}
}

// probeVersion returns 0 unless the holder of publicKey accepts another version. An upgrade can separate validators by
// an epoch.
func (m *VersionMonitor) probeVersion(ctx context.Context, address string, publicKey []byte) int {
	config := &m.transport.config
	tlsConfig := identity.CloneForPeer(m.transport.handshaker.clientConfig, func(presented []byte) error {
		if !bytes.Equal(presented, publicKey) {
			return errors.New("the server has another key")
		}
		return nil
	})
	tlsConfig.Certificates = nil
	versions := map[string]int{}
	for version := 1; version < signing.BaseVersion; version++ {
		for epoch := max(config.Scope.Epoch, 1) - 1; epoch <= config.Scope.Epoch+1; epoch++ {
			protocol := formatProtocol(version, config.Scope.LogID, epoch, runloop.LaneBulk)
			versions[protocol], tlsConfig.NextProtos = version, append(tlsConfig.NextProtos, protocol)
		}
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout + handshakeTimeout}, Config: tlsConfig}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return 0
	}
	defer conn.Close()
	return versions[conn.(*tls.Conn).ConnectionState().NegotiatedProtocol]
}

// DescribeMismatch returns "" if no unconnected peer is known to have another version.
func (m *VersionMonitor) DescribeMismatch() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counts := map[int]int{}
	for peer, version := range m.versions {
		if !m.transport.IsConnected(peer) {
			counts[version]++
		}
	}
	if len(counts) == 0 {
		return ""
	}
	var texts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("version %d at %d of its peers", version, counts[version]))
	}
	return fmt.Sprintf(
		"it has protocol version %d, and has found %s",
		signing.ProtocolVersion,
		strings.Join(texts, " and "),
	)
}
