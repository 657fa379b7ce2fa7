//go:build integration

package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// gatewayProcess is "declog gateway" on a fixed address.
type gatewayProcess struct {
	instance
	configPath string
	command    *exec.Cmd
}

// startProcess returns once the process is ready.
func (p *gatewayProcess) startProcess() {
	p.command = exec.Command(buildExecutable(), "gateway", p.configPath, "--listen", strings.TrimPrefix(p.baseURL, "http://"))
	p.command.Stderr = p.t.Output()
	lines := bufio.NewScanner(require.Value(p.command.StdoutPipe()))
	require.NoError(p.t, p.command.Start())
	for lines.Scan() {
		if lines.Text() == "ready" {
			return
		}
	}
	p.t.Fatal("the gateway has exited before it was ready")
}

func (p *gatewayProcess) stopProcess(signal syscall.Signal) {
	if p.command != nil && p.command.Process.Signal(signal) == nil {
		_ = p.command.Wait() // It reports SIGKILL.
	}
}

// formatLargeCall has 12 KB of incompressible digits, which fill the hot window.
func formatLargeCall(number int) (name, call string) {
	var digits strings.Builder
	for random := rand.New(rand.NewPCG(uint64(number), 0)); digits.Len() < 12_000; {
		fmt.Fprintf(&digits, "%d,", random.Uint32())
	}
	return fmt.Sprint(number), fmt.Sprintf("PUT /files/approved/%d [%s0]", number, digits.String())
}

// Unlike those of TestThreeGatewaysExecuteEachCallAtMostOnceUnderFaults, its pauses and kills are signals, and the validators evict the keys.
func TestThreeGatewayProcessesExecuteEachCallAtMostOnceUnderSignals(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const callerCount, minFaultCount, evictedCallCount = 6, 30, 20
	deployment, cluster := startCluster(t.TempDir(), "testdata/small-hot-window.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	upstream := startFaultyUpstream(t, 13_000)
	configPath := filepath.Join(f.directory, "gateway.toml")
	require.NoError(t, client.WriteConfig(filepath.Join(f.directory, "client.toml"), f.clientConfig))
	config := strings.NewReplacer("PREFIX", f.prefix, "UPSTREAM", upstream.url, "wait_seconds = 120", "wait_seconds = 5").Replace(fixtureConfig)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	var processes [3]*gatewayProcess
	for number := range processes {
		processes[number] = &gatewayProcess{instance: instance{t: t, baseURL: "http://" + reserveAddress()}, configPath: configPath}
		t.Cleanup(func() { processes[number].stopProcess(syscall.SIGKILL) })
		processes[number].startProcess()
	}

	// Each caller sends a new call, a retry of a recent one, and a retry of any.
	var callCount atomic.Int64
	var isFinished atomic.Bool
	var callers sync.WaitGroup
	stopCallers := func() {
		isFinished.Store(true)
		callers.Wait()
	}
	defer stopCallers()
	for caller := range callerCount {
		callers.Go(func() {
			for random := newSeededRandom(uint64(10 + caller)); !isFinished.Load(); time.Sleep(200 * time.Millisecond) {
				count := int(callCount.Add(1))
				for _, number := range []int{count - 1, count - 1 - random.drawBelow(min(count, 2*callerCount)), random.drawBelow(count)} {
					name, call := formatLargeCall(number)
					upstream.checkRequest(&processes[random.drawBelow(len(processes))].instance, name, call)
				}
			}
		})
	}

	commits := &commitFollower{fixture: f}
	isEvicted := func() bool {
		if commits.readCommits(); len(commits.decisions) < evictedCallCount {
			return false
		}
		_, err := f.admin.GetRecentByKey(t.Context(), commits.decisions[evictedCallCount-1].GetProposal().GetIdempotencyKey())
		return errors.Is(err, client.ErrNotFound)
	}
	deadline := time.Now().Add(8 * time.Minute)
	for faults, faultCount := newSeededRandom(2), 0; faultCount < minFaultCount || !isEvicted(); faultCount++ {
		if time.Now().After(deadline) {
			t.Fatalf("the validators have not evicted the key of commit number %d after %d calls", evictedCallCount, callCount.Load())
		}
		if target := processes[faults.drawBelow(len(processes))]; faults.drawBelow(2) == 0 {
			target.stopProcess(syscall.SIGKILL)
			target.startProcess()
		} else {
			require.NoError(t, target.command.Process.Signal(syscall.SIGSTOP))
			commits.withdrawLatest()
			time.Sleep(time.Duration(faults.drawBelow(6000)) * time.Millisecond)
			require.NoError(t, target.command.Process.Signal(syscall.SIGCONT))
		}
		time.Sleep(time.Second)
	}
	stopCallers()
	for position, commit := range commits.decisions[:evictedCallCount] {
		var number int
		require.Value(fmt.Sscan(filepath.Base(commit.GetProposal().GetChange().GetResource()), &number))
		name, call := formatLargeCall(number)
		upstream.checkRequest(&processes[position%len(processes)].instance, name, call)
	}
	for _, process := range processes {
		process.stopProcess(syscall.SIGTERM)
	}
	upstream.checkLog(f)
}
