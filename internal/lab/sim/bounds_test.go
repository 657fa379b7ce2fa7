package sim

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// unmeasuredTypes are bounded by their own packages' tests, or hold what a real node keeps on disk.
var unmeasuredTypes = []string{"declogv1.Segment", "storage.Store", "storage.ObjectDirectory", "archive.unitCaches", "archive.builder", "genesis.Log", "evidence.itemCache", "evidence.cachingVerifier", "erasure.Coder", "signing.Committee"}

// measureState returns the approximate number of bytes that are reachable from value without following
// functions, or interfaces other than those of messages and lists.
func measureState(value reflect.Value, visited map[uintptr]bool) int {
	size := 0
	switch value.Kind() {
	case reflect.Pointer:
		target := value.Type().Elem()
		isInternal := strings.HasPrefix(target.PkgPath(), "google.golang.org/") || strings.HasSuffix(target.PkgPath(), "/sim") ||
			strings.HasSuffix(target.PkgPath(), "/adversary") || target.PkgPath() == "log/slog"
		if value.IsNil() || visited[value.Pointer()] || isInternal || slices.Contains(unmeasuredTypes, target.String()) {
			return 0
		}
		visited[value.Pointer()] = true
		return int(target.Size()) + measureState(value.Elem(), visited)
	case reflect.Interface:
		return measureState(value.Elem(), visited)
	case reflect.String:
		return value.Len()
	case reflect.Struct:
		if value.Type() == reflect.TypeFor[ledger.Snapshot]() {
			size -= measureEncodedCatalog(value.FieldByName("Parts"))
		}
		for index := range value.NumField() {
			size += measureState(value.Field(index), visited)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			size += int(key.Type().Size()+element.Type().Size()) + measureState(key, visited) + measureState(element, visited)
		}
	case reflect.Slice:
		size = value.Len() * int(value.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			size += measureState(value.Index(index), visited)
		}
	}
	return size
}

// measureEncodedCatalog returns the size of the segment records in a snapshot's parts. unmeasuredTypes has their decoded form.
func measureEncodedCatalog(parts reflect.Value) int {
	var index pb.SnapshotIndex
	requireNoError(proto.Unmarshal(parts.Index(0).Bytes(), &index))
	var encoded []byte
	for number := range int(index.GetStatePartCount()) {
		encoded = append(encoded, parts.Index(1+number).Bytes()...)
	}
	var state pb.SnapshotState
	requireNoError(proto.Unmarshal(encoded, &state))
	return proto.Size(&pb.ArchiveState{Catalog: state.GetArchive().GetCatalog()})
}

func (n *node) measureState() int {
	return measureState(reflect.ValueOf(n.process.replica), map[uintptr]bool{})
}

// TestStateDoesNotGrowWithHistory compares the memory of idle replicas after rounds of load, faults and floods.
func TestStateDoesNotGrowWithHistory(t *testing.T) {
	const smallCount, largeCount = 50, 1000
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, window: 30 * time.Second})
		flooder, observed := s.nodes[6], s.nodes[0]
		var sizes []int
		for _, requestCount := range []int{smallCount, smallCount, largeCount, smallCount} {
			flooder.setBehaviors(floods...)
			s.runFor(300 * time.Millisecond)
			flooder.setBehaviors()
			s.startLoad(requestCount, 3*time.Second)
			unblock := s.partition([]*node{s.getLeader(s.getTerm())})
			s.runFor(2 * time.Second)
			unblock()
			s.runFor(2 * time.Second)
			s.runUntilAnswered()
			// The duplicate window and the cooldowns must also pass on the steady clock, which skips the outage.
			s.runLongOutage(3*time.Hour, 3)
			s.runFor(45 * time.Second)
			s.checkCommitResumes()
			size := math.MaxInt
			for range 20 { // The minimum leaves out the blocks and ballots that are in flight.
				s.runFor(110 * time.Millisecond)
				size = min(size, observed.measureState())
			}
			sizes = append(sizes, size)
		}
		s.tracef("state sizes: %v", sizes)
		if growth := sizes[3] - slices.Max(sizes[:2]); growth >= largeCount { // One byte per request is a leak.
			s.failf("the state of %v after each round has %v bytes", observed, sizes)
		}
	})
}
