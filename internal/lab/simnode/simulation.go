package simnode

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// simulation implements node.Simulation.
type simulation struct {
	host         *host
	log          *genesis.Log
	logger       *slog.Logger
	judge        *simulated.Judge
	interceptors []connect.Interceptor
	faults       atomic.Pointer[faults]
	// replicaCallCount is the number of the judge's calls in progress that only the replica's loop can end.
	replicaCallCount atomic.Int64
}

func (h *host) newSimulation(log *genesis.Log, record *pb.Validator, logger *slog.Logger) (node.Simulation, error) {
	validators := slices.Concat([]*pb.Validator{record}, log.Validators)
	s := &simulation{host: h, log: log, logger: logger, judge: simulated.New(h.config.SimulatedJudge, validators, 0)}
	s.judge.SetTiming(h.timing)
	s.faults.Store(&faults{})
	h.replaceSimulation(s)
	lying, err := adversary.NewLyingInterceptor(log, rand.Uint64(), func() bool {
		return slices.Contains(s.faults.Load().behaviors, adversary.LyingServer)
	})
	s.interceptors = []connect.Interceptor{lying, connect.UnaryInterceptorFunc(s.delayRequests)}
	return s, err
}

func (s *simulation) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return s.judge.Judge(ctx, c)
}

func (s *simulation) ListInterceptors() []connect.Interceptor { return s.interceptors }

func (s *simulation) SetFaults(request *pb.Faults) error {
	if request.GetInterruption() != nil {
		return scheduleInterruption(request.GetInterruption(), s.host.config.DataDirectory, s.logger)
	}
	next, err := parseFaults(request, len(s.log.Validators))
	if err != nil {
		return err
	}
	timing, err := selectJudgeTiming(request, s.host.config.SimulatedJudge)
	if err != nil {
		return err
	}
	if s.host.needsRestart(timing) {
		s.host.nextTiming.Store(timing)
		s.host.stopNode()
	}
	if s.host.nextTiming.Load() != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the validator restarts to change its agent; repeat the request"))
	}
	s.judge.SetTiming(timing)
	if s.faults.Store(next); next.cpuSteal > 0 {
		stealCPU(next.cpuSteal, func() bool { return s.faults.Load() == next })
	}
	s.logger.Warn("injected faults changed", "faults", request.String())
	return nil
}

func (s *simulation) WrapReplica(config *replica.Config) (func(transport.Handler) transport.Handler, error) {
	scheduler := config.Scheduler
	if config.Judge == nil {
		config.Judge = s.newJudgeFunc(scheduler)
		config.GetJudgeConcurrency = func(string) int { return s.judge.GetMaxConcurrency() }
		// A probe of a simulated judge fails only by an injected fault.
		config.ProbeJudge = func(_ *justification.Case, done func(judge.Judgment, error)) { endCall(scheduler, done, nil) }
	}
	config.Judge, config.ProbeJudge = s.injectJudgeFailure(scheduler, config.Judge), s.injectJudgeFailure(scheduler, config.ProbeJudge)
	config.SafetyFile = delayedSafetyFile{config.SafetyFile, s.faults.Load}
	network := newFaultyNetwork(config.Network, scheduler, len(s.log.Validators), s.faults.Load)
	byzantine, err := adversary.New(adversary.Config{
		Log: s.log, Self: config.Self, Signer: config.Signer, Scheduler: scheduler, Network: network, Judge: config.Judge, Seed: rand.Uint64(),
	})
	if err != nil {
		return nil, err
	}
	config.Network, config.Judge = byzantine, byzantine.Judge
	network.handler = switchedAdversary{Adversary: byzantine, getFaults: s.faults.Load}
	return func(handler transport.Handler) transport.Handler {
		byzantine.Attach(handler)
		return network
	}, nil
}

func (s *simulation) delayRequests(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if delay := s.faults.Load().drawNetworkDelay(); delay > 0 && !clock.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		return next(ctx, request)
	}
}

func (s *simulation) injectJudgeFailure(scheduler runloop.Scheduler, startCall voting.JudgeFunc) voting.JudgeFunc {
	return func(c *justification.Case, done func(judge.Judgment, error)) {
		if s.faults.Load().isJudgeDown {
			endCall(scheduler, done, remote.ErrUnavailable)
		} else {
			startCall(c, done)
		}
	}
}

// endCall ends a call without a judgment, after the caller has returned.
func endCall(scheduler runloop.Scheduler, done func(judge.Judgment, error), err error) {
	scheduler.RunAfter(0, func() { done(judge.Judgment{}, err) })
}

// newJudgeFunc computes judgments on PoolVerdict. The judge's latency is a timer and occupies no worker.
func (s *simulation) newJudgeFunc(scheduler runloop.Scheduler) voting.JudgeFunc {
	for range s.replicaCallCount.Swap(0) { // The previous replica has stopped.
		s.judge.EndCall()
	}
	batcher := runloop.NewBatcher(scheduler, runloop.PoolVerdict)
	return func(c *justification.Case, done func(judge.Judgment, error)) {
		if err := s.judge.StartCall(); err != nil {
			endCall(scheduler, done, err)
			return
		}
		var judgment judge.Judgment
		var latency time.Duration
		var err error
		s.replicaCallCount.Add(1)
		finishCall := func() {
			s.replicaCallCount.Add(-1)
			s.judge.EndCall()
			done(judgment, err)
		}
		batcher.RunJob(func() {
			var loaded *justification.Case
			if loaded, err = c.LoadCase(); err == nil {
				judgment, latency = s.judge.Decide(loaded)
				s.judge.ExtendRationale(loaded, &judgment)
				loaded.FinishReading()
			}
		}, func() {
			if latency == 0 {
				finishCall()
			} else {
				scheduler.RunAfter(latency, finishCall)
			}
		})
	}
}

// switchedAdversary takes up the injected behaviors on the loop, with the next message.
type switchedAdversary struct {
	*adversary.Adversary
	getFaults func() *faults
}

func (s switchedAdversary) HandleMessage(peer int, message *pb.PeerMessage) {
	s.SetBehaviors(s.getFaults().behaviors)
	s.Adversary.HandleMessage(peer, message)
}

type delayedSafetyFile struct {
	replica.SafetyFile
	getFaults func() *faults
}

func (f delayedSafetyFile) Save(state *pb.SafetyState) error {
	time.Sleep(f.getFaults().diskDelay)
	return f.SafetyFile.Save(state)
}
