package read

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	MaxActiveFetches  = 32
	maxWaitingFetches = 4096
	// HedgeDelay is the time after which a fetch asks all validators instead of a few more than it needs.
	HedgeDelay   = 100 * time.Millisecond
	FetchTimeout = 10 * time.Second
	// transferRate, in bytes per second, extends the hedge delay and the timeout of a large fetch.
	transferRate = 20 << 20
	// maxDecodeBytes and MaxDecodeAttempts bound one job of the search for correct rows.
	maxDecodeBytes    = 1 << 20
	MaxDecodeAttempts = 32
	// AttemptsPerSubset random draws per possible subset find the only correct one with probability 1 - e^-8.
	AttemptsPerSubset = 8
	// MaxLiarSearchTime bounds the search for correct rows after the timeout of a fetch.
	MaxLiarSearchTime = 10 * time.Minute
)

// ErrUnavailable means that too few validators returned correct shards in time. A retry may succeed.
var ErrUnavailable = errors.New("archived data is unavailable")

// Fetcher restores runs from any objects with t+1 distinct shards.
type Fetcher struct {
	env             *environment.Environment
	ownServer       readServer
	PeerCount       int
	lastRequestID   uint64
	active, Queries *hedge.Table[*pb.SegmentReadResponse]
	longQueries     *hedge.Table[*pb.SegmentReadResponse]
	waiting         []*Fetch
	// suspects sent a wrong row or none, and no correct one since. They are asked last.
	suspects validatorset.Set
	// liars sent the wrong rows in the latest long search. A correct row does not clear them, because a liar can send those too.
	liars validatorset.Set
	// liarSearch is nil, or the fetch whose search continues after its timeout, until liarSearchDeadline.
	liarSearch         *Fetch
	liarSearchDeadline time.Duration
	// OnDamage receives the validators whose objects of a segment a fetch has found wrong, or all if it has failed.
	OnDamage func(segmentNumber uint64, holders validatorset.Set)
}

// readServer answers a read of this validator's own object.
type readServer interface {
	ServeRead(peer int, request *pb.SegmentReadRequest, respond func(*pb.SegmentReadResponse))
}

func NewFetcher(env *environment.Environment, ownServer readServer) *Fetcher {
	return &Fetcher{
		env: env, ownServer: ownServer, PeerCount: len(env.Log.ListPeers()),
		OnDamage:    func(uint64, validatorset.Set) {},
		longQueries: hedge.NewTable[*pb.SegmentReadResponse](env.Scheduler),
		active:      hedge.NewTable[*pb.SegmentReadResponse](env.Scheduler),
		Queries:     hedge.NewTable[*pb.SegmentReadResponse](env.Scheduler),
	}
}

type Fetch struct {
	format.Run
	Layout  format.Layout
	Request *pb.SegmentReadRequest
	done    func(*format.DecodedRun, error)
	hedged  hedge.Request[*pb.SegmentReadResponse]
	rows    []ReceivedRow
	// pendingReports belong to the rows whose acceptance depends on a decoding.
	pendingReports []func(isAccepted bool)
	decoded        *format.DecodedRun
	// answered holds the peers that have returned a row or a refusal.
	answered validatorset.Set

	isDecoding, isFinished bool
	// AttemptCount subsets of the first decodedRowCount rows have failed.
	AttemptCount, decodedRowCount int
	Random                        *rand.Rand
	subsets                       subsetSearch
}

type ReceivedRow struct {
	Peer, ShardIndex int
	Data             []byte
}

// FetchRun calls done once, in a later turn of the loop.
func (f *Fetcher) FetchRun(requested format.Run, done func(*format.DecodedRun, error)) {
	layout, err := f.env.GetLayout(requested.Segment)
	if err == nil && len(f.waiting) >= maxWaitingFetches {
		err = fmt.Errorf("%w: %d reads are waiting", ErrUnavailable, len(f.waiting))
	}
	if err != nil {
		f.env.Scheduler.RunAfter(0, func() { done(nil, err) })
		return
	}
	f.waiting = append(f.waiting, f.newFetch(requested, layout, done))
	f.startWaiting()
}

func (f *Fetcher) newFetch(requested format.Run, layout format.Layout, done func(*format.DecodedRun, error)) *Fetch {
	request, seed := f.NewRequest(requested, layout), binary.BigEndian.Uint64(f.env.Nonce[:])
	return &Fetch{Run: requested, Layout: layout, Request: request, done: done, Random: rand.New(rand.NewPCG(seed, f.lastRequestID))}
}

// AllocateRequestID adds the nonce, which keeps a response to an earlier process from matching.
func (f *Fetcher) AllocateRequestID() uint64 {
	f.lastRequestID++
	return f.lastRequestID + binary.BigEndian.Uint64(f.env.Nonce[:])
}

func (f *Fetcher) NewRequest(requested format.Run, layout format.Layout) *pb.SegmentReadRequest {
	return &pb.SegmentReadRequest{
		RequestId: f.AllocateRequestID(),
		Number:    requested.Segment.GetNumber(), HeaderRoot: format.GetHeaderRoot(requested.Segment),
		ShardCount: requested.Segment.GetShardCount(), Offset: requested.Offset, Length: layout.GetRunSize(requested),
	}
}

func (f *Fetcher) startWaiting() {
	for len(f.waiting) > 0 && f.active.CountActive() < MaxActiveFetches {
		started := f.waiting[0]
		f.waiting = slices.Delete(f.waiting, 0, 1)
		f.startFetch(started)
	}
}

func (f *Fetcher) startFetch(current *Fetch) {
	sources := sortSuspectsLast(current.Random.Perm(f.env.Log.Committee.GetSize()), f.suspects, func(peer int) int { return peer })
	if current.Segment.GetEpoch() < f.env.Log.GetEpoch() { // Departed validators may be shut down.
		for departed := len(sources); departed < f.PeerCount; departed++ {
			sources = append(sources, departed)
		}
	}
	neededCount := current.Layout.GetDataShardCount()
	transferTime := environment.GetTransferTime(current.Request.GetLength()*uint64(neededCount), transferRate)
	current.hedged = hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: neededCount, SpareCount: neededCount / 8,
		HedgeDelay: HedgeDelay + transferTime, Timeout: FetchTimeout + 2*transferTime,
		Send: func(peer int) { f.sendRequest(peer, current.Request) },
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			f.addRow(current, peer, response, report)
		},
		OnOverdue: func(overdue validatorset.Set) {
			f.suspects, current.hedged.SpareCount = f.suspects.Union(overdue), f.PeerCount
		},
		Done: func(bool) { f.finishFetch(current) },
	}
	f.active.StartRequest(current.Request.GetRequestId(), &current.hedged)
}

func (f *Fetcher) sendRequest(peer int, request *pb.SegmentReadRequest) {
	if peer == f.env.Self {
		f.ownServer.ServeRead(peer, request, func(response *pb.SegmentReadResponse) { f.HandleResponse(peer, response) })
	} else {
		f.env.SendMessage(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadRequest{ReadRequest: request}})
	}
}

func sortSuspectsLast[T any](values []T, suspects validatorset.Set, getPeer func(T) int) []T {
	var groups [2][]T
	for _, value := range values {
		if suspects.Contains(getPeer(value)) {
			groups[1] = append(groups[1], value)
		} else {
			groups[0] = append(groups[0], value)
		}
	}
	return slices.Concat(groups[:]...)
}

func CountSubsets(setSize, subsetSize int) float64 {
	count := 1.0
	for index := range subsetSize {
		count *= float64(max(setSize-index, 0)) / float64(index+1)
	}
	return count
}

func (f *Fetcher) HandleResponse(peer int, response *pb.SegmentReadResponse) {
	f.active.HandleResponse(response.GetRequestId(), peer, response)
	f.Queries.HandleResponse(response.GetRequestId(), peer, response)
	f.longQueries.HandleResponse(response.GetRequestId(), peer, response)
}

// recordResponse reports whether response has a well-formed row.
func (f *Fetch) recordResponse(peer int, response *pb.SegmentReadResponse) bool {
	f.answered.Add(peer)
	if uint64(len(response.GetData())) != f.Request.GetLength() || response.GetShardIndex() >= f.Segment.GetShardCount() {
		return false
	}
	f.rows = append(f.rows, ReceivedRow{peer, int(response.GetShardIndex()), response.GetData()})
	return true
}

// addRow accepts all but the last needed row unverified, because only a decoding shows whether rows are correct.
func (f *Fetcher) addRow(current *Fetch, peer int, response *pb.SegmentReadResponse, report func(isAccepted bool)) {
	if !current.recordResponse(peer, response) {
		f.suspects.Add(peer)
		report(false)
		return
	}
	f.scheduleSupplements(current)
	if current.hedged.MissingCount > 1 {
		report(true)
		return
	}
	current.pendingReports = append(current.pendingReports, report)
	f.continueDecoding(current)
}

// continueDecoding tries further subsets of the rows, or else lets the request wait for another row.
func (f *Fetcher) continueDecoding(current *Fetch) {
	if current.isDecoding {
		return
	}
	if len(current.rows) > current.decodedRowCount {
		current.AttemptCount, current.decodedRowCount = 0, len(current.rows)
	}
	neededCount := current.Layout.GetDataShardCount()
	reports := current.pendingReports
	if float64(current.AttemptCount) < AttemptsPerSubset*CountSubsets(len(current.rows), neededCount) {
		f.startDecoding(current)
		return
	}
	current.pendingReports, current.hedged.MissingCount = nil, max(neededCount-len(current.rows), 1)
	for _, report := range reports {
		report(false)
	}
}

func (f *Fetcher) startDecoding(current *Fetch) {
	current.isDecoding = true
	getPeer := func(row ReceivedRow) int { return row.Peer }
	rows := sortSuspectsLast(sortSuspectsLast(current.rows, f.suspects, getPeer), f.liars, getPeer)
	var decoded *format.DecodedRun
	var wrongPeers validatorset.Set
	f.env.Scheduler.RunJob(runloop.PoolEvidence, func() { decoded, wrongPeers = current.DecodeRows(slices.Clone(rows)) }, func() {
		current.isDecoding, f.suspects = false, f.suspects.Union(wrongPeers)
		current.rows = slices.DeleteFunc(current.rows, func(row ReceivedRow) bool { return wrongPeers.Contains(row.Peer) })
		current.decodedRowCount -= wrongPeers.Count()
		if !wrongPeers.IsEmpty() {
			f.OnDamage(current.Segment.GetNumber(), wrongPeers)
		}
		if decoded == nil {
			if f.active.AskAllSources(current.Request.GetRequestId()) {
				f.continueDecoding(current)
			} else {
				f.continueLiarSearch(current)
			}
			return
		}
		if !current.IsUnit && current.AttemptCount > MaxDecodeAttempts {
			f.liars = wrongPeers
		}
		if f.liarSearch == current {
			f.liarSearch = nil
		}
		for _, row := range rows {
			if !wrongPeers.Contains(row.Peer) {
				f.suspects.Remove(row.Peer)
			}
		}
		current.decoded = decoded
		f.active.EndRequest(current.Request.GetRequestId())
	})
}

// continueLiarSearch continues the decoding of one fetch after its timeout, so that a retry knows the liars.
// It ends once the attempts would have sufficed for f wrong rows.
func (f *Fetcher) continueLiarSearch(current *Fetch) {
	now, neededCount := f.env.Scheduler.GetElapsed(), current.Layout.GetDataShardCount()
	if f.liarSearch == nil {
		f.liarSearch, f.liarSearchDeadline = current, now+MaxLiarSearchTime
	}
	correctSubsetCount := CountSubsets(max(len(current.rows)-f.env.Log.ByzantineCount, neededCount), neededCount)
	switch maxAttempts := AttemptsPerSubset * CountSubsets(len(current.rows), neededCount) / correctSubsetCount; {
	case f.liarSearch != current:
	case now < f.liarSearchDeadline && float64(current.AttemptCount) < maxAttempts:
		f.env.Scheduler.RunAfter(environment.StepPause, func() { f.startDecoding(current) })
	default:
		f.liarSearch = nil
	}
}

// DecodeRows runs in a job. It returns the run, or nil, and the peers whose rows proved wrong.
//
// The row of a unit has a proof. Rows of evidence have none, so if the first t+1 do not restore the shard roots,
// it draws other subsets at random.
func (f *Fetch) DecodeRows(rows []ReceivedRow) (decoded *format.DecodedRun, wrongPeers validatorset.Set) {
	if f.IsUnit {
		rows, wrongPeers = f.verifyUnitRows(rows)
	}
	attemptBytes := f.Layout.GetRunSize(f.Run) * uint64(f.Layout.GetDataShardCount())
	for range min(MaxDecodeAttempts, 1+maxDecodeBytes/attemptBytes) {
		isFirstAttempt := f.AttemptCount == 0
		if f.AttemptCount++; !isFirstAttempt {
			f.drawRows(rows, attemptBytes)
		}
		switch decoded = f.decodeSelected(SelectRows(f.Layout.Coder, rows)); {
		case decoded == nil:
		case f.IsUnit || len(rows) <= f.Layout.GetDataShardCount():
			return decoded, wrongPeers
		default:
			return decoded, listWrongPeers(f.Layout, rows, decoded.Contents)
		}
	}
	return nil, wrongPeers
}

// decodeSelected returns nil unless the rows in selected, by shard index, restore the shard roots.
func (f *Fetch) decodeSelected(selected [][]byte) *format.DecodedRun {
	contents, shards, err := f.Layout.DecodeRun(f.Encodings, selected, f.Layout.ShardIndex)
	if err != nil {
		return nil
	}
	if f.IsUnit {
		return &format.DecodedRun{Contents: contents, Row: f.Layout.AppendUnitRow(nil, shards[0])}
	}
	decoded := &format.DecodedRun{Contents: contents}
	for _, shard := range shards {
		decoded.Row = append(decoded.Row, shard.GetData()...)
	}
	return decoded
}

// verifyUnitRows returns the shards of the rows that have a valid proof, and the peers of the others.
func (f *Fetch) verifyUnitRows(rows []ReceivedRow) (shards []ReceivedRow, wrongPeers validatorset.Set) {
	for _, row := range rows {
		if shard, err := f.Layout.OpenUnitRow(f.Encodings[0], row.Data, row.ShardIndex); err == nil {
			shards = append(shards, ReceivedRow{row.Peer, row.ShardIndex, shard})
		} else {
			wrongPeers.Add(row.Peer)
		}
	}
	return shards, wrongPeers
}

// SelectRows returns, by shard index, the first t+1 rows with distinct indexes.
func SelectRows(coder *erasure.Coder, rows []ReceivedRow) [][]byte {
	selected, missingCount := make([][]byte, coder.GetShardCount()), coder.GetDataShardCount()
	for _, row := range rows {
		if missingCount > 0 && selected[row.ShardIndex] == nil {
			selected[row.ShardIndex] = row.Data
			missingCount--
		}
	}
	return selected
}

// listWrongPeers compares rows with the encoding of contents. The rows that were decoded cannot serve as the reference,
// because a wrong byte in their padding does not change contents.
func listWrongPeers(layout format.Layout, rows []ReceivedRow, contents [][]byte) (wrongPeers validatorset.Set) {
	dataRowCount := layout.GetDataShardCount()
	correctRows := make([][]byte, layout.GetShardCount())
	for _, content := range contents {
		shardSize := int(layout.GetShardSize(uint64(len(content))))
		for index := range dataRowCount {
			shard := content[min(index*shardSize, len(content)):min((index+1)*shardSize, len(content))]
			correctRows[index] = append(append(correctRows[index], shard...), make([]byte, shardSize-len(shard))...)
		}
	}
	if layout.CompleteRows(correctRows) == nil {
		for _, row := range rows {
			if !bytes.Equal(row.Data, correctRows[row.ShardIndex]) {
				wrongPeers.Add(row.Peer)
			}
		}
	}
	return wrongPeers
}

func (f *Fetcher) finishFetch(finished *Fetch) {
	if finished.isFinished = true; finished.decoded != nil {
		finished.done(finished.decoded, nil)
	} else {
		f.continueFailedFetch(finished, func(decoded *format.DecodedRun) {
			var err error
			if decoded == nil {
				f.OnDamage(finished.Segment.GetNumber(), validatorset.NewRange(f.PeerCount))
				err = fmt.Errorf("%w: fewer than %d validators returned correct shards of segment %d with distinct indexes",
					ErrUnavailable, finished.Layout.GetDataShardCount(), finished.Segment.GetNumber())
			}
			finished.done(decoded, err)
		})
	}
	f.startWaiting()
}
