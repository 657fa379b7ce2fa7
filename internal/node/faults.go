package node

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/adversary"
	"github.com/pilgrim-cloud/declog/internal/replica"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/transport"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const maxInjectedDelayMs = 600_000

// faults is the immutable set of injected faults.
type faults struct {
	blockedPeers  validatorset.Set
	evidenceDelay time.Duration
	behaviors     []adversary.Behavior
	isJudgeDown   bool
}

// setFaults replaces all injected faults. The API calls it only in a simulation log.
func (n *node) setFaults(request *pb.Faults) error {
	next, err := parseFaults(request, len(n.log.Validators))
	if err != nil {
		return err
	}
	minLatencyMs, maxLatencyMs := n.config.SimulatedJudge.MinLatencyMs, n.config.SimulatedJudge.MaxLatencyMs
	if request.GetMaxJudgeLatencyMs() > 0 {
		minLatencyMs, maxLatencyMs = request.GetMinJudgeLatencyMs(), request.GetMaxJudgeLatencyMs()
	}
	n.judge.SetLatency(time.Duration(minLatencyMs)*time.Millisecond, time.Duration(maxLatencyMs)*time.Millisecond)
	n.faults.Store(next)
	n.logger.Warn("injected faults changed", "faults", request.String())
	return nil
}

func parseFaults(request *pb.Faults, validatorCount int) (*faults, error) {
	behaviors, err := adversary.ParseBehaviors(request.GetBehaviors())
	if err := cmp.Or(
		err,
		checkDelay("evidence_delay_ms", request.GetEvidenceDelayMs(), maxInjectedDelayMs),
		checkDelay("max_judge_latency_ms", request.GetMaxJudgeLatencyMs(), maxInjectedDelayMs),
		checkDelay("min_judge_latency_ms", request.GetMinJudgeLatencyMs(), request.GetMaxJudgeLatencyMs()),
	); err != nil {
		return nil, err
	}
	parsed := &faults{evidenceDelay: time.Duration(request.GetEvidenceDelayMs()) * time.Millisecond, behaviors: behaviors, isJudgeDown: request.GetJudgeDown()}
	for _, peer := range request.GetBlockedPeers() {
		if int(peer) >= validatorCount {
			return nil, fmt.Errorf("blocked_peers contains %d, expected indexes below %d", peer, validatorCount)
		}
		parsed.blockedPeers.Add(int(peer))
	}
	return parsed, nil
}

func checkDelay(name string, delayMs, maxDelayMs int64) error {
	if delayMs < 0 || delayMs > maxDelayMs {
		return fmt.Errorf("%s is %d, expected 0 to %d", name, delayMs, maxDelayMs)
	}
	return nil
}

// newInterceptors returns the API's lying-server behavior in a simulation log, and nothing in any other.
func (n *node) newInterceptors() ([]connect.Interceptor, error) {
	if !n.log.Genesis.GetSimulation() {
		return nil, nil
	}
	interceptor, err := adversary.NewLyingInterceptor(n.log, rand.Uint64(), func() bool {
		return slices.Contains(n.faults.Load().behaviors, adversary.LyingServer)
	})
	return []connect.Interceptor{interceptor}, err
}

// injectFaults wraps the network and the judge of config in a simulation log, and changes nothing in any other.
// The result wraps the started replica in the same way.
func (n *node) injectFaults(config *replica.Config) (wrapHandler func(transport.Handler) transport.Handler, err error) {
	if !n.log.Genesis.GetSimulation() {
		return func(handler transport.Handler) transport.Handler { return handler }, nil
	}
	config.Judge, config.ProbeJudge = n.injectJudgeFailure(config.Scheduler, config.Judge), n.injectJudgeFailure(config.Scheduler, config.ProbeJudge)
	network := &faultyNetwork{network: config.Network, scheduler: config.Scheduler, peerCount: len(n.log.Validators), getFaults: n.faults.Load}
	byzantine, err := adversary.New(adversary.Config{
		Log: n.log, Self: n.self, Signer: config.Signer, Scheduler: config.Scheduler, Network: network, Judge: config.Judge, Seed: rand.Uint64(),
	})
	if err != nil {
		return nil, err
	}
	config.Network, config.Judge = byzantine, byzantine.Judge
	network.handler = switchedAdversary{Adversary: byzantine, getFaults: n.faults.Load}
	return func(handler transport.Handler) transport.Handler {
		byzantine.Attach(handler)
		return network
	}, nil
}

func (n *node) injectJudgeFailure(scheduler runloop.Scheduler, startCall replica.JudgeFunc) replica.JudgeFunc {
	return func(c *justification.Case, done func(judge.Judgment, error)) {
		if n.faults.Load().isJudgeDown {
			scheduler.RunAfter(0, func() { done(judge.Judgment{}, remote.ErrUnavailable) })
		} else {
			startCall(c, done)
		}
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

// faultyNetwork applies the injected faults between the transport and the replica, in both directions.
type faultyNetwork struct {
	network   runloop.Network
	handler   transport.Handler
	scheduler runloop.Scheduler
	peerCount int
	getFaults func() *faults
}

func (f *faultyNetwork) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	if !f.getFaults().blockedPeers.Contains(peer) {
		f.network.Send(peer, lane, message)
	}
}

func (f *faultyNetwork) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	if f.getFaults().blockedPeers.IsEmpty() {
		f.network.Broadcast(lane, message)
		return
	}
	for peer := range f.peerCount {
		f.Send(peer, lane, message) // The transport has no connection to the sender itself.
	}
}

func (f *faultyNetwork) HandleMessage(peer int, message *pb.PeerMessage) {
	switch current := f.getFaults(); {
	case current.blockedPeers.Contains(peer):
	case current.evidenceDelay > 0 && message.GetEvidence() != nil:
		f.scheduler.RunAfter(current.evidenceDelay, func() { f.handler.HandleMessage(peer, message) })
	default:
		f.handler.HandleMessage(peer, message)
	}
}

func (f *faultyNetwork) HandleDisconnect(peer int) { f.handler.HandleDisconnect(peer) }
