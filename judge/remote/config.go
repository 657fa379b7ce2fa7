// Package remote connects a validator to agents that implement JudgeService, and serves a judge as such an agent.
// docs/guide/judges.md describes the protocol.
package remote

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/pilgrim-cloud/declog/signing"
)

const (
	unixPrefix            = "unix:"
	jsonUnixPrefix        = "http+unix:"
	jsonTCPPrefix         = "http://"
	defaultMaxConcurrency = 64
	defaultMaxQueued      = 256
)

// Config describes one endpoint of an agent. It is an element of "agents" in node.toml.
type Config struct {
	// JudgeVersion is the version that the agent must report with each vote.
	JudgeVersion string `toml:"judge_version"`
	// Address is unix:PATH or host:port for gRPC, and http+unix:PATH or http://IP:PORT for JSON.
	Address string `toml:"address"`
	// PublicKey is the agent's Ed25519 key in base64. It turns on mutual TLS, and is required unless Address is local.
	PublicKey string `toml:"public_key,omitempty"`
	// MaxConcurrency limits the calls in progress, and MaxQueued the cases that wait for one. 0 selects the default.
	MaxConcurrency int `toml:"max_concurrency,omitempty"`
	MaxQueued      int `toml:"max_queued,omitempty"`
	// IdleProbeSeconds is the time without a verdict after which the validator probes its judge. 0 selects the default.
	IdleProbeSeconds uint16 `toml:"idle_probe_seconds,omitempty"`
	// HasIndependentCalls states that no call changes the duration of another. A call then starts when its block is proposed, which saves one round.
	// It is off by default, because the other calls could show a lying leader how long an uncounted one takes. See journal/decisions/verdict-release.md.
	HasIndependentCalls bool `toml:"independent_calls,omitempty"`
}

// Validate checks the limits, and that evidence would leave the machine only for a pinned key.
func (c Config) Validate() error {
	if c.JudgeVersion == "" {
		return errors.New("judge_version is missing or empty")
	}
	if c.MaxConcurrency < 0 || c.MaxConcurrency == 1 || c.MaxQueued < 0 {
		return fmt.Errorf("max_concurrency is %d and max_queued is %d, expected at least 2 and 1", c.MaxConcurrency, c.MaxQueued)
	}
	_, err := parseAddress(c.Address, c.PublicKey)
	return err
}

// ResolvePath interprets the path of a Unix socket relative to directory.
func (c *Config) ResolvePath(directory string) {
	for _, prefix := range []string{unixPrefix, jsonUnixPrefix} {
		if path, isUnix := strings.CutPrefix(c.Address, prefix); isUnix && !filepath.IsAbs(path) {
			c.Address = prefix + filepath.Join(directory, path)
		}
	}
}

// pinnedAddress is an agent's address with the key that the other side must have.
type pinnedAddress struct {
	network, address string
	// peerKey is nil for a connection without TLS.
	peerKey []byte
	// isJSON selects JSON over HTTP/1.1 in place of gRPC.
	isJSON bool
}

// parseJSONAddress accepts only a local address, because that protocol has no TLS.
func parseJSONAddress(address, peerKey string) (pinnedAddress, error) {
	if peerKey != "" {
		return pinnedAddress{}, fmt.Errorf("address %q takes no public key; only a gRPC agent supports mutual TLS", address)
	}
	if path, isUnix := strings.CutPrefix(address, jsonUnixPrefix); isUnix && path != "" {
		return pinnedAddress{network: "unix", address: path, isJSON: true}, nil
	}
	numeric, err := netip.ParseAddrPort(strings.TrimSuffix(strings.TrimPrefix(address, jsonTCPPrefix), "/"))
	if err != nil || !numeric.Addr().IsLoopback() {
		return pinnedAddress{}, fmt.Errorf("address is %q, expected http+unix:PATH, or http://IP:PORT with a loopback IP address", address)
	}
	return pinnedAddress{network: "tcp", address: numeric.String(), isJSON: true}, nil
}

func parseAddress(address, peerKey string) (pinnedAddress, error) {
	if strings.HasPrefix(address, jsonUnixPrefix) || strings.Contains(address, "://") && !strings.HasPrefix(address, unixPrefix) {
		return parseJSONAddress(address, peerKey)
	}
	parsed := pinnedAddress{network: "tcp", address: address}
	if path, isUnix := strings.CutPrefix(address, unixPrefix); isUnix && path != "" {
		parsed.network, parsed.address = "unix", path
	} else if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return pinnedAddress{}, fmt.Errorf("address is %q, expected unix:PATH or host:port", address)
	}
	if peerKey == "" {
		// A name such as localhost does not count, because a resolver decides where it leads.
		if numeric, err := netip.ParseAddrPort(address); parsed.network == "tcp" && (err != nil || !numeric.Addr().IsLoopback()) {
			return pinnedAddress{}, fmt.Errorf("address %q is neither a Unix socket nor a loopback IP address, so it requires the other side's public key", address)
		}
		return parsed, nil
	}
	var err error
	if parsed.peerKey, err = base64.StdEncoding.DecodeString(peerKey); err == nil {
		_, err = signing.ParsePublicKey(parsed.peerKey)
	}
	if err != nil {
		return pinnedAddress{}, fmt.Errorf("public key %q is not an Ed25519 key in base64: %w", peerKey, err)
	}
	return parsed, nil
}

type tlsConfigFunc func(key signing.Key, accept func(publicKey []byte) error) (*tls.Config, error)

// buildTLSConfig returns nil if no key is pinned.
func (e pinnedAddress) buildTLSConfig(key signing.PrivateKey, newConfig tlsConfigFunc) (*tls.Config, error) {
	if e.peerKey == nil {
		return nil, nil
	}
	if key == nil {
		return nil, errors.New("mutual TLS requires a private key")
	}
	return newConfig(key, func(publicKey []byte) error {
		if !bytes.Equal(publicKey, e.peerKey) {
			return fmt.Errorf("peer has the key %s, which is not the pinned key", base64.StdEncoding.EncodeToString(publicKey))
		}
		return nil
	})
}
