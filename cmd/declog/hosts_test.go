package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestHostByHostDeployment follows docs/operations/deployment.md. Each host is a directory with the shipped node.toml,
// on loopback ports, and all share one agent.
func TestHostByHostDeployment(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const hostCount = 4
	agent, err := remote.Listen("127.0.0.1:0", "", nil)
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		judge := simulated.New(simulated.Config{}, []*pb.Validator{{Name: "agent", JudgeVersion: "v1"}}, 0)
		if err := agent.Serve(t.Context(), judge); err != nil {
			t.Error(err)
		}
	})

	writeConfigs := func(env *testscript.Env) error {
		var config node.Config
		if err := tomlfile.Read("../../deploy/node.toml", &config); err != nil {
			return err
		}
		config.Archive.HotWindowBytes = 256 << 20 // The default exceeds the free space of some test machines.
		basePort, err := ports.Reserve(3 * hostCount)
		if err != nil {
			return err
		}
		config.DataDirectory, config.Agents = "data", []remote.Config{{JudgeVersion: "v1", Address: agent.GetAddress()}}
		for host := range hostCount {
			for offset, address := range []*string{&config.PeerListen, &config.APIListen, &config.MonitoringListen} {
				*address = fmt.Sprintf("127.0.0.1:%d", basePort+3*host+offset)
			}
			env.Setenv(fmt.Sprint("PEER", host), config.PeerListen)
			env.Setenv(fmt.Sprint("API", host), config.APIListen)
			directory := filepath.Join(env.WorkDir, fmt.Sprint("host", host))
			if err := os.Mkdir(directory, 0o700); err != nil {
				return err
			}
			if err := tomlfile.Write(filepath.Join(directory, "node.toml"), config); err != nil {
				return err
			}
		}
		return nil
	}
	runScript(t, testscript.Params{Files: []string{"testdata/hosts.txtar"}, Cmds: scriptCommands, RequireExplicitExec: true, Setup: writeConfigs})
}
