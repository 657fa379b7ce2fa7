package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	readyTimeout          = 2 * time.Minute
	statusPollInterval    = 100 * time.Millisecond
	directoryPollInterval = 250 * time.Millisecond
	// minCoresPerNode lets a validator's loop run while another thread is in a system call or a long job.
	minCoresPerNode = 2
)

// NodeInfo is one element of "nodes" in cluster.json. Argv restarts the validator from any working directory.
type NodeInfo struct {
	Name          string   `json:"name"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Argv          []string `json:"argv"`

	watermarkDirectory string
}

// Cluster is the validators of a deployment as child processes. Its methods are safe for concurrent use.
type Cluster struct {
	// Client has all roles.
	Client     *client.Client
	deployment *Deployment
	executable string

	mutex     sync.Mutex
	nodes     []NodeInfo
	processes []*process
	// nodeCount includes the nodes that are about to start.
	nodeCount int
}

// Start runs `executable node` for each validator, and returns when all are ready.
func Start(ctx context.Context, d *Deployment, executable string) (*Cluster, error) {
	clientConfig, err := client.ReadConfig(d.GetClientConfigPath())
	if err != nil {
		return nil, err
	}
	c := &Cluster{deployment: d, executable: executable}
	if c.Client, err = client.Open(clientConfig); err != nil {
		return nil, err
	}
	if err = c.startNodes(); err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// getCoresPerNode returns a validator's share of the cores. More threads only add scheduler and garbage collector
// overhead. If validators outnumber cores, one core each gives the shortest rounds; see journal/decisions/rounds.md.
func getCoresPerNode(coreCount, nodeCount int) int {
	if nodeCount > coreCount {
		return 1
	}
	return max(coreCount/nodeCount, minCoresPerNode)
}

// startNodes starts each node that has a directory and no process yet.
func (c *Cluster) startNodes() error {
	names, err := c.deployment.listNodeNames()
	if err != nil {
		return err
	}
	coreCount := getCoresPerNode(runtime.GOMAXPROCS(0), len(names))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodeCount = len(names)
	var added []NodeInfo
	for _, name := range names {
		if slices.ContainsFunc(c.nodes, func(info NodeInfo) bool { return info.Name == name }) {
			continue
		}
		configPath := c.deployment.getNodePath(name, nodeConfigFile)
		config, err := node.ReadConfig(configPath)
		if err != nil {
			return err
		}
		// Otherwise WaitUntilReady could take the answer of a validator that is already running for that of the child.
		if isListening(config.APIListen) {
			return fmt.Errorf("%s cannot start, because %s is in use; is the cluster still running?", name, config.APIListen)
		}
		added = append(added, NodeInfo{
			Name: name, DataDirectory: config.DataDirectory, watermarkDirectory: config.GetWatermarkDirectory(),
			Argv: []string{c.executable, "node", "--config", configPath, "--cores", strconv.Itoa(coreCount)},
		})
	}
	if len(added) == 0 {
		return nil
	}
	for _, info := range added {
		c.nodes = append(c.nodes, info)
		started, err := c.startNode(len(c.nodes) - 1)
		if err != nil {
			return err
		}
		c.processes = append(c.processes, started)
	}
	return c.writeClusterFile()
}

// StartJoiningNodes starts the nodes whose directories appear, until ctx ends.
func (c *Cluster) StartJoiningNodes(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(directoryPollInterval):
		}
		if err := c.startNodes(); err != nil {
			return err
		}
	}
}

func (c *Cluster) startNode(validator int) (*process, error) {
	info := &c.nodes[validator]
	started, err := startProcess(info.Argv, c.deployment.getNodePath(info.Name, nodeLogFile), validator, c.nodeCount)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", info.Name, err)
	}
	info.PID = started.command.Process.Pid
	return started, nil
}

// writeClusterFile replaces cluster.json atomically, because scripts read it at any time.
func (c *Cluster) writeClusterFile() error {
	content, err := json.MarshalIndent(map[string][]NodeInfo{"nodes": c.nodes}, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.deployment.Directory, clusterFile), append(content, '\n'), 0o644)
}

func (c *Cluster) getProcess(validator int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[validator]
}

// WaitUntilReady returns when every node that is in the latest committee has reported that it is ready, or fails as soon as one has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		survey := c.Client.SurveyValidators(ctx)
		var waiting *NodeInfo
		for index, info := range c.listNodes() {
			validator, isMember := survey.Epoch.FindValidatorByName(info.Name)
			if !isMember || survey.Statuses[validator].GetReady() {
				continue
			}
			if p := c.getProcess(index); p.hasExited() {
				return fmt.Errorf("%s stopped with %s", info.Name, p.describeExit())
			}
			waiting = &info
		}
		if waiting == nil && slices.ContainsFunc(survey.Statuses, (*pb.GetStatusResponse).GetReady) {
			return nil
		}
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			name := cmp.Or(waiting, &c.listNodes()[0]).Name
			return fmt.Errorf("%s did not finish its recovery; see %s: %w", name, c.deployment.getNodePath(name, nodeLogFile), ctx.Err())
		}
	}
}

func (c *Cluster) listNodes() []NodeInfo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// GetDataDirectory returns the path of a validator's data directory.
func (c *Cluster) GetDataDirectory(validator int) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[validator].DataDirectory
}

// GetWatermarkDirectory returns the path of the directory with a validator's safety file.
func (c *Cluster) GetWatermarkDirectory(validator int) string {
	return c.listNodes()[validator].watermarkDirectory
}

// Kill sends SIGKILL to a validator and waits for its exit.
func (c *Cluster) Kill(validator int) error { return c.getProcess(validator).kill() }

// Erase kills a validator and deletes its data directory.
func (c *Cluster) Erase(validator int) error {
	if err := c.Kill(validator); err != nil {
		return err
	}
	return os.RemoveAll(c.GetDataDirectory(validator))
}

// Pause sends SIGSTOP to a validator.
func (c *Cluster) Pause(validator int) error {
	return c.getProcess(validator).sendSignal(syscall.SIGSTOP)
}

// Resume sends SIGCONT to a validator.
func (c *Cluster) Resume(validator int) error {
	return c.getProcess(validator).sendSignal(syscall.SIGCONT)
}

// Restart starts a validator that has exited. It does not wait until the validator is ready.
func (c *Cluster) Restart(validator int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.processes[validator].hasExited() {
		return fmt.Errorf("restart %s: it is still running", c.nodes[validator].Name)
	}
	started, err := c.startNode(validator)
	if err != nil {
		return err
	}
	c.processes[validator] = started
	return c.writeClusterFile()
}

// Stop closes Client, terminates all validators and waits for their exit.
func (c *Cluster) Stop() error {
	c.Client.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var group errgroup.Group
	for _, p := range c.processes {
		group.Go(p.terminate)
	}
	return group.Wait()
}
