package node

import (
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge/remote"
)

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
		if agentsByVersion[agent.JudgeVersion] = identifyAgent(agent); identifyAgent(agent) == stored {
			baseline.AddVersion(agent.JudgeVersion)
		}
	}
	var writes sync.WaitGroup
	baseline.OnNewVersion = func(judgeVersion string) {
		writes.Go(func() {
			if err := storage.WriteProbedAgent(fileSystem, config.DataDirectory, agentsByVersion[judgeVersion]); err != nil {
				logger.Warn("cannot record that the agent has assessed the probe case", "error", err)
			}
		})
	}
	return baseline, writes.Wait
}
