// Command recorder runs a declog cluster under client load and faults, and writes each request with its answer to history.jsonl.
package main

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var (
	outputDirectory = flag.String("dir", "", "output directory")
	validatorCount  = flag.Int("validators", 4, "number of validators")
	seed            = flag.Uint64("seed", 1, "seed of the fault schedule and the load")
	loadDuration    = flag.Duration("duration", time.Minute, "duration of the load")
	submitRate      = flag.Int("rate", 30, "new proposals per second")
	burstSize       = flag.Int("burst", 0, "further concurrent proposals, 3 s after the previous such burst has ended")
	faultNames      = flag.String("faults", "kill,terminate,pause,kill-leader,pause-leader,kill-all,kill-many,partition,one-way,empty-disk,empty-disk-and-store,old-disk,old-disk,partition,lost-safety-file,corrupt-safety-file,slow-judge,crash-loop", "fault kinds; empty for none")
	actionNames     = flag.String("actions", "suspend,revoke,scope,label,resolve,redact,epoch,hold,repeat,restrict,release,withdraw,observe,revoke-team", "governance action kinds; empty for none")
	hasLiars        = flag.Bool("liars", true, "make f validators Byzantine")
	changesMembers  = flag.Bool("members", false, "replace, add and remove validators, and rotate their keys")
	hasLongFaults   = flag.Bool("long-faults", false, "also pause, kill or cut off up to t validators for longer than the hot window")
	judgeTimeoutMs  = flag.Int("judge-timeout-ms", 4000, "judge_timeout_ms; decision_deadline_ms is a quarter more")
	erasesInTurn    = flag.Bool("rolling-erase", false, "instead of random faults, erase disks in turn while t validators are down")
	hasIdlePeriods  = flag.Bool("idle", false, "pause the clients for 35 of every 50 s")
	maxItemBytes    = flag.Int("max-item-bytes", 60000, "upper bound of the largest evidence item")
	segmentBytes    = flag.Int("segment-bytes", 128<<10, "archive.segment_bytes")
	hotWindowBytes  = flag.Int("hot-window-bytes", 8<<20, "archive.hot_window_bytes")
	retentionMs     = flag.Int64("retention-ms", 1096*86400000, "archive.retention_ms")
	oldBinary       = flag.String("upgrade-from", "", "binary that runs the first third of the load")
	mode            = flag.String("mode", "local", "local: run validators, clients and faults; prepare: only write the configuration; clients: only run clients against a prepared cluster")
	hostNames       = flag.String("hosts", "", "comma-separated hosts of the validators; the default is loopback")
	basePort        = flag.Int("base-port", 7400, "first port; concurrent runs need disjoint ranges")
	zoneCount       = flag.Int("zones", 0, "number of zones")
	readScale       = flag.Float64("scale", 1, "factor for the rates of all calls except new proposals")
	statusInterval  = flag.Duration("status-interval", 500*time.Millisecond, "interval between status requests to one validator")
	rawActionShare  = flag.Float64("raw-actions", 0.25, "share of the governance actions that use the plain API of one validator")
	snapshotBlocks  = flag.Int("snapshot-blocks", 128, "snapshot_interval_blocks")
)

type record = map[string]any

var (
	historyMutex  sync.Mutex
	historyWriter *bufio.Writer
	// isSettled is set once all faults have ended and the validators are idle.
	isSettled atomic.Bool
	// isIdle pauses the clients.
	isIdle atomic.Bool
	// isOldRelease is set until the upgrade.
	isOldRelease atomic.Bool
)

func getTimeMs() float64 { return float64(time.Now().UnixMicro()) / 1000 }

func writeRecord(fields record) {
	line := requireValue(json.Marshal(fields))
	historyMutex.Lock()
	defer historyMutex.Unlock()
	historyWriter.Write(append(line, '\n'))
}

// recordCall runs call with a timeout, and writes fields with the call's interval and error class.
func recordCall(operation string, timeout time.Duration, fields record, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	fields["op"], fields["start"] = operation, getTimeMs()
	if isSettled.Load() {
		fields["final"] = true
	}
	err := call(ctx)
	fields["end"] = getTimeMs()
	if err != nil {
		fields["error"], fields["text"] = classifyError(err), fmt.Sprintf("%.400s", err.Error())
	}
	writeRecord(fields)
	return err
}

func classifyError(err error) string {
	for _, class := range []struct {
		name  string
		value error
	}{
		{"forked", client.ErrForked}, {"restricted", verify.ErrRestricted}, {"conflict", verify.ErrConflict}, {"old_validator", client.ErrOldValidator},
		{"invalid_argument", client.ErrInvalid}, {"permission_denied", client.ErrPermission}, {"already_exists", client.ErrKeyConflict},
		{"not_found", client.ErrNotFound}, {"verification", client.ErrVerification}, {"incomplete_search", client.ErrIncompleteSearch},
		{"pending", client.ErrPending}, {"redacted", client.ErrRedacted}, {"aborted", client.ErrThrottled}, {"claimed", verify.ErrClaimed},
		{"withdrawn", verify.ErrWithdrawn}, {"not_claimed", verify.ErrNotClaimed}, {"deadline_exceeded", context.DeadlineExceeded},
	} {
		if errors.Is(err, class.value) {
			return class.name
		}
	}
	if connect.IsWireError(err) {
		return connect.CodeOf(err).String()
	} else if _, isRPCError := errors.AsType[*connect.Error](err); isRPCError {
		return "transport"
	}
	return "other"
}

func hashLeaf(encoded []byte) string {
	digest := sha256.Sum256(append([]byte{0}, encoded...))
	return hex.EncodeToString(digest[:8])
}

func describeCheckpoint(certificate *pb.QuorumCertificate) record {
	checkpoint := certificate.GetHeader().GetCheckpoint()
	return record{"size": checkpoint.GetLogSize(), "root": hex.EncodeToString(checkpoint.GetLogRoot())}
}

func describeCertificate(certificate *pb.Certificate) record {
	if certificate == nil {
		return nil
	}
	fields := describeCheckpoint(certificate.GetCheckpoint())
	fields["index"], fields["leaf"] = certificate.GetEntry().GetIndex(), hashLeaf(signing.Marshal(certificate.GetEntry()))
	return fields
}

func describeDecision(decision *verify.Decision) record {
	if decision == nil {
		return nil
	} else if decision.Certificate != nil {
		return describeCertificate(decision.Certificate)
	}
	return record{"index": decision.Index, "leaf": hashLeaf(signing.Marshal(decision.Entry))}
}

func encodeMessage(message proto.Message) json.RawMessage {
	return requireValue(protojson.MarshalOptions{UseProtoNames: true}.Marshal(message))
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func sleepBetween(random *rand.Rand, minMs, maxMs int) {
	time.Sleep(time.Duration(minMs+random.IntN(maxMs-minMs+1)) * time.Millisecond)
}

// sharedList is an append-only list for concurrent use.
type sharedList[T any] struct {
	mutex    sync.Mutex
	elements []T
}

func (l *sharedList[T]) appendElement(element T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elements = append(l.elements, element)
}

// pickRecent returns one of the last maxAge elements, or the zero value if the list is empty.
func (l *sharedList[T]) pickRecent(random *rand.Rand, maxAge int) (element T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.elements); count > 0 {
		element = l.elements[count-1-random.IntN(min(count, maxAge))]
	}
	return element
}

// pickSkewed prefers recent elements.
func (l *sharedList[T]) pickSkewed(random *rand.Rand) T {
	return l.pickRecent(random, pickElement(random, []int{1, 8, 200, 1 << 30, 1 << 30}))
}

func main() {
	flag.Parse()
	requireSuccess(os.MkdirAll(*outputDirectory, 0o755))
	historyWriter = bufio.NewWriterSize(requireValue(os.Create(filepath.Join(*outputDirectory, "history.jsonl"))), 1<<16)
	isOldRelease.Store(*oldBinary != "")
	if *mode != "clients" {
		prepareConfiguration()
	}
	if *mode == "prepare" {
		return
	}
	cluster := createCluster()
	load := newLoad(cluster)
	defer historyWriter.Flush()
	if !cluster.waitUntilComplete(60 * time.Second) {
		cluster.stopValidators()
		fmt.Println("setup failed: the cluster was not ready within 60 s")
		os.Exit(2)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *loadDuration)
	defer cancel()
	loadCtx, stopLoad := context.WithCancel(context.Background())
	var group sync.WaitGroup
	load.restoreConfiguration(rand.New(rand.NewPCG(*seed, 22)))
	gatewayCtx, stopGateways := context.WithCancel(context.Background())
	group.Go(func() { load.runGateways(gatewayCtx) })
	group.Go(func() { load.runWorkers(loadCtx); stopGateways() })
	group.Go(func() { cluster.pollStatuses(loadCtx) })
	group.Go(func() {
		for second := 0; *hasIdlePeriods && ctx.Err() == nil; second++ {
			isIdle.Store(second%50 >= 15)
			time.Sleep(time.Second)
		}
		isIdle.Store(false)
	})
	group.Go(func() { // A long sleep shows that the recorder itself is short of CPU time.
		for loadCtx.Err() == nil {
			startMs := getTimeMs()
			time.Sleep(100 * time.Millisecond)
			runtime.Gosched()
			writeRecord(record{"op": "sleep", "start": startMs, "end": getTimeMs()})
		}
	})
	var memberGroup sync.WaitGroup
	if *changesMembers {
		memberGroup.Go(func() { load.changeMembers(ctx) })
	}
	if *oldBinary != "" {
		cluster.upgradeValidators(ctx)
	}
	if *mode == "clients" {
		fmt.Println("load started at", time.Now().Unix())
		<-ctx.Done()
	} else if *erasesInTurn {
		cluster.eraseDisksInTurn(ctx)
	} else {
		cluster.injectFaults(ctx)
	}
	memberGroup.Wait()
	writeRecord(record{"op": "healed", "start": getTimeMs(), "end": getTimeMs()})
	time.Sleep(11 * time.Second)
	stopLoad()
	group.Wait()
	load.readFinalState()
	load.recordGatewayProposals()
	cluster.stopValidators()
	if *mode == "local" {
		cluster.recoverArchive()
	}
	historyMutex.Lock()
	requireSuccess(historyWriter.Flush())
}
