// Package devnet creates the keys, calibrated profiles and configuration of a simulation log,
// and runs its validators as child processes. docs/guide/clusters.md describes the directory layout.
package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// AdminName is the client of client.toml. It is a proposer, a reader and an operator.
const AdminName = "admin"

// DefaultLoadClientCount is the number of clients in the reference load.
const DefaultLoadClientCount = 1000

// CanaryName is the client of canary.toml.
const CanaryName = "canary"

const (
	genesisFile        = "genesis.json"
	clientConfigFile   = "client.toml"
	canaryConfigFile   = "canary.toml"
	clusterFile        = "cluster.json"
	nodeConfigFile     = "node.toml"
	nodeKeyFile        = "validator.key"
	nodeNextKeyFile    = "next.key"
	nodeLogFile        = "node.log"
	nodesDirectory     = "nodes"
	dataDirectory      = "data"
	clientsDirectory   = "clients"
	attestorsDirectory = "attestors"
	operatorsDirectory = "operators"
	examplesDirectory  = "examples"
	loadClientPrefix   = "load-"
	// clientDirectoryName holds the client files of a deployment for separate machines.
	clientDirectoryName = "client"
)

// Deployment is a directory that Create wrote.
type Deployment struct {
	// Directory is absolute. It holds nodes/.
	Directory string
	// ClientDirectory holds genesis.json, client.toml, the client, attestor and operator keys, and the examples.
	ClientDirectory string
	Log             *genesis.Log
}

// Load opens a deployment on loopback. The error wraps fs.ErrNotExist if directory holds none.
func Load(directory string) (*Deployment, error) { return loadLayout(directory, "") }

// LoadAny also opens a deployment for separate machines.
func LoadAny(directory string) (*Deployment, error) {
	if d, err := loadLayout(directory, clientDirectoryName); !errors.Is(err, fs.ErrNotExist) {
		return d, err
	}
	return Load(directory)
}

func loadLayout(directory, clientSubdirectory string) (*Deployment, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	d := &Deployment{Directory: directory, ClientDirectory: filepath.Join(directory, clientSubdirectory)}
	if d.Log, err = genesis.ReadFile(d.GetGenesisPath()); err != nil {
		return nil, err
	}
	return d, nil
}

// GetGenesisPath returns the path of the clients' genesis.json.
func (d *Deployment) GetGenesisPath() string { return filepath.Join(d.ClientDirectory, genesisFile) }

// GetClientConfigPath returns the path of client.toml, whose endpoints are in validator order.
func (d *Deployment) GetClientConfigPath() string {
	return filepath.Join(d.ClientDirectory, clientConfigFile)
}

// GetCanaryConfigPath returns the path of canary.toml.
func (d *Deployment) GetCanaryConfigPath() string {
	return filepath.Join(d.ClientDirectory, canaryConfigFile)
}

// GetNodeDirectory returns the directory that holds everything that one validator needs.
func (d *Deployment) GetNodeDirectory(validator int) string {
	return filepath.Join(d.Directory, nodesDirectory, d.Log.Validators[validator].GetName())
}

// GetNodeConfigPath returns the path of a validator's node.toml.
func (d *Deployment) GetNodeConfigPath(validator int) string {
	return filepath.Join(d.GetNodeDirectory(validator), nodeConfigFile)
}

// CheckShape returns an error unless the validators have the lineages, sources and weights that s gives them.
func (d *Deployment) CheckShape(s *scenario.Scenario) error {
	expected, err := s.Cluster.BuildValidators(len(d.Log.Validators))
	if err != nil {
		return err
	}
	if s.Cluster.ZoneCount > 0 && !slices.Equal(policy.ListZones(expected), policy.ListZones(d.Log.Validators)) {
		return fmt.Errorf("the validators in %s do not have the %d zones of --zones or scenario %s", d.GetGenesisPath(), s.Cluster.ZoneCount, s.Name)
	}
	if !slices.EqualFunc(expected, d.Log.Validators, func(shaped, actual *pb.Validator) bool {
		shaped.PublicKey, shaped.PeerAddress, shaped.ApiAddress = actual.GetPublicKey(), actual.GetPeerAddress(), actual.GetApiAddress()
		shaped.Zone = actual.GetZone()
		return proto.Equal(shaped, actual)
	}) {
		return fmt.Errorf("the validators in %s differ in lineage, source or weight from those of scenario %s", d.GetGenesisPath(), s.Name)
	}
	if !s.Cluster.HasPanels && policy.HasPanels(d.Log.Configuration.GetProfiles()) {
		return fmt.Errorf("the profiles in %s have panels, which --no-panels or scenario %s turns off", d.GetGenesisPath(), s.Name)
	}
	return nil
}

// NamedKey is the key of a client.
type NamedKey struct {
	Name string
	Key  signing.PrivateKey
}

// LoadKeys holds the keys that a load generator needs.
type LoadKeys struct {
	// Clients have the proposer and reader roles.
	Clients   []NamedKey
	Attestors map[string]signing.PrivateKey
}

// ReadLoadKeys reads the keys of log's load clients and attestors from the directory of a client.toml.
func ReadLoadKeys(clientConfigPath string, log *genesis.Log) (*LoadKeys, error) {
	directory := filepath.Dir(clientConfigPath)
	attestors, err := readAttestorKeys(directory, log)
	if err != nil {
		return nil, err
	}
	keys := &LoadKeys{Attestors: attestors}
	for _, registered := range log.Genesis.GetConfiguration().GetClients() {
		if name := registered.GetName(); strings.HasPrefix(name, loadClientPrefix) {
			key, err := signing.ReadKeyFile(getKeyPath(directory, clientsDirectory, name))
			if err != nil {
				return nil, err
			}
			keys.Clients = append(keys.Clients, NamedKey{Name: name, Key: key})
		}
	}
	return keys, nil
}

// ReadCanaryKey reads the key of the canary client.
func (d *Deployment) ReadCanaryKey() (NamedKey, error) {
	key, err := signing.ReadKeyFile(getKeyPath(d.ClientDirectory, clientsDirectory, CanaryName))
	return NamedKey{Name: CanaryName, Key: key}, err
}

func readAttestorKeys(clientDirectory string, log *genesis.Log) (map[string]signing.PrivateKey, error) {
	keys := map[string]signing.PrivateKey{}
	for _, attestor := range log.Genesis.GetConfiguration().GetAttestors() {
		key, err := signing.ReadKeyFile(getKeyPath(clientDirectory, attestorsDirectory, attestor.GetName()))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("generating evidence needs the key of attestor %s: %w", attestor.GetName(), err)
		}
		if err != nil {
			return nil, err
		}
		keys[attestor.GetName()] = key
	}
	return keys, nil
}

func getKeyPath(clientDirectory, subdirectory, name string) string {
	return filepath.Join(clientDirectory, subdirectory, name+".key")
}
