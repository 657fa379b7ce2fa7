package sim

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	fuzzInterval = 3 * time.Millisecond
	fuzzDuration = 3 * time.Second
	// The limits cover all replicas and their simulated disks.
	maxAllocatedBytes = 2 << 30
	maxRetainedBytes  = 128 << 20
)

// FuzzReplica has one validator send mutations of the cluster's real messages, with valid signatures and digests.
// No replica may panic or use unbounded memory, also after a restart, and all other checks of a simulation apply.
func FuzzReplica(f *testing.F) {
	require.SkipIfShort(f)
	for seed := range uint64(6) {
		f.Add(seed, []byte(strings.Repeat("\xff\x01/a", int(seed))))
	}
	f.Fuzz(func(t *testing.T, seed uint64, material []byte) {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		s := newTracedSimulation(seed)
		if err := s.run(func(s *simulation) { sendFuzzedMessages(s, material) }); err != nil {
			t.Fatal(err)
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(s)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes || after.HeapAlloc > before.HeapAlloc+maxRetainedBytes {
			t.Errorf("the run allocated %d bytes, and the heap grew from %d to %d bytes", allocated, before.HeapAlloc, after.HeapAlloc)
		}
	})
}

func sendFuzzedMessages(s *simulation, material []byte) {
	s.startCluster(committee{validatorCount: 12, byzantineCount: 1})
	term := s.getTerm()
	faulty := s.getLeader(term + s.random.Uint64N(2))
	*faulty.mutator = *adversary.NewMutator(s.seed, material)
	faulty.setBehaviors(adversary.MutatedMessages)
	// A validator that returns with an empty disk makes the cluster use the messages of state transfer.
	restored := s.getLeader(term + 2)
	s.runFor(fuzzDuration)
	restored.eraseDisk()
	restored.start()
	for _, n := range s.nodes {
		n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if sender != faulty.validator {
				faulty.mutator.RecordMessage(message)
			}
			return message
		})
	}
	s.startLoad(8, fuzzDuration)
	for range fuzzDuration / fuzzInterval {
		s.runFor(fuzzInterval)
		faulty.process.Broadcast(runloop.LaneOrdering, faulty.process.adversary.MutateRecorded())
	}
	s.getLeader(term + 3).kill()
}
