package sim

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
)

// committees lists the sizes from 4 to 64 with their relative frequencies. Where it is feasible, f exceeds the default.
var committees = []struct {
	committee
	frequency int
}{
	{committee{validatorCount: 4}, 330},
	{committee{validatorCount: 5}, 80},
	{committee{validatorCount: 6}, 40},
	{committee{validatorCount: 7}, 50},
	{committee{validatorCount: 7, byzantineCount: 1}, 350},
	{committee{validatorCount: 8, byzantineCount: 1}, 70},
	{committee{validatorCount: 10, byzantineCount: 1}, 40},
	{committee{validatorCount: 16, byzantineCount: 2}, 20},
	{committee{validatorCount: 16, byzantineCount: 1, heavyWeight: 3}, 10},
	{committee{validatorCount: 25, byzantineCount: 2}, 5},
	{committee{validatorCount: 40, byzantineCount: 3}, 3},
	{committee{validatorCount: 64, byzantineCount: 5}, 2},
}

func (s *simulation) drawCommittee() committee {
	var candidates []committee
	for _, row := range committees {
		candidates = append(candidates, slices.Repeat([]committee{row.committee}, row.frequency)...)
	}
	return drawElement(s, candidates)
}

// runRandomFaults is the script of a numbered seed. Each run enables a random subset of the kinds of fault,
// so that some runs have many faults of one kind, which a uniform mix would rarely produce.
func runRandomFaults(s *simulation) { runRandomFaultsOn(s, s.drawCommittee()) }

func runRandomFaultsOn(s *simulation, members committee) {
	s.createCluster(members)
	s.network.baseLatency = drawElement(s, []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond})
	s.network.encodesMessages = s.drawChance(0.1)
	if s.drawChance(0.03) {
		s.bundleShape = workload.Typical
	}
	injector := s.assignRoles()
	for _, n := range s.nodes {
		n.blockDelay = s.drawDuration(0, drawElement(s, []time.Duration{0, 20 * time.Millisecond, 300 * time.Millisecond}))
	}
	s.startNodes()

	duration := s.drawDuration(2*time.Second, 9*time.Second)
	requestCount := 3 + s.random.IntN(12)
	if s.committee.validatorCount <= 10 && s.drawChance(0.05) { // A long, busy run also outlasts the ledger's timeouts.
		duration, requestCount = 2*duration, 8*requestCount
	}
	s.startLoad(requestCount, duration)
	for range drawElement(s, []int{0, 0, 0, 0, 0, 0, 1, 3}) {
		s.runAfter(s.drawDuration(0, duration), s.operator.changeConfiguration)
	}
	kinds := injector.listKinds()
	kinds = drawSubset(s, kinds, 1+s.random.IntN(len(kinds)))
	for range 1 + s.random.IntN(12) {
		s.runAfter(s.drawDuration(0, duration), func() {
			end := s.trackFault(drawElement(s, kinds)())
			s.runAfter(s.drawDuration(0, drawElement(s, []time.Duration{100 * time.Millisecond, 2 * time.Second, duration})), end)
		})
	}
	s.runFor(duration)
	if s.drawChance(0.02) {
		s.trackFault(s.partition(s.nodes[:s.committee.validatorCount/2]))
		s.runLongOutage(drawElement(s, []time.Duration{10 * time.Minute, 24 * time.Hour}), 3)
	}
}

// assignRoles chooses t validators, and makes some of them Byzantine.
// The others may lose data or have wrong clocks, so that the faults of a run never exceed the budget t.
func (s *simulation) assignRoles() faultInjector {
	faulty := drawSubset(s, s.nodes, s.log.Committee.GetFaultTolerance())
	if s.drawChance(0.5) { // Most Byzantine behaviors need a leader.
		firstTerm := 1 + s.random.IntN(2)
		for index := range faulty {
			faulty[index] = s.getLeader(uint64(firstTerm + index))
		}
	}
	byzantineCount := 0
	switch draw := s.random.Float64(); {
	case draw < 0.2:
		byzantineCount = len(faulty)
	case draw < 0.7:
		byzantineCount = s.log.ByzantineCount
	}
	s.exceedsByzantineCount = byzantineCount > s.log.ByzantineCount
	behaviors, twinRate := s.drawBehaviors(), drawElement(s, []float64{0, 0, 0.5, 1})
	for _, n := range faulty[:byzantineCount] {
		if s.drawChance(twinRate) {
			n.addTwin()
		} else {
			n.setBehaviors(behaviors...)
		}
		n.staysDown = s.drawChance(0.2)
	}
	return faultInjector{simulation: s, byzantine: faulty[:byzantineCount], expendable: faulty[byzantineCount:]}
}

// trackFault makes heal call end, unless the returned function was called before.
func (s *simulation) trackFault(end func()) func() {
	end = sync.OnceFunc(end)
	s.activeFaults = append(s.activeFaults, end)
	return end
}

// runLongOutage lets duration pass, and executes only stepCount intervals of it.
func (s *simulation) runLongOutage(duration time.Duration, stepCount int) {
	for range stepCount {
		s.skipTime(duration / time.Duration(stepCount))
		s.runFor(s.drawDuration(time.Second, 3*time.Second))
	}
}

// faultInjector has one method for each kind of fault, which starts it and returns the function that ends it.
type faultInjector struct {
	*simulation
	byzantine, expendable []*node
}

func (f faultInjector) listKinds() []func() (end func()) {
	kinds := []func() func(){
		f.loseMessages, f.delayMessages, f.duplicateMessages, f.splitNetwork, f.blockOneWay, f.resetConnections,
		f.pauseNodes, f.crashNodes, f.crashDuringWrite, f.cutAllPower, f.fillDisks, f.failDisk, f.slowDisk,
		f.skewClocks, f.slowJudges, f.slowEvidence,
	}
	if len(f.expendable) > 0 {
		kinds = append(kinds, f.eraseDisk, f.restoreOldDisk, f.corruptDisk, f.loseSafetyFile, f.restoreOldImage, f.jumpClock)
	}
	if len(f.byzantine) > 0 {
		kinds = append(kinds, f.changeBehaviors, f.startFlood)
	}
	return kinds
}

// changeBehaviors gives each Byzantine validator new behaviors when it begins and when it ends.
func (f faultInjector) changeBehaviors() func() {
	change := func(n *node) { n.setBehaviors(f.drawBehaviors()...) }
	return applyFault(f.byzantine, change, change)
}

func (f faultInjector) startFlood() func() {
	n := drawElement(f.simulation, f.byzantine)
	n.setBehaviors(append(f.drawBehaviors(), drawElement(f.simulation, floods))...)
	end := sync.OnceFunc(func() { n.setBehaviors(f.drawBehaviors()...) })
	f.runAfter(200*time.Millisecond, end)
	return end
}

// drawTargets returns the leader, one node, or any proper subset.
func (f faultInjector) drawTargets() []*node {
	switch f.random.IntN(3) {
	case 0:
		return []*node{f.getLeader(f.getTerm())}
	case 1:
		return drawSubset(f.simulation, f.nodes, 1)
	default:
		return drawSubset(f.simulation, f.nodes, 1+f.random.IntN(len(f.nodes)-1))
	}
}

// applyFault calls begin for each node, and returns the function that calls end for each.
func applyFault(nodes []*node, begin, end func(*node)) func() {
	for _, n := range nodes {
		begin(n)
	}
	return func() {
		for _, n := range nodes {
			end(n)
		}
	}
}

// setRate sets a probability of the network, and returns the function that resets it.
func (f faultInjector) setRate(name string, rate *float64) func() {
	*rate = drawElement(f.simulation, []float64{0.02, 0.1, 0.3, 0.6})
	f.tracef("%s rate = %v", name, *rate)
	return func() { *rate = 0 }
}

// setDelay sets a delay of each node to at most maximum, and returns the function that resets them.
func (f faultInjector) setDelay(nodes []*node, name string, maximum time.Duration, selectDelay func(*node) *time.Duration) func() {
	return applyFault(nodes, func(n *node) {
		*selectDelay(n) = f.drawDuration(0, maximum)
		f.tracef("%v: %s = %v", n, name, *selectDelay(n))
	}, func(n *node) { *selectDelay(n) = 0 })
}

func (f faultInjector) loseMessages() func() { return f.setRate("loss", &f.network.lossRate) }

func (f faultInjector) duplicateMessages() func() {
	return f.setRate("duplication", &f.network.duplicationRate)
}

func (f faultInjector) delayMessages() func() {
	f.network.maxDelay = drawElement(f.simulation, []time.Duration{50 * time.Millisecond, 800 * time.Millisecond, 5 * time.Second})
	return f.setRate("delay", &f.network.delayRate)
}

func (f faultInjector) splitNetwork() func() { return f.partition(f.drawTargets()) }

func (f faultInjector) blockOneWay() func() { return f.blockLinks(f.drawTargets(), f.drawTargets()) }

func (f faultInjector) resetConnections() func() {
	source := f.drawTargets()[0]
	f.tracef("%v: reset connections", source)
	return applyFault(f.drawTargets(), source.resetConnection, source.resetConnection)
}

func (f faultInjector) pauseNodes() func() {
	return applyFault(f.drawTargets(), func(n *node) { n.setPaused(true) }, func(n *node) { n.setPaused(false) })
}

func (f faultInjector) drawCrash() func(*node) {
	return drawElement(f.simulation, []func(*node){(*node).kill, (*node).cutPower, (*node).cutPower})
}

func (f faultInjector) crashNodes() func() {
	return applyFault(f.drawTargets(), f.drawCrash(), (*node).start)
}

func (f faultInjector) cutAllPower() func() {
	return applyFault(f.nodes, (*node).cutPower, (*node).start)
}

// crashDuringWrite crashes between two file operations, in half of the cases during recovery from another crash.
func (f faultInjector) crashDuringWrite() func() {
	return applyFault(f.drawTargets(), func(n *node) {
		crash, restartsFirst := f.drawCrash(), f.drawChance(0.5)
		if restartsFirst {
			f.drawCrash()(n)
		}
		n.disk.writesUntilCrash, n.disk.crash = f.random.IntN(100), func() { crash(n) }
		n.start()
	}, func(n *node) {
		n.disk.crash = nil
		n.start()
	})
}

func (n *node) setDiskErrors(writeError, readError error, rate float64) {
	n.tracef("%v: write error %v, read error %v, rate %v", n, writeError, readError, rate)
	n.disk.writeError, n.disk.readError, n.disk.errorRate = writeError, readError, rate
}

func (n *node) fillDisk()   { n.setDiskErrors(syscall.ENOSPC, nil, 1) }
func (n *node) repairDisk() { n.setDiskErrors(nil, nil, 0) }

func (f faultInjector) fillDisks() func() {
	return applyFault(drawElement(f.simulation, [][]*node{f.nodes, f.drawTargets()}), (*node).fillDisk, (*node).repairDisk)
}

func (f faultInjector) failDisk() func() {
	errs := drawElement(f.simulation, [][2]error{{syscall.EIO, nil}, {nil, syscall.EIO}, {syscall.EIO, syscall.EIO}})
	rate := drawElement(f.simulation, []float64{0.01, 0.05, 0.5})
	return applyFault(f.drawTargets(), func(n *node) { n.setDiskErrors(errs[0], errs[1], rate) }, (*node).repairDisk)
}

func (f faultInjector) slowDisk() func() {
	maximum := drawElement(f.simulation, []time.Duration{50 * time.Millisecond, time.Second})
	return f.setDelay(f.drawTargets(), "disk latency", maximum, func(n *node) *time.Duration { return &n.diskLatency })
}

// slowJudges can exceed the judge timeout, but not the decision deadline.
func (f faultInjector) slowJudges() func() {
	maximum := drawElement(f.simulation, []time.Duration{time.Second, 3 * time.Second, 15 * time.Second})
	return f.setDelay(f.drawTargets(), "judge latency", maximum, func(n *node) *time.Duration { return &n.judgeLatency })
}

func (f faultInjector) slowEvidence() func() {
	maximum := drawElement(f.simulation, []time.Duration{time.Second, 12 * time.Second})
	return f.setDelay(f.drawTargets(), "evidence delay", maximum, func(n *node) *time.Duration { return &n.evidenceDelay })
}

func (n *node) stepClock(maximum time.Duration) {
	n.clockOffset = n.drawDuration(-maximum, maximum)
	n.tracef("%v: clock offset = %v", n, n.clockOffset)
}

// skewClocks leaves the clocks of any nodes a few seconds apart, also after the heal.
func (f faultInjector) skewClocks() func() {
	stepClock := func(n *node) { n.stepClock(2 * time.Second) }
	return applyFault(f.drawTargets(), stepClock, stepClock)
}

// jumpClock leaves one clock wrong by up to a year, also after the heal.
func (f faultInjector) jumpClock() func() {
	stepClock := func(n *node) {
		n.stepClock(drawElement(f.simulation, []time.Duration{time.Minute, 365 * 24 * time.Hour}))
	}
	return applyFault(drawSubset(f.simulation, f.expendable, 1), stepClock, stepClock)
}

func (f faultInjector) drawExpendable() []*node {
	return drawSubset(f.simulation, f.expendable, 1+f.random.IntN(len(f.expendable)))
}

func (n *node) eraseDisk() { n.replaceDisk(vfs.NewCrashableMem()) }

func (f faultInjector) eraseDisk() func() {
	return applyFault(f.drawExpendable(), (*node).eraseDisk, (*node).start)
}

// restoreOldDisk takes a backup when it begins, and restarts the node from it when it ends.
func (f faultInjector) restoreOldDisk() func() {
	backups := map[*node]*vfs.MemFS{}
	return applyFault(f.drawExpendable(), func(n *node) { backups[n] = n.disk.cloneDurableState() }, func(n *node) {
		n.replaceDisk(backups[n])
		n.start()
	})
}

func (f faultInjector) corruptDisk() func() {
	return applyFault(f.drawExpendable(), func(n *node) {
		for range 1 + f.random.IntN(8) {
			n.corruptFile()
		}
	}, func(n *node) {
		if f.drawChance(0.5) {
			f.drawCrash()(n)
			n.start()
		}
	})
}
