package transport

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

// V6-6. Validator 1 never dials validator 0, so no handshake of its own fails.
func TestVersionMonitorNamesOnlyAnAuthenticatedPeerOfAnotherVersion(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version              int
		epoch                uint64
		hasWrongKey, isNamed bool
	}{
		"earlier version":              {version: signing.BaseVersion - 1, isNamed: true},
		"earlier version, later epoch": {version: signing.BaseVersion - 1, epoch: 1, isNamed: true},
		"only a later epoch":           {version: signing.BaseVersion, epoch: 1},
		"another key":                  {version: signing.BaseVersion - 1, hasWrongKey: true},
	} {
		nodes := newTestNodes(t, 2)
		nodes[0].handshaker.serverConfig.NextProtos = []string{
			formatProtocol(test.version, signing.Digest{}, test.epoch, runloop.LaneBulk),
		}
		nodes[0].startRunning(t)
		var log strings.Builder
		config := &nodes[1].config
		if config.Logger = slog.New(slog.NewTextHandler(&log, nil)); test.hasWrongKey {
			config.Peers = []Peer{
				{Address: config.Peers[0].Address, PublicKey: deriveTestKey(9).GetPublicKey()},
				config.Peers[1],
			}
		}
		monitor := NewVersionMonitor(nodes[1].Transport)
		monitor.checkPeer(t.Context(), 0)
		monitor.checkPeer(t.Context(), 0)
		expectedText := fmt.Sprintf(
			"it has protocol version %d, and has found version %d at 1 of its peers",
			signing.ProtocolVersion,
			test.version,
		)
		if text := monitor.DescribeMismatch(); test.isNamed && text != expectedText || !test.isNamed && text != "" {
			t.Errorf("%s: the description is %q, expected a version: %t", name, text, test.isNamed)
		}
		if count := strings.Count(
			log.String(),
			fmt.Sprint("peer_protocol_version=", test.version),
		); (count == 1) != test.isNamed {
			t.Errorf("%s: the log is %q, expected one record with the version: %t", name, &log, test.isNamed)
		}
		nodes[0].stop()
		if monitor.checkPeer(t.Context(), 0); monitor.DescribeMismatch() != "" {
			t.Errorf("%s: the description of a stopped peer is %q, expected none", name, monitor.DescribeMismatch())
		}
	}
}
