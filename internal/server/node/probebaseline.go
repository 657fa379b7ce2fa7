package node

import (
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge/remote"
)

// agentStatePrefixes precede the result of identifyAgent in the stored record. Release 0.3 wrote only the empty one.
var agentStatePrefixes = [...]string{probe.AgentUnknown: "unknown\n", probe.AgentFailsAllCases: "fails\n", probe.AgentAssessesProbe: ""}

// identifyAgent includes the address, because another program with the same judge version may not support the probe case.
func identifyAgent(agent remote.Config) string { return agent.JudgeVersion + "\n" + agent.Address }

// loadProbeBaseline returns a baseline that survives restarts, and a function that waits for its writes.
func loadProbeBaseline(config Config, fileSystem vfs.FS, logger *slog.Logger) (baseline *probe.Baseline, waitForWrites func()) {
	stored, err := storage.ReadProbedAgent(fileSystem, config.DataDirectory)
	if err != nil {
		logger.Warn("cannot read which agent has assessed the probe case", "error", err)
	}
	baseline = &probe.Baseline{}
	agentsByVersion := map[string]string{}
	for _, agent := range config.Agents {
		agentsByVersion[agent.JudgeVersion] = identifyAgent(agent)
		for state, prefix := range agentStatePrefixes {
			if prefix+identifyAgent(agent) == stored {
				baseline.SetState(agent.JudgeVersion, probe.AgentState(state))
			}
		}
	}
	var writes sync.WaitGroup
	var writeMutex sync.Mutex
	baseline.OnChange = func(judgeVersion string) {
		writes.Go(func() {
			writeMutex.Lock()
			defer writeMutex.Unlock()
			record := agentStatePrefixes[baseline.GetState(judgeVersion)] + agentsByVersion[judgeVersion]
			if err := storage.WriteProbedAgent(fileSystem, config.DataDirectory, record); err != nil {
				logger.Warn("cannot record the result of the agent's probes", "error", err)
			}
		})
	}
	return baseline, writes.Wait
}
