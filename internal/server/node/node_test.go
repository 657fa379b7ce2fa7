package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// testTimeout starts after createDeployment, whose calibration takes seconds of CPU time.
const testTimeout = time.Minute

func createDeployment(t *testing.T) *devnet.Deployment {
	deployment, err := devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4})
	require.NoError(t, err)
	return deployment
}

// startNodes runs validator i on fileSystems[i] until the test ends.
func startNodes(t *testing.T, deployment *devnet.Deployment, fileSystems ...vfs.FS) *client.Client {
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for index, fileSystem := range fileSystems {
		config, err := node.ReadConfig(deployment.GetNodeConfigPath(index))
		require.NoError(t, err)
		nodes.Go(func() {
			if err := simnode.Run(t.Context(), config, fileSystem, slog.New(slog.NewTextHandler(t.Output(), nil))); err != nil {
				t.Errorf("validator %d: %v", index, err)
			}
		})
	}
	config, err := client.ReadConfig(deployment.GetClientConfigPath())
	require.NoError(t, err)
	c, err := client.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func waitForStatus(ctx context.Context, t *testing.T, c *client.Client, validator int, isExpected func(*pb.GetStatusResponse) bool) {
	t.Helper()
	for {
		status, err := c.GetStatus(ctx, validator)
		if err == nil && isExpected(status) {
			return
		}
		require.NoError(t, ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
}

func TestFullDisksAcknowledgeNothingAndServiceResumesWithSpace(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	fullDisk := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})}
	deployment := createDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	fileSystem := errorfs.Wrap(vfs.NewMem(), fullDisk)
	fullDisk.On()
	c := startNodes(t, deployment, fileSystem, fileSystem, fileSystem, fileSystem)
	waitForStatus(ctx, t, c, 0, func(status *pb.GetStatusResponse) bool { return !status.GetReady() })
	fullDisk.Off()

	if version := c.GetProtocolVersion(0); version != signing.ProtocolVersion {
		t.Errorf("GetProtocolVersion returned %d, expected %d", version, signing.ProtocolVersion)
	}
	request, err := client.ReadProposalFile(deployment.GetExamplePath("commit"))
	require.NoError(t, err)
	first, err := c.Submit(ctx, request)
	require.NoError(t, err)

	fullDisk.On()
	request.IdempotencyKey = "second"
	shortCtx, cancelShort := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancelShort()
	if _, err := c.SubmitDetached(shortCtx, request); err == nil {
		t.Fatal("a proposal was acknowledged while all disks were full")
	}
	waitForStatus(ctx, t, c, 0, func(status *pb.GetStatusResponse) bool { return !status.GetReady() })

	fullDisk.Off()
	second, err := c.Submit(ctx, request)
	require.NoError(t, err)
	reread, err := c.GetByIndex(ctx, 0)
	require.NoError(t, err)
	if second.Index != 1 || second.Outcome != pb.Outcome_OUTCOME_COMMITTED || !proto.Equal(reread.Entry, first.Entry) {
		t.Errorf("the second decision is %s at %d; entry 0 is %v, expected %v", second.Outcome, second.Index, reread.Entry, first.Entry)
	}
	waitForStatus(ctx, t, c, 0, func(status *pb.GetStatusResponse) bool {
		usage := status.GetUsage()
		return status.GetLogSize() == 2 && usage.GetCpuSeconds() > 0 && usage.GetNetworkSentBytes() > 0 && usage.GetMaxRssBytes() > 1<<20
	})
}

func TestInvalidConfigurationEndsWithItsCause(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	production := proto.CloneOf(deployment.Log.Genesis)
	production.Simulation = false
	productionPath := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, genesis.WriteFile(productionPath, production))

	for expected, edit := range map[string]func(*node.Config){
		"key api_listen is missing":   func(config *node.Config) { config.APIListen = "" },
		"expected a loopback address": func(config *node.Config) { config.PprofListen = "0.0.0.0:6060" },
		"abstention_rate is 7":        func(config *node.Config) { config.SimulatedJudge.AbstentionRate = 7 },
		"needs a genesis with simul":  func(config *node.Config) { config.Genesis = productionPath },
		"is not the key of a validator": func(config *node.Config) {
			config.KeyFile = filepath.Join(deployment.Directory, "clients", "admin.key")
		},
		`peers.validator-02 is "x"`:  func(config *node.Config) { config.Peers = map[string]string{"validator-02": "x"} },
		`peers lists "unregistered"`: func(config *node.Config) { config.Peers = map[string]string{"unregistered": "127.0.0.1:1"} },
		"peer_listen: ":              func(config *node.Config) { config.PeerListen = config.APIListen },
		"open data_directory":        func(config *node.Config) { config.DataDirectory = productionPath },
	} {
		config, err := node.ReadConfig(deployment.GetNodeConfigPath(0))
		require.NoError(t, err)
		edit(&config)
		path := filepath.Join(t.TempDir(), "node.toml")
		require.NoError(t, tomlfile.Write(path, config))
		if config, err = node.ReadConfig(path); err == nil {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			err = simnode.Run(ctx, config, vfs.Default, slog.New(slog.DiscardHandler))
			cancel()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
	if _, err := node.ReadConfig(filepath.Join(t.TempDir(), "absent.toml")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error for a missing file is %v", err)
	}
}
