package node

import (
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/latency"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// latencyMeter connects the latency.Tracker of an epoch to the clock, the disks, the judge and the peers.
type latencyMeter struct {
	tracker   *latency.Tracker
	startedAt time.Time
}

func newLatencyMeter(log *genesis.Log, self int) *latencyMeter {
	config := latency.Config{Validators: log.Validators, Self: self, ByzantineCount: log.ByzantineCount}
	return &latencyMeter{tracker: latency.NewTracker(config), startedAt: time.Now()}
}

func (m *latencyMeter) getElapsed() time.Duration { return time.Since(m.startedAt) }

func (m *latencyMeter) getStatus() *pb.LatencyStatus { return m.tracker.GetStatus(m.getElapsed()) }

// observeSync is storage.Options.ObserveSync.
func (n *node) observeSync(duration time.Duration) {
	n.latency.tracker.RecordLogSync(n.latency.getElapsed(), duration)
	if n.observers.ObserveSync != nil {
		n.observers.ObserveSync(duration)
	}
}

// wrapConfig times the judge and the safety file of config.
func (m *latencyMeter) wrapConfig(config *replica.Config) {
	timer := &latency.JudgeTimer{
		Tracker: m.tracker, GetElapsed: m.getElapsed, StartCall: config.Judge, CancelCall: config.CancelJudge,
	}
	config.Judge, config.SafetyFile = timer.StartTimedCall, timedSafetyFile{config.SafetyFile, m}
	if config.CancelJudge != nil {
		config.CancelJudge = timer.CancelTimedCall
	}
	observeEntries := config.ObserveEntries
	config.ObserveEntries = func(entries []ledger.Entry) {
		for index := range entries {
			timer.HandleDecision(entries[index].ProposalID)
		}
		observeEntries(entries)
	}
}

type timedSafetyFile struct {
	replica.SafetyFile
	meter *latencyMeter
}

func (f timedSafetyFile) Save(state *pb.SafetyState) error {
	startedAt := f.meter.getElapsed()
	err := f.SafetyFile.Save(state)
	now := f.meter.getElapsed()
	f.meter.tracker.RecordSafetySync(now, now-startedAt)
	return err
}

// latencyProber exchanges the probes of one session, on its loop, and passes all other messages to the replica.
type latencyProber struct {
	*replica.Replica
	meter     *latencyMeter
	scheduler runloop.Scheduler
	network   runloop.Network
}

// startProber returns the handler of the messages for started.
func (m *latencyMeter) startProber(
	loop *runloop.Loop, network runloop.Network, started *replica.Replica,
) transport.Handler {
	p := &latencyProber{Replica: started, meter: m, scheduler: loop, network: network}
	m.tracker.RestartTicks()
	loop.Post(runloop.LaneOrdering, p.runTick)
	return p
}

func (p *latencyProber) runTick() {
	delay, peer, probe := p.meter.tracker.Tick(p.meter.getElapsed(), p.GetOrderingState())
	p.sendProbe(peer, probe)
	p.scheduler.RunAfter(delay, p.runTick)
}

// sendProbe uses the bulk lane, so that the round trip includes the queues in which evidence waits.
func (p *latencyProber) sendProbe(peer int, probe *pb.TimingProbe) {
	if probe != nil {
		p.network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_TimingProbe{TimingProbe: probe}})
	}
}

func (p *latencyProber) HandleMessage(peer int, message *pb.PeerMessage) {
	if probe := message.GetTimingProbe(); probe != nil {
		p.sendProbe(peer, p.meter.tracker.HandleProbe(p.meter.getElapsed(), peer, probe))
	} else {
		p.Replica.HandleMessage(peer, message)
	}
}
