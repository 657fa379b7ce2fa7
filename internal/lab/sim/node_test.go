package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/net/blockstream"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// reopenInterval is the time after which a validator reopens a failed store, as in package node.
	reopenInterval = time.Second
	// maxOutstandingCallbacks bounds the timers and jobs of one honest replica.
	maxOutstandingCallbacks = 5000
)

// node is a machine with a validator's key. A twin is a second node with the same key.
type node struct {
	*simulation
	index, validator int
	logger           *slog.Logger
	bucket           bucket
	disk             disk
	safetyDisk       safetyDisk
	// process is nil while the node is down.
	process *process
	// standby replaces process while the node runs outside the committee.
	standby *process
	// isByzantine nodes are exempt from all checks.
	isByzantine bool
	behaviors   []adversary.Behavior
	// mutator outlasts restarts and epochs.
	mutator *adversary.Mutator
	// staysDown makes the heal cut the power of a Byzantine node instead of starting it.
	staysDown bool

	resources    resourceModel
	clockOffset  time.Duration
	judgeLatency time.Duration
	// hotBytes replaces tinyHotBytes unless it is 0.
	hotBytes      uint64
	diskLatency   time.Duration
	evidenceDelay time.Duration
	// drawSyncTime, if not nil, gives the duration of each job that syncs a file. Other jobs then have no disk latency.
	drawSyncTime func() time.Duration
	syncCount    int
	// inboundDelay holds back every message to the node, like a full queue of its link.
	inboundDelay time.Duration
	// dropsPullRequests keeps the node from serving bundles and shards.
	dropsPullRequests bool
	// blockDelay holds back fetched blocks. Executing them takes no simulated time, so they would otherwise outrun a snapshot.
	blockDelay time.Duration
	// proposalDelay holds back the node's proposals, and ballotDelay the ballots that it receives.
	proposalDelay, ballotDelay time.Duration
	// editConfig, if not nil, modifies the replica configuration at each start, before the adversary wraps the judge.
	editConfig func(*process, *replica.Config)
}

// process is one run of a replica, from start to crash. It implements runloop.Scheduler, runloop.Network and signing.Signer.
type process struct {
	*node
	memory *processMemory
	// epoch is the start of the latest epoch whose proof was on the disk, and self an index in its ListPeers, or -1.
	epoch *genesis.Log
	self  int
	peers []*pb.Validator
	// handler receives the messages of peers.
	handler transport.Handler
	replica *replica.Replica
	store   *storage.Store
	// adversary passes everything through while the node has no behaviors.
	adversary *adversary.Adversary
	startedAt time.Duration
	isStopped bool
	isPaused  bool
	// deferred holds the callbacks that became due during a pause.
	deferred             []func()
	outstandingCallbacks int
	observation          processObservation
	usage                resourceUsage
	sentStream           blockstream.Stream
	receivedStreams      [validatorset.MaxValidators]blockstream.Stream
}

func (s *simulation) addNode(validator int) *node {
	n := &node{simulation: s, index: len(s.nodes), validator: validator, disk: disk{files: vfs.NewCrashableMem()}, bucket: bucket{files: vfs.NewMem()}}
	n.logger = slog.New(slog.NewMultiHandler(s.newLogger(n).Handler(), penaltyChecker{slog.DiscardHandler, n}))
	n.safetyDisk = safetyDisk{files: vfs.NewCrashableMem(), hasBlankFile: true}
	n.mutator = adversary.NewMutator(s.seed+uint64(n.index), []byte{1})
	s.nodes = append(s.nodes, n)
	s.nodesByValidator[validator] = append(s.nodesByValidator[validator], n)
	return n
}

func (n *node) String() string { return fmt.Sprintf("node %d", n.index) }

// start starts a process unless one runs.
func (n *node) start() { n.startSession(&processMemory{}) }

// processMemory is the only state that a validator keeps in memory from one epoch to the next.
type processMemory struct {
	watermark     replica.WatermarkMemory
	droppedPanels voting.DroppedPanels
}

func (n *node) startSession(memory *processMemory) {
	if n.getRunning() != nil {
		return
	}
	n.tracef("%v: start", n)
	p := &process{node: n, memory: memory, startedAt: n.now, observation: n.checker.observeStart()}
	if p.loadEpoch(); p.self < 0 {
		return
	}
	store, recovered, err := n.openStore(p.getFiles())
	if err != nil {
		p.handleFailure(err)
		return
	}
	p.store = store
	if n.standby == p {
		p.handler = replica.StartDeparted(replica.Config{Log: p.epoch, Self: p.self, Store: store, Recovered: recovered, Bucket: n.openBucket(), Scheduler: p, Network: p, Logger: n.logger})
		return
	}
	safetyFile, err := p.openSafetyFile(recovered.Safety)
	if err != nil {
		p.handleFailure(err)
		return
	}
	config := replica.Config{
		Log: p.epoch, Self: p.self, EndEpoch: p.handleEpochProof, Signer: p, Store: store, Recovered: recovered, Scheduler: p,
		Bucket: n.openBucket(), ArchiveOptions: n.getArchiveOptions(), Judge: p.newJudgeFunc(), Logger: n.logger, Fail: p.handleFailure,
		SafetyFile: safetyFile, WatermarkMemory: &memory.watermark, DroppedPanels: &memory.droppedPanels,
		InlinesSmallCuts: n.seed%2 == 1, // With even seeds, the few texts of a simulation take the path of a high load.
	}
	if n.editConfig != nil {
		n.editConfig(p, &config)
	}
	p.adversary = require.Value(adversary.New(adversary.Config{
		Log: p.epoch, Self: p.self, Signer: p, Scheduler: p, Network: p, Judge: p.recordTexts(config.Judge), Seed: n.random.Uint64(), Mutator: n.mutator,
	}))
	config.Network, config.Judge, config.Nonce = p.adversary, p.adversary.Judge, signing.Hash("nonce", fmt.Append(nil, n.random.Uint64()))
	salt := config.Nonce
	config.NewSalt = func() [32]byte {
		salt = signing.Hash("salt", salt[:])
		return salt
	}
	p.replica, err = replica.Start(config)
	if errors.Is(err, statesync.ErrLaterEpoch) && n.disk.hasDamage {
		n.process, n.standby = nil, p
		return
	} else if err != nil {
		n.failf("%v did not start: %v", n, err)
	}
	p.handler = p.adversary
	p.adversary.Attach(p.replica)
	p.adversary.SetBehaviors(n.behaviors)
}

func (p *process) getFiles() vfs.FS {
	return errorfs.Wrap(p.disk.files, errorfs.InjectorFunc(p.injectDiskFault))
}

func (p *process) handleFailure(err error) {
	if p.isStopped {
		return
	}
	hasFoundDamage := p.disk.hasDamage && errors.Is(err, storage.ErrCorrupt)
	if p.disk.readError == nil && !hasFoundDamage && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EIO) {
		p.failf("%v failed on a working disk: %v", p, err)
	}
	p.tracef("%v: storage failure: %v", p, err)
	p.kill()
	p.runAfter(reopenInterval, p.start)
}

// stop ends the process without any notice to its peers.
func (n *node) stop() {
	if p := n.getRunning(); p != nil {
		p.isStopped, n.process, n.standby = true, nil, nil
	}
	n.disk.crash = nil
}

// kill ends the process. The page cache survives, and peers see their connections reset.
func (n *node) kill() {
	n.tracef("%v: kill", n)
	n.stop()
	for _, peer := range n.nodes {
		n.resetConnection(peer)
	}
}

func (n *node) cutPower() {
	n.tracef("%v: power loss", n)
	n.stop()
	n.dropUnsyncedWrites()
	n.tearSafetyFile()
}

// replaceDisk stops the node and gives it other files, such as a backup.
func (n *node) replaceDisk(files *vfs.MemFS) {
	n.tracef("%v: replace the disk", n)
	n.stop()
	n.disk.files = files
}

func (n *node) setPaused(isPaused bool) {
	p := n.process
	if p == nil || p.isPaused == isPaused {
		return
	}
	n.tracef("%v: paused = %v", n, isPaused)
	deferred := p.deferred
	p.isPaused, p.deferred = isPaused, nil
	for _, callback := range deferred {
		p.runCallback(callback)
	}
}

func (p *process) runCallback(callback func()) {
	switch {
	case p.isStopped:
	case p.isPaused:
		p.deferred = append(p.deferred, callback)
	default:
		callback()
		p.checker.checkCatchUp(p)
	}
}

func (p *process) GetElapsed() time.Duration { return p.now - p.startedAt }

func (p *process) GetWallClockMs() int64 { return startTimeMs + (p.now + p.clockOffset).Milliseconds() }

func (p *process) RunAfter(delay time.Duration, callback func()) {
	if p.outstandingCallbacks++; p.outstandingCallbacks > maxOutstandingCallbacks && !p.isByzantine {
		p.failf("%v has more than %d outstanding timers and jobs", p, maxOutstandingCallbacks)
	}
	p.scheduleEvent(delay, p, func() {
		p.outstandingCallbacks--
		callback()
	})
}

// RunJob makes work and done separate events, so that jobs overtake each other and a crash can come between the two.
func (p *process) RunJob(pool runloop.Pool, work, done func()) {
	maxDelay := 300 * time.Microsecond
	if pool != runloop.PoolEvidence && pool != runloop.PoolVerdict && p.drawSyncTime == nil {
		maxDelay = 2*time.Millisecond + p.diskLatency
	}
	lane := runloop.LaneBulk
	if pool == runloop.PoolOrdering {
		lane = runloop.LaneOrdering
	}
	p.RunAfter(p.chargeWorkers(lane, jobCost)+p.drawDuration(0, maxDelay), func() {
		syncCount := p.syncCount
		if work(); p.drawSyncTime != nil && p.syncCount > syncCount {
			p.RunAfter(p.drawSyncTime(), done)
		} else {
			p.RunAfter(p.drawDuration(0, maxDelay/4), done)
		}
	})
}

func (p *process) Sign(message signing.Digest) []byte {
	p.checker.observeSignature(p, message)
	p.chargeLoop(signingCost)
	return signingtest.Signer(p.peers[p.self].GetPublicKey()).Sign(message)
}

// newJudgeFunc returns a judge that errs only as a case's injection says, except on borderline cases.
// Its errors on those are drawn anew for each process, as a model's would be.
func (p *process) newJudgeFunc() voting.JudgeFunc {
	exact := simulated.New(simulated.Config{Seed: p.seed}, p.epoch.Validators, p.self)
	noisy := simulated.New(simulated.Config{Seed: p.random.Uint64(), WrongRejectionRate: 0.4}, p.epoch.Validators, p.self)
	return func(judged *justification.Case, done func(judge.Judgment, error)) {
		judged, err := judged.LoadCase()
		if err != nil {
			p.RunAfter(0, func() { done(judge.Judgment{}, err) })
			return
		}
		selected, source := exact, p.requestsByID[judged.ProposalID]
		if source != nil && source.isBorderline {
			selected = noisy
		}
		judgment, _ := selected.Decide(judged)
		judgment.Rationale = formatRationale(p.validator, judged.ProposalID)
		if source != nil {
			source.recordVerdict(p.validator, judge.CheckJudgment(judged, judgment).Vote.GetVerdict())
		}
		judged.FinishReading()
		queueingDelay := p.chargeWorkers(runloop.LaneBulk, judgmentCost)
		p.RunAfter(queueingDelay+p.drawDuration(p.judgeLatency/2, p.judgeLatency+time.Millisecond), func() { done(judgment, nil) })
	}
}
