package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These CPU times are rounded from profiles of 64 validators; see journal/decisions/simulated-resources.md.
const (
	callbackCost     = 2 * time.Microsecond
	messageCost      = 5 * time.Microsecond
	signingCost      = 20 * time.Microsecond
	verificationCost = 25 * time.Microsecond
	// The decoding of ordering messages runs on the loop, and the hashing of bulk messages on the workers.
	decodingCostPerByte = 10 * time.Nanosecond
	hashingCostPerByte  = 2 * time.Nanosecond
	// An entry costs entryLoopCost for its execution, and entryWorkerCost for storage and the archive.
	entryLoopCost   = 70 * time.Microsecond
	entryWorkerCost = 35 * time.Microsecond
	jobCost         = 30 * time.Microsecond
	// judgmentCost covers the decompression and the checks of a bundle, and submissionCost its upload and packing.
	judgmentCost   = 150 * time.Microsecond
	submissionCost = 1400 * time.Microsecond
)

const (
	// workerCount cores run jobs, and one more runs the loop.
	workerCount        = 3
	linkBytesPerSecond = 400e6
	// maxLinkBacklog stands for the transport's bounded send queues. A message that would wait longer is dropped.
	maxLinkBacklog = 4 * time.Second
)

// resourceModel multiplies the CPU times and the transmission times of a 4-core VM, so a load of R requests/s with
// factors of 100 has the utilization of 100 R requests/s. A factor of 0 makes the resource unlimited.
type resourceModel struct {
	cpuFactor, networkFactor float64
	// evidenceBytesPerSecond, if not 0, limits the evidence messages that the node receives.
	evidenceBytesPerSecond int
	// bundleTime, if not 0, is the time that the node needs for each bundle. Later evidence messages wait for it.
	bundleTime time.Duration
}

// sharedResource serves the requests of each lane in order. The ordering lane preempts the bulk lane.
type sharedResource struct {
	busyUntil [runloop.LaneBulk + 1]time.Duration
}

// reserveTime returns the delay from now until the request is complete.
func (r *sharedResource) reserveTime(now time.Duration, lane runloop.Lane, cost time.Duration) time.Duration {
	for delayed := lane; delayed <= runloop.LaneBulk; delayed++ {
		r.busyUntil[delayed] = max(r.busyUntil[delayed], now) + cost
	}
	return r.busyUntil[lane] - now
}

// resourceUsage holds the queues of one process.
type resourceUsage struct {
	workers, uplink, downlink, evidenceLink sharedResource
	// loopQueues holds, by lane, the callbacks that wait for the loop.
	loopQueues    [runloop.LaneBulk + 1][]func()
	loopBusyUntil time.Duration
	isLoopBusy    bool
	// chargedLogSize is nil until the first callback.
	chargedLogSize *uint64
	// cpuTime and sentBytes are totals for assertions. cpuTime does not include cpuFactor.
	cpuTime   time.Duration
	sentBytes int
}

// limitResources applies model to all nodes. A script can then change the resources of single nodes.
func (s *simulation) limitResources(model resourceModel) {
	for _, n := range s.nodes {
		n.resources = model
	}
}

func (p *process) scaleCPUTime(cost time.Duration) time.Duration {
	p.usage.cpuTime += cost
	return time.Duration(float64(cost) * p.resources.cpuFactor)
}

// chargeLoop delays the loop's next callback.
func (p *process) chargeLoop(cost time.Duration) {
	p.usage.loopBusyUntil = max(p.usage.loopBusyUntil, p.now) + p.scaleCPUTime(cost)
}

// chargeWorkers returns the delay until the work is complete.
func (p *process) chargeWorkers(lane runloop.Lane, cost time.Duration) time.Duration {
	return p.usage.workers.reserveTime(p.now, lane, p.scaleCPUTime(cost)/workerCount)
}

// chargeTransmission returns the delay that the sender's and the receiver's links add to a message.
func (p *process) chargeTransmission(receiver *process, lane runloop.Lane, message *pb.PeerMessage) (delay time.Duration, isDropped bool) {
	if link := &receiver.usage.evidenceLink; receiver.resources.evidenceBytesPerSecond > 0 && message.GetEvidence() != nil {
		if link.busyUntil[lane] > p.now+maxLinkBacklog {
			return 0, true
		}
		return link.reserveTime(p.now, lane, time.Duration(proto.Size(message))*time.Second/time.Duration(receiver.resources.evidenceBytesPerSecond)), false
	}
	if link := &receiver.usage.evidenceLink; receiver.resources.bundleTime > 0 && message.GetEvidence() != nil {
		cost := time.Duration(countBundles(message.GetEvidence())) * receiver.resources.bundleTime
		if link.busyUntil[lane] > p.now+maxLinkBacklog {
			return 0, true
		}
		return link.reserveTime(p.now, lane, cost), false
	}
	if p.resources == (resourceModel{}) {
		return 0, false
	}
	if max(p.usage.uplink.busyUntil[lane], receiver.usage.downlink.busyUntil[lane]) > p.now+maxLinkBacklog {
		return 0, true
	}
	size := proto.Size(message)
	p.usage.sentBytes += size
	p.chargeWorkers(lane, messageCost)
	cost := time.Duration(float64(size) * p.resources.networkFactor / linkBytesPerSecond * float64(time.Second))
	return max(p.usage.uplink.reserveTime(p.now, lane, cost), receiver.usage.downlink.reserveTime(p.now, lane, cost)), false
}

func countBundles(message *pb.EvidenceMessage) int {
	count := min(len(message.GetPullResponse().GetPacked()), 1)
	for _, push := range message.GetPushBatch().GetPushes() {
		count += min(len(push.GetPacked()), 1)
	}
	return count
}

// chargeReception charges for a message whether or not the replica then discards it.
func (p *process) chargeReception(lane runloop.Lane, message *pb.PeerMessage) {
	if p.resources.cpuFactor == 0 {
		return
	}
	p.chargeLoop(messageCost)
	size := time.Duration(proto.Size(message))
	if lane == runloop.LaneBulk {
		p.chargeWorkers(lane, size*hashingCostPerByte)
		return
	}
	p.chargeLoop(size * decodingCostPerByte)
	signatureCount := 1
	if message.GetConsensus().GetProposal() != nil { // It has a certificate and about as many ballots.
		signatureCount = 2 * p.epoch.Committee.GetQuorumSize()
	}
	p.chargeWorkers(lane, time.Duration(signatureCount)*verificationCost)
}

// chargeExecution charges for the entries that the replica has finalized since the last call.
func (p *process) chargeExecution() {
	if p.isStopped || p.replica == nil {
		return
	}
	logSize := p.store.GetLogSize()
	if charged := p.usage.chargedLogSize; charged != nil {
		p.chargeLoop(time.Duration(logSize-*charged) * entryLoopCost)
		p.chargeWorkers(runloop.LaneBulk, time.Duration(logSize-*charged)*entryWorkerCost)
	}
	p.usage.chargedLogSize = &logSize
}

// postCallback runs callback once the loop is idle.
func (p *process) postCallback(lane runloop.Lane, callback func()) {
	if p.resources.cpuFactor == 0 && !p.usage.isLoopBusy {
		p.usage.chargedLogSize = nil
		p.runCallback(callback)
		return
	}
	p.usage.loopQueues[lane] = append(p.usage.loopQueues[lane], callback)
	if !p.usage.isLoopBusy {
		p.runNextCallback()
	}
}

// runNextCallback prefers the ordering lane, as runloop.Loop does.
func (p *process) runNextCallback() {
	usage := &p.usage
	for lane, queue := range usage.loopQueues {
		if len(queue) > 0 && !p.isStopped {
			usage.isLoopBusy, usage.loopQueues[lane] = true, queue[1:]
			p.runCallback(queue[0])
			p.chargeLoop(callbackCost)
			p.chargeExecution()
			p.runAfter(usage.loopBusyUntil-p.now, p.runNextCallback)
			return
		}
	}
	usage.isLoopBusy = false
}

// TestLimitedResourcesDelayDecisions compares the time for a burst with a lower bound that follows from the costs.
func TestLimitedResourcesDelayDecisions(t *testing.T) {
	const requestCount, cpuFactor, networkFactor = 100, 100, 2000
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		measureBurst := func(model resourceModel) time.Duration {
			s.limitResources(model)
			startedAt, first := s.now, len(s.requests)
			for range requestCount {
				s.submit(requestOptions{})
			}
			s.runUntilAnswered()
			var decidedAt time.Duration
			for _, r := range s.requests[first:] {
				decidedAt = max(decidedAt, r.decidedAt)
			}
			return decidedAt - startedAt
		}
		const minDuration = requestCount * submissionCost * cpuFactor / (4 * workerCount)
		unlimited, cpuBound := measureBurst(resourceModel{}), measureBurst(resourceModel{cpuFactor: cpuFactor})
		networkBound := measureBurst(resourceModel{networkFactor: networkFactor})
		if unlimited >= minDuration || cpuBound < minDuration || networkBound < 3*unlimited {
			s.failf("the burst took %v without limits, %v with limited CPU (minimum %v) and %v with limited bandwidth", unlimited, cpuBound, minDuration, networkBound)
		}
	})
}
