package devnet

import (
	"cmp"
	"context"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxLoadClients    = 10_000
	operatorCount     = 3
	operatorThreshold = 2
)

// Options configures Create.
type Options struct {
	Directory string
	// ValidatorCount is ignored if Hosts is set.
	ValidatorCount  int
	LoadClientCount int
	// Hosts lists the host of each validator, for separate machines. If it is empty, all run on loopback.
	Hosts []string
	// BasePort is the first port on each host. On loopback, 0 selects free ports.
	BasePort int
	// Scenario determines the validators and judges. nil means scenario.DefaultName.
	Scenario *scenario.Scenario
	// Judges, if set, gives each validator an agent instead of the scenario. The log is then no simulation and has no profiles.
	Judges []Judge
	// ObservedDomains start under observation. It requires Judges.
	ObservedDomains []string
	// ByzantineCount is f. nil means one validator in twelve.
	ByzantineCount *uint32
	// ExtraDomains adds some of domains.ListExtraDomains to the default policies.
	ExtraDomains []string
}

// secrets holds the private keys of a new log.
type secrets struct {
	validators []signing.PrivateKey
	clients    map[string]signing.PrivateKey
	attestors  map[string]signing.PrivateKey
	operators  map[string]signing.PrivateKey
}

// Create calibrates the scenario's judges and writes a new deployment. It overwrites no other deployment.
func Create(ctx context.Context, options Options) (*Deployment, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	d := &Deployment{Directory: directory, ClientDirectory: directory}
	if len(options.Hosts) > 0 {
		d.ClientDirectory, options.ValidatorCount = filepath.Join(directory, clientDirectoryName), len(options.Hosts)
	}
	for _, path := range []string{d.GetGenesisPath(), filepath.Join(directory, nodesDirectory)} {
		if _, err := os.Stat(path); err == nil {
			return nil, fmt.Errorf("%s exists; choose another directory", path)
		}
	}
	if options.Scenario == nil {
		if options.Scenario, err = scenario.Load(scenario.DefaultName); err != nil {
			return nil, err
		}
	}
	source, keys, err := generateGenesis(options)
	if err != nil {
		return nil, err
	}
	addresses, err := assignAddresses(options)
	if err != nil {
		return nil, err
	}
	var cases []judgedCase
	for index, validator := range source.GetConfiguration().GetValidators() {
		validator.PeerAddress, validator.ApiAddress = addresses[index].peer, addresses[index].api
	}
	if len(options.Judges) > 0 {
		source.Configuration.ObservedDomains = options.ObservedDomains
		err = applyJudges(source, options.Judges)
	} else {
		shape := options.Scenario.Cluster
		source.Configuration.Profiles, cases, err = measureProfiles(ctx, source, options.Scenario.Judge, shape.GetMaxSharePPB(options.ValidatorCount), shape.HasPanels, shape.PanelOptions)
	}
	if err != nil {
		return nil, err
	}
	if d.Log, err = genesis.New(source, signing.Ed25519Verifier{}); err != nil {
		return nil, err
	}
	if err := d.writeNodeFiles(keys, addresses, options); err != nil {
		return nil, err
	}
	if err := d.writeClientFiles(keys); err != nil {
		return nil, err
	}
	if len(cases) > 0 {
		if err := writeVotes(filepath.Join(d.ClientDirectory, votesFile), d.Log.Validators, cases); err != nil {
			return nil, err
		}
	}
	// Load looks for this file, so it is written last.
	return d, genesis.WriteFile(d.GetGenesisPath(), source)
}

// scaleSharedBlockInterval keeps the signature checks of all validators per second at those of 64, as far as the leader
// timeout allows. Each validator checks a quorum's signatures in each round.
func scaleSharedBlockInterval(parameters *pb.Parameters, validatorCount int) int64 {
	const unscaledCount, minBlocksPerLeaderTimeout = 64, 4
	count := int64(max(validatorCount, unscaledCount))
	intervalMs := parameters.GetBlockIntervalMs() * count * count / (unscaledCount * unscaledCount)
	return min(intervalMs, parameters.GetLeaderTimeoutMs()/minBlocksPerLeaderTimeout)
}

// generateGenesis returns a genesis without profiles, and its keys.
func generateGenesis(options Options) (*pb.Genesis, *secrets, error) {
	if options.LoadClientCount < 0 || options.LoadClientCount > maxLoadClients {
		return nil, nil, fmt.Errorf("load client count is %d, expected 0 to %d", options.LoadClientCount, maxLoadClients)
	}
	validators, err := options.Scenario.Cluster.BuildValidators(options.ValidatorCount)
	if err != nil {
		return nil, nil, err
	}
	extraPolicies, err := domains.ListExtraPolicies(options.ExtraDomains...)
	if err != nil {
		return nil, nil, err
	}
	configuration := &pb.Configuration{
		Validators:      validators,
		ByzantineCount:  *cmp.Or(options.ByzantineCount, new(uint32(genesis.GetDefaultByzantineCount(len(validators))))),
		Policies:        append(domains.ListPolicies(), extraPolicies...),
		Parameters:      genesis.NewDefaultParameters(),
		ProtocolVersion: signing.ConfigurationVersion,
	}
	parameters := configuration.Parameters
	if len(slices.Compact(slices.Sorted(slices.Values(options.Hosts)))) == options.ValidatorCount {
		parameters.BlockIntervalMs = genesis.DedicatedBlockIntervalMs
	} else {
		parameters.BlockIntervalMs = scaleSharedBlockInterval(parameters, len(validators))
	}
	parameters.BlockIntervalMs = cmp.Or(options.Scenario.Cluster.BlockIntervalMs, parameters.BlockIntervalMs)
	parameters.LeaderTimeoutMs = cmp.Or(options.Scenario.Cluster.LeaderTimeoutMs, parameters.LeaderTimeoutMs)
	applyArchiveParameters(parameters, options.Scenario.Archive)
	genesis.RaiseDependentParameters(parameters)
	keys := &secrets{clients: map[string]signing.PrivateKey{}, attestors: map[string]signing.PrivateKey{}, operators: map[string]signing.PrivateKey{}}
	for _, validator := range validators {
		key := signing.GenerateKey()
		validator.PublicKey = key.GetPublicKey()
		keys.validators = append(keys.validators, key)
	}
	addClient := func(name string, roles ...pb.Role) {
		keys.clients[name] = signing.GenerateKey()
		configuration.Clients = append(configuration.Clients, &pb.Client{Name: name, PublicKey: keys.clients[name].GetPublicKey(), Roles: roles})
	}
	addClient(AdminName, pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR, pb.Role_ROLE_EXECUTOR, pb.Role_ROLE_GATEWAY)
	addClient(CanaryName, pb.Role_ROLE_PROPOSER, pb.Role_ROLE_CANARY)
	for index := range options.LoadClientCount {
		addClient(fmt.Sprintf("%s%04d", loadClientPrefix, index), pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER)
	}
	for _, name := range domains.ListAttestors(extraPolicies...) {
		keys.attestors[name] = signing.GenerateKey()
		configuration.Attestors = append(configuration.Attestors, &pb.Attestor{Name: name, PublicKey: keys.attestors[name].GetPublicKey()})
	}
	configuration.Operators = &pb.OperatorSet{Threshold: operatorThreshold}
	for index := range operatorCount {
		name := fmt.Sprintf("operator-%d", index)
		keys.operators[name] = signing.GenerateKey()
		configuration.Operators.Members = append(configuration.Operators.Members, &pb.Operator{Name: name, PublicKey: keys.operators[name].GetPublicKey()})
	}
	return &pb.Genesis{
		Version: signing.FormatVersion, Name: "declog-simulation", CreatedAtMs: time.Now().UnixMilli(),
		Simulation: true, Configuration: configuration, ProvesWaivers: true,
	}, keys, nil
}

func applyArchiveParameters(parameters *pb.Parameters, archive scenario.Archive) {
	overrides := &pb.ArchiveParameters{SegmentBytes: archive.SegmentBytes, IdempotencyWindowMs: archive.IdempotencyWindowMs, RetentionMs: archive.RetentionMs}
	if proto.Size(overrides) == 0 {
		return
	}
	parameters.Archive = genesis.NewDefaultArchiveParameters()
	proto.Merge(parameters.Archive, overrides)
	parameters.MaxProposalLifetimeMs = min(parameters.MaxProposalLifetimeMs, parameters.Archive.IdempotencyWindowMs)
	// A certificate needs the blocks of its own proposal, and of the earlier ones that were still pending then.
	parameters.DecisionDeadlineMs = min(parameters.DecisionDeadlineMs, parameters.Archive.RetentionMs/genesis.RetentionPerMargin/2)
	parameters.JudgeTimeoutMs = min(parameters.JudgeTimeoutMs, parameters.DecisionDeadlineMs)
}

// writeNodeFiles gives each validator a self-contained directory with no secret but its own.
func (d *Deployment) writeNodeFiles(keys *secrets, addresses []nodeAddresses, options Options) error {
	archive := options.Scenario.Archive
	for index, key := range keys.validators {
		config := node.Config{
			Genesis: genesisFile, KeyFile: nodeKeyFile, DataDirectory: dataDirectory,
			PeerListen: addresses[index].peerListen, APIListen: addresses[index].apiListen, NextKeyFile: nodeNextKeyFile,
			Archive: node.ArchiveConfig{HotWindowBytes: archive.HotWindowBytes, ScrubIntervalSeconds: archive.ScrubIntervalSeconds},
		}
		if len(options.Judges) > 0 {
			config.Agents = []remote.Config{options.Judges[index].Config}
		} else {
			config.SimulatedJudge = options.Scenario.Judge
		}
		if err := d.writeNodeDirectory(d.Log.Validators[index].GetName(), key, config); err != nil {
			return err
		}
	}
	return nil
}

// writeNodeDirectory makes node.toml appear last and at once, because a running Cluster starts each node that has one.
func (d *Deployment) writeNodeDirectory(name string, key signing.PrivateKey, config node.Config) error {
	if err := writeKey(d.getNodePath(name, nodeKeyFile), key); err != nil {
		return err
	}
	// A copy of this file has no effect in a real log, which needs declog format on each host.
	if d.Log.Genesis.GetSimulation() {
		if _, err := (&node.Config{KeyFile: d.getNodePath(name, nodeKeyFile)}).CreateBlankSafetyFile(key); err != nil {
			return err
		}
	}
	if err := genesis.WriteFile(d.getNodePath(name, genesisFile), d.Log.Genesis); err != nil {
		return err
	}
	return tomlfile.Write(d.getNodePath(name, nodeConfigFile), config)
}

func (d *Deployment) writeClientFiles(keys *secrets) error {
	for subdirectory, namedKeys := range map[string]map[string]signing.PrivateKey{
		clientsDirectory: keys.clients, attestorsDirectory: keys.attestors, operatorsDirectory: keys.operators,
	} {
		for name, key := range namedKeys {
			if err := writeKey(getKeyPath(d.ClientDirectory, subdirectory, name), key); err != nil {
				return err
			}
		}
	}
	certificate, err := identity.NewCertificate(keys.clients[AdminName])
	if err != nil {
		return err
	}
	certificatePath := filepath.Join(d.ClientDirectory, clientsDirectory, AdminName+".crt")
	if err := os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644); err != nil {
		return err
	}
	if err := d.WriteEndpoints(d.Log); err != nil {
		return err
	}
	return d.RefreshExamples()
}

func writeKey(path string, key signing.PrivateKey) error {
	if err := durable.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return signing.WriteKeyFile(path, key)
}
