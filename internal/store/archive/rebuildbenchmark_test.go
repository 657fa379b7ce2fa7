package archive

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// validatorMeter measures the real time of one validator's jobs and of its callbacks on the loop, and its traffic.
type validatorMeter struct {
	virtualNetwork
	meters                   []*validatorMeter
	jobTime, loopTime        time.Duration
	sentBytes, receivedBytes int
}

func measureCall(sum *time.Duration, call func()) func() {
	return func() {
		startedAt := time.Now()
		call()
		*sum += time.Since(startedAt)
	}
}

func (m *validatorMeter) RunAfter(delay time.Duration, callback func()) {
	m.virtualCluster.RunAfter(delay, measureCall(&m.loopTime, callback))
}

func (m *validatorMeter) RunJob(pool runloop.Pool, work, done func()) {
	m.virtualCluster.RunJob(pool, measureCall(&m.jobTime, work), measureCall(&m.loopTime, done))
}

func (m *validatorMeter) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	size, receiver := proto.Size(message), m.meters[peer]
	m.sentBytes, receiver.receivedBytes = m.sentBytes+size, receiver.receivedBytes+size
	receiver.RunAfter(0, func() { m.services[peer].HandleMessage(m.self, message.GetArchive()) })
}

// BenchmarkRebuild rebuilds the objects of one of 64 validators. All run on one goroutine, so the time of each is its
// CPU time, without the transport. A rate is in megabytes of objects for each second of that validator's time.
func BenchmarkRebuild(b *testing.B) {
	c := newCluster(b, clusterOptions{
		workloadShape: workloadShape{validatorCount: 64, attemptsPerBlock: 40, evidenceBytes: 15_500},
		runningCount:  64, segmentBytes: 4 << 20, snapshotInterval: 512, directory: b.TempDir(),
	})
	c.appendBlocks(180, 160)
	v, meters := newVirtualCluster(c), make([]*validatorMeter, len(c.nodes))
	v.advanceFor(12 * time.Second)
	for index, service := range v.services {
		meters[index] = &validatorMeter{virtualNetwork: virtualNetwork{v, index}, meters: meters}
		service.env.Scheduler, service.env.Network = meters[index], meters[index]
	}
	var objectBytes float64
	for b.Loop() {
		for _, segment := range c.ledger.GetCatalog() {
			isDone, receiver := false, v.services[0]
			measureCall(&meters[0].loopTime, func() {
				receiver.repairer.Reconciler.Restorer.RestoreObject(segment, func(err error) {
					if isDone = true; err != nil {
						b.Error(err)
					}
				})
			})()
			for !isDone {
				v.runFor(time.Millisecond)
			}
			objectBytes += float64(segment.GetHeader().GetOffset())
		}
		for index := range v.services { // The reports must not expire.
			v.services[0].repairer.Availability.AddReport(index, &pb.Holdings{
				MissingSegments: []*pb.IndexRange{{First: 1 << 40}}, ObjectStoreId: string(rune('0' + index)),
			})
		}
	}
	var peerTime, peerLoopTime time.Duration
	for _, m := range meters[1:] {
		peerTime, peerLoopTime = peerTime+m.jobTime+m.loopTime, peerLoopTime+m.loopTime
	}
	megabytes, peerCount := objectBytes/1e6, float64(len(meters)-1)
	b.ReportMetric(megabytes/(meters[0].jobTime+meters[0].loopTime).Seconds(), "receiver-MB/s")
	b.ReportMetric(megabytes/peerTime.Seconds()*peerCount, "mean-peer-MB/s")
	b.ReportMetric(float64(meters[0].loopTime.Microseconds())/megabytes, "receiver-loop-µs/MB")
	b.ReportMetric(float64(peerLoopTime.Microseconds())/megabytes/peerCount, "mean-peer-loop-µs/MB")
	b.ReportMetric(float64(meters[0].receivedBytes)/objectBytes, "received-bytes/byte")
}
