package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// unmeasuredTypes are bounded by their own packages' tests, or hold what a real node keeps on disk.
var unmeasuredTypes = []string{"declogv1.Segment", "storage.Store", "storage.ObjectDirectory", "archive.unitCaches", "archive.builder", "genesis.Log", "evidence.itemCache", "evidence.cachingVerifier", "erasure.Coder", "signing.Committee", "compact.Range"}

// stateField identifies a field of a struct type.
type stateField struct {
	owner reflect.Type
	index int
}

func (f stateField) String() string {
	switch {
	case f == writeHistoryKey:
		return "write history"
	case f.owner == nil:
		return "replica"
	default:
		return f.owner.String() + "." + f.owner.Field(f.index).Name
	}
}

// writeHistoryKey is the key under which stateSizes has the records of the ledger's write history, which sumBytes excludes.
// A refusal stays there for the greatest age of evidence, which is at least 72 hours of the steady clock.
var writeHistoryKey = stateField{index: -1}

// stateSizes holds approximate numbers of bytes, each under the innermost field that refers to them.
type stateSizes map[stateField]int

func (sizes stateSizes) sumBytes() (byteCount int) {
	for _, size := range sizes {
		byteCount += size
	}
	return byteCount - sizes[writeHistoryKey]
}

// describeGrowth lists the fields that have grown most since earlier.
func (sizes stateSizes) describeGrowth(earlier stateSizes) (lines []string) {
	getGrowth := func(field stateField) int { return sizes[field] - earlier[field] }
	fields := slices.SortedFunc(maps.Keys(sizes), func(a, b stateField) int { return getGrowth(b) - getGrowth(a) })
	for _, field := range fields[:min(len(fields), 8)] {
		lines = append(lines, fmt.Sprintf("%v: %+d", field, getGrowth(field)))
	}
	return lines
}

// addValue adds what is reachable from value without following functions, or interfaces other than those of messages and lists.
func (sizes stateSizes) addValue(field stateField, value reflect.Value, visited map[uintptr]bool) {
	switch value.Kind() {
	case reflect.Pointer:
		target := value.Type().Elem()
		isInternal := strings.HasPrefix(target.PkgPath(), "google.golang.org/") || strings.HasSuffix(target.PkgPath(), "/sim") ||
			strings.HasSuffix(target.PkgPath(), "/adversary") || target.PkgPath() == "log/slog"
		if value.IsNil() || visited[value.Pointer()] || isInternal || slices.Contains(unmeasuredTypes, target.String()) {
			return
		}
		visited[value.Pointer()] = true
		sizes[field] += int(target.Size())
		sizes.addValue(field, value.Elem(), visited)
	case reflect.Interface:
		sizes.addValue(field, value.Elem(), visited)
	case reflect.String:
		sizes[field] += value.Len()
	case reflect.Struct:
		if value.Type().String() == "trace.Timelines" { // Its own test fills its rings, which these rounds cannot.
			return
		}
		if value.Type().Name() == "keyTable" && field.String() == "ledger.conflictState.history" {
			for _, name := range []string{"pages", "journal"} {
				for _, bucket := range value.FieldByName(name).Seq2() {
					sizes[writeHistoryKey] += bucket.Elem().FieldByName("data").Len()
				}
			}
			return
		}
		if value.Type() == reflect.TypeFor[ledger.Snapshot]() {
			parts, _ := value.Type().FieldByName("Parts")
			sizes[stateField{value.Type(), parts.Index[0]}] -= measureExcludedParts(value.FieldByIndex(parts.Index))
		}
		for index := range value.NumField() {
			sizes.addValue(stateField{value.Type(), index}, value.Field(index), visited)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			sizes[field] += int(key.Type().Size() + element.Type().Size())
			sizes.addValue(field, key, visited)
			sizes.addValue(field, element, visited)
		}
	case reflect.Slice:
		sizes[field] += value.Len() * int(value.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			sizes.addValue(field, value.Index(index), visited)
		}
	}
}

// measureExcludedParts returns the size of the segment records and the write history in a snapshot's parts, and of the frontier,
// which has one hash for each set bit of the log size. addValue also excludes their decoded forms.
// The result includes the drift scores and the expiry ranges, which thus count once, in the ledger, and not again in each snapshot.
func measureExcludedParts(parts reflect.Value) int {
	var index pb.SnapshotIndex
	requireNoError(proto.Unmarshal(parts.Index(0).Bytes(), &index))
	var encoded []byte
	for number := range int(index.GetStatePartCount()) {
		encoded = append(encoded, parts.Index(1+number).Bytes()...)
	}
	var state pb.SnapshotState
	requireNoError(proto.Unmarshal(encoded, &state))
	byteCount := proto.Size(&pb.ArchiveState{Catalog: state.GetArchive().GetCatalog()}) + proto.Size(&pb.SnapshotState{
		Frontier: state.GetFrontier(), DriftMonitors: state.GetDriftMonitors(), TimeHistory: &pb.SnapshotTimeHistory{ExpiryRanges: state.GetTimeHistory().GetExpiryRanges()},
	})
	for number := range state.GetWriteBuckets() { // They are the last parts.
		byteCount += parts.Index(parts.Len() - 1 - number).Len()
	}
	return byteCount
}

func (n *node) measureFields() stateSizes {
	sizes := stateSizes{}
	sizes.addValue(stateField{}, reflect.ValueOf(n.process.replica), map[uintptr]bool{})
	return sizes
}

// measureRetainedState returns the sum, over nodes, of each field's least size while script runs.
// That leaves out what is in flight, although never all of it is absent at once. A leak is in every sample.
func (s *simulation) measureRetainedState(nodes []*node, script func()) stateSizes {
	const sampleInterval = 730 * time.Millisecond
	var retained []stateSizes
	for _, n := range nodes {
		retained = append(retained, n.measureFields())
	}
	isRunning := true
	var takeSample func()
	takeSample = func() {
		if !isRunning {
			return
		}
		for index, n := range nodes {
			sample := n.measureFields()
			for field, size := range retained[index] {
				retained[index][field] = min(size, sample[field])
			}
		}
		s.runAfter(sampleInterval, takeSample)
	}
	s.runAfter(sampleInterval, takeSample)
	script()
	isRunning = false
	total := stateSizes{}
	for _, sizes := range retained {
		for field, size := range sizes {
			total[field] += size
		}
	}
	return total
}

// TestStateDoesNotGrowWithHistory compares the memory of idle replicas after rounds of load, faults and floods.
func TestStateDoesNotGrowWithHistory(t *testing.T) {
	const smallCount, largeCount, writeRecordBytes = 50, 1000, 18
	const recordsPerObjection = 4 // For the change and the resource, each under the item's source and under any source.
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, window: 30 * time.Second})
		// One node does not suffice: a rollback replaces its ledger, and with it any leak in the ledger.
		flooder, observed := s.nodes[6], s.nodes[:6]
		replaceLeader := func() {
			defer s.partition([]*node{s.getLeader(s.getTerm())})()
			s.runFor(2 * time.Second)
		}
		var sizes []int
		var rounds []stateSizes
		for _, requestCount := range []int{smallCount, smallCount, largeCount, smallCount} {
			flooder.setBehaviors(floods...)
			s.runFor(300 * time.Millisecond)
			flooder.setBehaviors()
			s.startLoad(requestCount, 3*time.Second)
			replaceLeader()
			s.runFor(2 * time.Second)
			s.runUntilAnswered()
			// The duplicate window and the cooldowns must also pass on the steady clock, which skips the outage.
			s.runLongOutage(3*time.Hour, 3)
			s.runFor(45 * time.Second)
			s.checkCommitResumes()
			retained := s.measureRetainedState(observed, func() {
				// No node must lead throughout, and the last commit must leave the five snapshots that each serves.
				replaceLeader()
				s.runFor(2 * time.Minute)
			})
			sizes, rounds = append(sizes, retained.sumBytes()/len(observed)), append(rounds, retained)
		}
		t.Logf("state sizes: %v; total growth by field: %q", sizes, rounds[3].describeGrowth(rounds[1]))
		refusals := slices.DeleteFunc(slices.Clone(s.checker.entries), func(d *verify.Decision) bool { return d.Outcome != pb.Outcome_OUTCOME_REFUSED })
		if recordCount := rounds[3][writeHistoryKey] / len(observed) / writeRecordBytes; recordCount == 0 || recordCount > recordsPerObjection*len(refusals) {
			s.failf("the write history has %d records, expected some, and at most %d for each of %d refusals", recordCount, recordsPerObjection, len(refusals))
		}
		historyBytes := observed[0].measureFields()[writeHistoryKey]
		for range smallCount {
			s.checkCommitResumes()
		}
		s.runFor(45 * time.Second) // The authorizations expire.
		if growth := observed[0].measureFields()[writeHistoryKey] - historyBytes; growth != 0 {
			s.failf("%d unclaimed commits added %d bytes to the write history, expected 0", smallCount, growth)
		}
		// A leak of one byte per request is in both later rounds. The sum of the last round alone also has two outages' records in many fields.
		if growth := slices.Min(sizes[2:]) - slices.Max(sizes[:2]); growth >= largeCount {
			s.failf("the state of nodes 0 to %d after each round has a mean of %v bytes", len(observed)-1, sizes)
		}
		for field, size := range rounds[3] {
			isExempt := field == writeHistoryKey || field.String() == "drift.DeviationTest.Scores" // A score of 0 is omitted, so their size varies at random.
			if growth := (size - max(rounds[0][field], rounds[1][field])) / len(observed); growth >= largeCount/2 && !isExempt {
				s.failf("%v grew by %d bytes per node in the last two rounds, expected less than %d", field, growth, largeCount/2)
			}
		}
	})
}
