package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	maxActiveFetches  = 32
	maxWaitingFetches = 4096
	// hedgeDelay is the time after which a fetch asks all validators instead of a few more than it needs.
	hedgeDelay   = 100 * time.Millisecond
	fetchTimeout = 10 * time.Second
	// transferRate, in bytes per second, extends the hedge delay and the timeout of a large fetch.
	transferRate = 20 << 20
	// maxDecodeBytes and maxDecodeAttempts bound one job of the search for correct rows.
	maxDecodeBytes    = 1 << 20
	maxDecodeAttempts = 32
	// attemptsPerSubset random draws per possible subset find the only correct one with probability 1 - e^-8.
	attemptsPerSubset = 8
	// maxLiarSearchTime bounds the search for correct rows after the timeout of a fetch.
	maxLiarSearchTime = 10 * time.Minute
)

// ErrUnavailable means that too few validators returned correct shards in time. A retry may succeed.
var ErrUnavailable = errors.New("archived data is unavailable")

// fetcher restores runs from the objects of any t+1 validators.
type fetcher struct {
	env             *environment
	ownServer       readServer
	peerCount       int
	lastRequestID   uint64
	active, queries *hedge.Table[*pb.SegmentReadResponse]
	waiting         []*fetch
	// suspects sent a wrong row or none, and no correct one since. They are asked last.
	suspects validatorset.Set
	// liars sent the wrong rows in the latest long search. A correct row does not clear them, because a liar can send those too.
	liars validatorset.Set
	// liarSearch is nil, or the fetch whose search continues after its timeout, until liarSearchDeadline.
	liarSearch         *fetch
	liarSearchDeadline time.Duration
}

// readServer answers a read of this validator's own object.
type readServer interface {
	serveRead(peer int, request *pb.SegmentReadRequest, respond func(*pb.SegmentReadResponse))
}

func newFetcher(env *environment, ownServer readServer) *fetcher {
	return &fetcher{
		env: env, ownServer: ownServer, peerCount: len(env.Log.ListPeers()),
		active: hedge.NewTable[*pb.SegmentReadResponse](env.Scheduler), queries: hedge.NewTable[*pb.SegmentReadResponse](env.Scheduler),
	}
}

type fetch struct {
	run
	layout  layout
	request *pb.SegmentReadRequest
	done    func(*decodedRun, error)
	hedged  hedge.Request[*pb.SegmentReadResponse]
	rows    []receivedRow
	// pendingReports belong to the rows whose acceptance depends on a decoding.
	pendingReports []func(isAccepted bool)
	decoded        *decodedRun
	// answered holds the peers that have returned a row or a refusal.
	answered validatorset.Set

	isDecoding, isFinished bool
	// attemptCount subsets of the first decodedRowCount rows have failed.
	attemptCount, decodedRowCount int
	random                        *rand.Rand
}

type receivedRow struct {
	peer, shardIndex int
	data             []byte
}

// fetchRun calls done once, in a later turn of the loop.
func (f *fetcher) fetchRun(requested run, done func(*decodedRun, error)) {
	layout, err := f.env.getLayout(requested.segment)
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

func (f *fetcher) newFetch(requested run, layout layout, done func(*decodedRun, error)) *fetch {
	request, seed := f.newRequest(requested, layout), binary.BigEndian.Uint64(f.env.Nonce[:])
	return &fetch{run: requested, layout: layout, request: request, done: done, random: rand.New(rand.NewPCG(seed, f.lastRequestID))}
}

// allocateRequestID adds the nonce, which keeps a response to an earlier process from matching.
func (f *fetcher) allocateRequestID() uint64 {
	f.lastRequestID++
	return f.lastRequestID + binary.BigEndian.Uint64(f.env.Nonce[:])
}

func (f *fetcher) newRequest(requested run, layout layout) *pb.SegmentReadRequest {
	return &pb.SegmentReadRequest{
		RequestId: f.allocateRequestID(),
		Number:    requested.segment.GetNumber(), HeaderRoot: getHeaderRoot(requested.segment),
		ShardCount: requested.segment.GetShardCount(), Offset: requested.offset, Length: layout.getRunSize(requested),
	}
}

func (f *fetcher) startWaiting() {
	for len(f.waiting) > 0 && f.active.CountActive() < maxActiveFetches {
		started := f.waiting[0]
		f.waiting = slices.Delete(f.waiting, 0, 1)
		f.startFetch(started)
	}
}

func (f *fetcher) startFetch(current *fetch) {
	sources := sortSuspectsLast(current.random.Perm(f.env.Log.Committee.GetSize()), f.suspects, func(peer int) int { return peer })
	if current.segment.GetEpoch() < f.env.Log.GetEpoch() { // Departed validators may be shut down.
		for departed := len(sources); departed < f.peerCount; departed++ {
			sources = append(sources, departed)
		}
	}
	neededCount := current.layout.GetDataShardCount()
	transferTime := getTransferTime(current.request.GetLength()*uint64(neededCount), transferRate)
	current.hedged = hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: neededCount, SpareCount: neededCount / 8,
		HedgeDelay: hedgeDelay + transferTime, Timeout: fetchTimeout + 2*transferTime,
		Send: func(peer int) { f.sendRequest(peer, current.request) },
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			f.addRow(current, peer, response, report)
		},
		OnOverdue: func(overdue validatorset.Set) {
			f.suspects, current.hedged.SpareCount = f.suspects.Union(overdue), f.peerCount
		},
		Done: func(bool) { f.finishFetch(current) },
	}
	f.active.StartRequest(current.request.GetRequestId(), &current.hedged)
}

func (f *fetcher) sendRequest(peer int, request *pb.SegmentReadRequest) {
	if peer == f.env.Self {
		f.ownServer.serveRead(peer, request, func(response *pb.SegmentReadResponse) { f.handleResponse(peer, response) })
	} else {
		f.env.sendMessage(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadRequest{ReadRequest: request}})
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

func countSubsets(setSize, subsetSize int) float64 {
	count := 1.0
	for index := range subsetSize {
		count *= float64(max(setSize-index, 0)) / float64(index+1)
	}
	return count
}

func (f *fetcher) handleResponse(peer int, response *pb.SegmentReadResponse) {
	f.active.HandleResponse(response.GetRequestId(), peer, response)
	f.queries.HandleResponse(response.GetRequestId(), peer, response)
}

// recordResponse reports whether response has a well-formed row.
func (f *fetch) recordResponse(peer int, response *pb.SegmentReadResponse) bool {
	f.answered.Add(peer)
	if uint64(len(response.GetData())) != f.request.GetLength() || response.GetShardIndex() >= f.segment.GetShardCount() {
		return false
	}
	f.rows = append(f.rows, receivedRow{peer, int(response.GetShardIndex()), response.GetData()})
	return true
}

// addRow accepts all but the last needed row unverified, because only a decoding shows whether rows are correct.
func (f *fetcher) addRow(current *fetch, peer int, response *pb.SegmentReadResponse, report func(isAccepted bool)) {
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
func (f *fetcher) continueDecoding(current *fetch) {
	if current.isDecoding {
		return
	}
	if len(current.rows) > current.decodedRowCount {
		current.attemptCount, current.decodedRowCount = 0, len(current.rows)
	}
	neededCount := current.layout.GetDataShardCount()
	reports := current.pendingReports
	if float64(current.attemptCount) < attemptsPerSubset*countSubsets(len(current.rows), neededCount) {
		f.startDecoding(current)
		return
	}
	current.pendingReports, current.hedged.MissingCount = nil, max(neededCount-len(current.rows), 1)
	for _, report := range reports {
		report(false)
	}
}

func (f *fetcher) startDecoding(current *fetch) {
	current.isDecoding = true
	getPeer := func(row receivedRow) int { return row.peer }
	rows := sortSuspectsLast(sortSuspectsLast(current.rows, f.suspects, getPeer), f.liars, getPeer)
	var decoded *decodedRun
	var wrongPeers validatorset.Set
	f.env.Scheduler.RunJob(runloop.PoolEvidence, func() { decoded, wrongPeers = current.decodeRows(slices.Clone(rows)) }, func() {
		current.isDecoding, f.suspects = false, f.suspects.Union(wrongPeers)
		current.rows = slices.DeleteFunc(current.rows, func(row receivedRow) bool { return wrongPeers.Contains(row.peer) })
		current.decodedRowCount -= wrongPeers.Count()
		if decoded == nil {
			if f.active.AskAllSources(current.request.GetRequestId()) {
				f.continueDecoding(current)
			} else {
				f.continueLiarSearch(current)
			}
			return
		}
		if !current.isUnit && current.attemptCount > maxDecodeAttempts {
			f.liars = wrongPeers
		}
		if f.liarSearch == current {
			f.liarSearch = nil
		}
		for _, row := range rows {
			if !wrongPeers.Contains(row.peer) {
				f.suspects.Remove(row.peer)
			}
		}
		current.decoded = decoded
		f.active.EndRequest(current.request.GetRequestId())
	})
}

// continueLiarSearch continues the decoding of one fetch after its timeout, so that a retry knows the liars.
// It ends once the attempts would have sufficed for f wrong rows.
func (f *fetcher) continueLiarSearch(current *fetch) {
	now, neededCount := f.env.Scheduler.GetElapsed(), current.layout.GetDataShardCount()
	if f.liarSearch == nil {
		f.liarSearch, f.liarSearchDeadline = current, now+maxLiarSearchTime
	}
	correctSubsetCount := countSubsets(max(len(current.rows)-f.env.Log.ByzantineCount, neededCount), neededCount)
	switch maxAttempts := attemptsPerSubset * countSubsets(len(current.rows), neededCount) / correctSubsetCount; {
	case f.liarSearch != current:
	case now < f.liarSearchDeadline && float64(current.attemptCount) < maxAttempts:
		f.env.Scheduler.RunAfter(stepPause, func() { f.startDecoding(current) })
	default:
		f.liarSearch = nil
	}
}

// decodeRows runs in a job. It returns the run, or nil, and the peers whose rows proved wrong.
//
// The row of a unit has a proof. Rows of evidence have none, so if the first t+1 do not restore the shard roots,
// it draws other subsets at random.
func (f *fetch) decodeRows(rows []receivedRow) (decoded *decodedRun, wrongPeers validatorset.Set) {
	if f.isUnit {
		rows, wrongPeers = f.verifyUnitRows(rows)
	}
	attemptBytes := f.layout.getRunSize(f.run) * uint64(f.layout.GetDataShardCount())
	for range min(maxDecodeAttempts, 1+maxDecodeBytes/attemptBytes) {
		isFirstAttempt := f.attemptCount == 0
		if f.attemptCount++; !isFirstAttempt {
			shuffleRows(f.random, rows)
		}
		switch decoded = f.decodeSelected(selectRows(f.layout.Coder, rows)); {
		case decoded == nil:
		case f.isUnit:
			return decoded, wrongPeers
		default:
			return decoded, f.listWrongPeers(rows, decoded.contents)
		}
	}
	return nil, wrongPeers
}

// decodeSelected returns nil unless the rows in selected, by shard index, restore the shard roots.
func (f *fetch) decodeSelected(selected [][]byte) *decodedRun {
	contents, shards, err := f.layout.DecodeRun(f.encodings, selected, f.layout.shardIndex)
	if err != nil {
		return nil
	}
	if f.isUnit {
		return &decodedRun{contents, f.layout.appendUnitRow(nil, shards[0])}
	}
	decoded := &decodedRun{contents: contents}
	for _, shard := range shards {
		decoded.row = append(decoded.row, shard.GetData()...)
	}
	return decoded
}

// verifyUnitRows returns the shards of the rows that have a valid proof, and the peers of the others.
func (f *fetch) verifyUnitRows(rows []receivedRow) (shards []receivedRow, wrongPeers validatorset.Set) {
	encoding := f.encodings[0]
	shardSize := int(f.layout.GetShardSize(encoding.GetPackedSize()))
	for _, row := range rows {
		index := row.shardIndex
		shard := &pb.Shard{
			ShardRoot: encoding.GetShardRoot(), Index: uint32(index),
			Data: row.data[:shardSize:shardSize], Proof: row.data[shardSize:][:f.layout.GetProofSize(index)],
		}
		if f.layout.VerifyShard(encoding, shard, index) == nil {
			shards = append(shards, receivedRow{row.peer, index, shard.GetData()})
		} else {
			wrongPeers.Add(row.peer)
		}
	}
	return shards, wrongPeers
}

// selectRows returns, by shard index, the first t+1 rows with distinct indexes.
func selectRows(coder *erasure.Coder, rows []receivedRow) [][]byte {
	selected, missingCount := make([][]byte, coder.GetShardCount()), coder.GetDataShardCount()
	for _, row := range rows {
		if missingCount > 0 && selected[row.shardIndex] == nil {
			selected[row.shardIndex] = row.data
			missingCount--
		}
	}
	return selected
}

// listWrongPeers compares rows with the encoding of contents. The rows that were decoded cannot serve as the reference,
// because a wrong byte in their padding does not change contents.
func (f *fetch) listWrongPeers(rows []receivedRow, contents [][]byte) (wrongPeers validatorset.Set) {
	dataRowCount := f.layout.GetDataShardCount()
	if len(rows) <= dataRowCount {
		return wrongPeers
	}
	correctRows := make([][]byte, f.layout.GetShardCount())
	for _, content := range contents {
		shardSize := int(f.layout.GetShardSize(uint64(len(content))))
		for index := range dataRowCount {
			shard := content[min(index*shardSize, len(content)):min((index+1)*shardSize, len(content))]
			correctRows[index] = append(append(correctRows[index], shard...), make([]byte, shardSize-len(shard))...)
		}
	}
	if f.layout.CompleteRows(correctRows) == nil {
		for _, row := range rows {
			if !bytes.Equal(row.data, correctRows[row.shardIndex]) {
				wrongPeers.Add(row.peer)
			}
		}
	}
	return wrongPeers
}

func (f *fetcher) finishFetch(finished *fetch) {
	if finished.isFinished = true; finished.decoded != nil {
		finished.done(finished.decoded, nil)
	} else {
		f.continueFailedFetch(finished, func(decoded *decodedRun) {
			var err error
			if decoded == nil {
				err = fmt.Errorf("%w: fewer than %d validators returned correct shards of segment %d",
					ErrUnavailable, finished.layout.GetDataShardCount(), finished.segment.GetNumber())
			}
			finished.done(decoded, err)
		})
	}
	f.startWaiting()
}
