// Package simnode runs a validator with what only a simulation log may have: a simulated judge and injected faults.
package simnode

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Run is node.Run with a simulation. With a genesis that lacks simulation, the two are the same.
func Run(ctx context.Context, config node.Config, fileSystem vfs.FS, logger *slog.Logger) (err error) {
	for timing := config.SimulatedJudge.GetTiming(); timing != nil && err == nil && ctx.Err() == nil; {
		h := &host{config: config, timing: timing}
		err = h.runNode(ctx, fileSystem, logger)
		timing = h.nextTiming.Load()
	}
	return err
}

// host is one call of node.Run. A node reads its agents at its start, so a change of agent_protocol needs a new host.
type host struct {
	config node.Config
	// timing is that with which each epoch's judge starts.
	timing     *pb.JudgeTiming
	nextTiming atomic.Pointer[pb.JudgeTiming]
	stopNode   context.CancelFunc
	// current is nil before the first epoch.
	current atomic.Pointer[simulation]
}

func (h *host) runNode(ctx context.Context, fileSystem vfs.FS, logger *slog.Logger) error {
	var agent sync.WaitGroup
	defer agent.Wait()
	// The agent outlives ctx by the time that the node's drain takes.
	agentCtx, stopAgent := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAgent()
	config := h.config
	if h.timing.GetAgentProtocol() && len(config.Agents) == 0 {
		if log, err := genesis.ReadFile(config.Genesis); err == nil && !log.Genesis.GetSimulation() {
			return errors.New("simulated_judge.agent_protocol needs a genesis with simulation set")
		}
		for _, endpoint := range h.listEndpoints() {
			server, err := remote.Listen("127.0.0.1:0", "", nil)
			if err != nil {
				return err
			}
			config.Agents = append(config.Agents, remote.Config{
				JudgeVersion: simulated.Version, Address: server.GetAddress(), MaxConcurrency: int(h.timing.GetMaxConcurrency()), HasIndependentCalls: true,
			})
			agent.Go(func() {
				if err := server.Serve(agentCtx, endpoint); err != nil {
					logger.Error("the simulated agent stopped", "error", err)
				}
			})
		}
	}
	ctx, h.stopNode = context.WithCancel(ctx)
	defer h.stopNode()
	defer h.replaceSimulation(nil)
	config.NewSimulation = h.newSimulation
	return node.Run(ctx, config, fileSystem, logger)
}

func (h *host) replaceSimulation(next *simulation) {
	if previous := h.current.Swap(next); previous != nil {
		previous.faults.Store(&faults{}) // Ends its busy loops.
	}
}

// needsRestart reports whether timing changes the node's agents.
func (h *host) needsRestart(timing *pb.JudgeTiming) bool {
	return len(h.config.Agents) == 0 && (timing.GetAgentProtocol() != h.timing.GetAgentProtocol() || timing.GetSecondEndpoint() != h.timing.GetSecondEndpoint() ||
		timing.GetAgentProtocol() && timing.GetMaxConcurrency() != h.timing.GetMaxConcurrency())
}
