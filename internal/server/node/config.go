package node

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/server/shadow"
	"github.com/pilgrim-cloud/declog/internal/simconfig"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/judge/remote"
)

// Config is the content of a validator's node.toml. The key determines which validator it is.
type Config struct {
	Genesis string `toml:"genesis"`
	KeyFile string `toml:"key_file"`
	// NextKeyFile is an optional key that a membership change will give this validator. It is read in each epoch.
	NextKeyFile   string `toml:"next_key_file,omitempty"`
	DataDirectory string `toml:"data_directory"`
	// WatermarkDirectory holds the safety file. It must outlive DataDirectory; see GetWatermarkDirectory.
	WatermarkDirectory string `toml:"watermark_directory,omitempty"`
	// IsReadOnly serves a restored backup without signing anything. It is off because it decides nothing; see journal/decisions/lost-disks.md.
	IsReadOnly bool `toml:"-"`
	// MemoryBytes is the memory budget. 0 selects a share of the machine or cgroup, of at most 2 GiB.
	MemoryBytes int64 `toml:"memory_bytes,omitempty"`
	// EntryLeaseSeconds is how long a validator that is cut off serves entries and receipts. 0, which a file cannot have, selects governance.MaxEntryLease.
	EntryLeaseSeconds int64 `toml:"entry_lease_seconds,omitempty"`
	// OwnsProcess means that the heap is this validator's alone. Only then does the memory budget apply.
	OwnsProcess bool `toml:"-"`
	// CountDroppedLogRecords, which may be nil, is the source of a metric.
	CountDroppedLogRecords func() uint64 `toml:"-"`
	// NewSimulation is used only with a genesis that has simulation set.
	NewSimulation SimulationFactory `toml:"-"`
	// PeerListen and APIListen are the host:port addresses for validators and for clients.
	PeerListen string `toml:"peer_listen"`
	APIListen  string `toml:"api_listen"`
	// PprofListen is an optional loopback address for Go's profiling handlers, which have no authentication.
	PprofListen string `toml:"pprof_listen,omitempty"`
	// MonitoringListen is an optional address for /metrics, /livez and /readyz, which have no authentication.
	MonitoringListen string `toml:"monitoring_listen,omitempty"`
	// Agents lists the endpoints of each judge version: the one in force and, during an upgrade, the next.
	Agents []remote.Config `toml:"agents,omitempty"`
	// Shadow, if not nil, sends a sample of the decided proposals to one of the versions in Agents.
	Shadow *shadow.Config `toml:"shadow,omitempty"`
	// SimulatedJudge is used if Agents is empty. It needs a genesis with simulation set.
	SimulatedJudge simconfig.Config `toml:"simulated_judge,omitempty"`
	Archive        ArchiveConfig    `toml:"archive,omitempty"`
	// Seeds lists API addresses that are asked for membership changes, beside those in the log. A joining node needs one.
	Seeds []string `toml:"seeds,omitempty"`
	// Peers maps names to peer addresses. It overrides those in genesis, and is tried in turn with those of a membership change.
	Peers map[string]string `toml:"peers,omitempty"`

	keys keyCache
}

// ReadConfig reads a node.toml and resolves its paths against the file's directory.
func ReadConfig(path string) (Config, error) {
	maxLeaseSeconds := int64(governance.MaxEntryLease.Seconds())
	config := Config{SimulatedJudge: simconfig.NewDefaultConfig(), EntryLeaseSeconds: maxLeaseSeconds}
	if err := tomlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	if config.EntryLeaseSeconds < 1 || config.EntryLeaseSeconds > maxLeaseSeconds {
		return Config{}, fmt.Errorf("%s: entry_lease_seconds is %d, expected 1 to %d", path, config.EntryLeaseSeconds, maxLeaseSeconds)
	}
	for _, field := range []*string{&config.Genesis, &config.KeyFile, &config.NextKeyFile, &config.DataDirectory, &config.WatermarkDirectory} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	config.Archive.resolvePaths(filepath.Dir(path))
	for index := range config.Agents {
		config.Agents[index].ResolvePath(filepath.Dir(path))
	}
	return config, nil
}

// GetWatermarkDirectory defaults to a directory beside the key, because no validator starts without that.
func (c *Config) GetWatermarkDirectory() string {
	return cmp.Or(c.WatermarkDirectory, getDefaultWatermarkDirectory(c.KeyFile))
}

func (c *Config) validate() error {
	required := map[string]string{
		"genesis": c.Genesis, "key_file": c.KeyFile, "data_directory": c.DataDirectory,
		"peer_listen": c.PeerListen, "api_listen": c.APIListen,
	}
	for _, key := range slices.Sorted(maps.Keys(required)) {
		if required[key] == "" {
			return fmt.Errorf("key %s is missing or empty", key)
		}
	}
	if c.MemoryBytes != 0 && c.MemoryBytes < minMemoryBudgetBytes {
		return fmt.Errorf("memory_bytes is %d, expected at least %d", c.MemoryBytes, minMemoryBudgetBytes)
	}
	for _, seed := range c.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("seeds contains %q, expected host:port", seed)
		}
	}
	if c.PprofListen != "" {
		if address, err := netip.ParseAddrPort(c.PprofListen); err != nil || !address.Addr().IsLoopback() {
			return fmt.Errorf("pprof_listen is %q, expected a loopback address such as 127.0.0.1:6060", c.PprofListen)
		}
	}
	return cmp.Or(c.validateShadow(), c.SimulatedJudge.Validate())
}

// listPeers joins the configured addresses with the validators of log and the departed ones.
func (c *Config) listPeers(log *genesis.Log, self int) ([]transport.Peer, error) {
	var errs []error
	var peers []transport.Peer
	for index, validator := range log.ListPeers() {
		address, hasDeparted := cmp.Or(c.Peers[validator.GetName()], validator.GetPeerAddress()), index >= len(log.Validators)
		var fallbackAddress string
		if !log.HasGenesisCommittee() { // A membership change may have made the override obsolete.
			fallbackAddress = validator.GetPeerAddress()
		}
		if _, _, err := net.SplitHostPort(address); err != nil && index != self && !hasDeparted {
			errs = append(errs, fmt.Errorf("peers.%s is %q, expected host:port", validator.GetName(), address))
		}
		peers = append(peers, transport.Peer{Name: validator.GetName(), PublicKey: validator.GetPublicKey(), Address: address, FallbackAddress: fallbackAddress, HasDeparted: hasDeparted})
	}
	return peers, errors.Join(errs...)
}
