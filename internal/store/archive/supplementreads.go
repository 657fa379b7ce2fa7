package archive

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// mayUseSupplements reports whether the segment of current has supplements.
func (f *fetcher) mayUseSupplements(current *fetch) bool {
	code, err := f.env.getSupplementCode(current.segment, f.env.Log.Committee.GetSize())
	return err == nil && code.rowCount > 0
}

// scheduleSupplements tries the supplements unless another row arrives within twice the hedge delay.
// Otherwise one silent source, such as a departed validator, would delay each fetch by fetchTimeout.
func (f *fetcher) scheduleSupplements(current *fetch) {
	rowCount := len(current.rows)
	if rowCount <= f.env.Log.Committee.GetFaultTolerance() || !f.mayUseSupplements(current) {
		return
	}
	f.env.Scheduler.RunAfter(2*current.hedged.HedgeDelay, func() {
		if current.isFinished || len(current.rows) > rowCount {
			return
		}
		f.fetchSupplements(current, func(decoded *decodedRun) {
			if decoded != nil {
				current.decoded = decoded
				f.active.EndRequest(current.request.GetRequestId())
			}
		})
	})
}

// continueFailedFetch passes done the run, or nil. Refusals can end a fetch before its rows arrive, so it first
// asks the members that have not answered again, for a time that a silent one cannot extend.
func (f *fetcher) continueFailedFetch(failed *fetch, done func(*decodedRun)) {
	var sources []int
	for peer := range f.env.Log.Committee.GetSize() {
		if !failed.answered.Contains(peer) {
			sources = append(sources, peer)
		}
	}
	if len(sources) == 0 || len(failed.rows)+len(sources) <= f.env.Log.Committee.GetFaultTolerance() || !f.mayUseSupplements(failed) {
		f.fetchSupplements(failed, done)
		return
	}
	current := f.newFetch(failed.run, failed.layout, nil) // A search for liars may still use failed.
	current.rows = slices.Clone(failed.rows)
	requestID := current.request.GetRequestId()
	f.env.Scheduler.RunAfter(retryDelay+failed.hedged.HedgeDelay, func() { f.queries.EndRequest(requestID) })
	f.startQuery(current.request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: len(sources),
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			current.recordResponse(peer, response)
			report(true)
		},
		Done: func(bool) { f.fetchSupplements(current, done) },
	})
}

// fetchSupplements continues a failed or stalled fetch with the validators that have returned a row. It passes done the run, or nil.
func (f *fetcher) fetchSupplements(failed *fetch, done func(*decodedRun)) {
	validatorCount, rows := f.env.Log.Committee.GetSize(), slices.Clone(failed.rows)
	var sources []int
	for _, row := range rows {
		if row.peer < validatorCount {
			sources = append(sources, row.peer)
		}
	}
	code, err := f.env.getSupplementCode(failed.segment, validatorCount)
	if err != nil || code.rowCount == 0 || len(sources) < code.committee.GetDataShardCount() {
		done(nil)
		return
	}
	current := f.newFetch(failed.run, failed.layout, nil) // A search for liars may still use failed.
	current.request.FromSupplement = true
	stored, _ := code.locateRange(current.getByteRange())
	var supplements []receivedRow
	f.startQuery(current.request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: len(sources),
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			if uint64(len(response.GetData())) == stored.end-stored.first {
				supplements = append(supplements, receivedRow{peer, peer, response.GetData()})
			}
			report(true)
		},
		Done: func(bool) {
			var decoded *decodedRun
			f.env.Scheduler.RunJob(runloop.PoolEvidence, func() { decoded = current.decodeWithSupplements(code, rows, supplements) }, func() { done(decoded) })
		},
	})
}

// readSupplement answers a request with from_supplement, unless its stripes contain a part of a redacted bundle.
func (s *server) readSupplement(request *pb.SegmentReadRequest) ([]byte, error) {
	log, shardCount := s.env.Log, request.GetShardCount()
	if !slices.Contains(log.Membership.GetEarlierSizes(), shardCount) {
		return nil, fs.ErrNotExist
	}
	segment := &pb.Segment{ShardCount: shardCount, DataShardCount: uint32(genesis.NewShardLayout(int(shardCount)).DataCount)}
	code, err := s.env.getSupplementCode(segment, log.Committee.GetSize())
	if err != nil {
		return nil, err
	}
	number, headerRoot := request.GetNumber(), request.GetHeaderRoot()
	stored, covered := code.locateRange(numberRange{request.GetOffset(), request.GetOffset() + request.GetLength()})
	key := formatSupplementKey(log.ID, number, headerRoot, log.Committee.GetSize(), s.env.Self)
	if s.env.isWithheld(&pb.SegmentReadRequest{Number: number, HeaderRoot: headerRoot, Offset: covered.first, Length: covered.end - covered.first}) {
		header, err := s.env.Bucket.GetRange(key, 0, supplementHeaderBytes)
		if err != nil || s.env.predatesRedaction(header, func(withheld *pb.WithheldBundle) bool {
			return withheld.GetFirst().GetSegmentNumber() <= number && number <= withheld.GetEnd().GetSegmentNumber()
		}) {
			return nil, ErrUnavailable
		}
	}
	return s.env.Bucket.GetRange(key, stored.first, stored.end-stored.first)
}

// storedSupplement is the part of one supplement that covers a run.
type storedSupplement struct {
	receivedRow
	code supplementCode
}

// decodeFromSupplements returns the run, or nil. It requires that all rows have been received.
func (f *offlineFetch) decodeFromSupplements(env *environment, stores []*offlineStore) *decodedRun {
	results := make(chan []storedSupplement, len(stores))
	for _, store := range stores {
		go func() { results <- f.readSupplements(env, store) }()
	}
	byValidatorCount := map[int][]receivedRow{}
	for range stores {
		for _, supplement := range <-results {
			validatorCount := supplement.code.committee.GetShardCount()
			byValidatorCount[validatorCount] = append(byValidatorCount[validatorCount], supplement.receivedRow)
			if decoded := f.decodeWithSupplements(supplement.code, f.received, byValidatorCount[validatorCount]); decoded != nil {
				return decoded
			}
		}
	}
	return nil
}

// readSupplements omits what it cannot read, because readRows has reported the errors of store. It reads no mutable field of f.
func (f *offlineFetch) readSupplements(env *environment, store *offlineStore) (supplements []storedSupplement) {
	keys, _ := store.listDirectory(formatDirectoryKey(f.logID, f.segment.GetNumber()))
	prefix := formatSupplementPrefix(f.logID, f.segment.GetNumber(), getHeaderRoot(f.segment))
	for position, _ := slices.BinarySearch(keys, prefix); position < len(keys) && strings.HasPrefix(keys[position], prefix); position++ {
		var validatorCount, validator int
		_, err := fmt.Sscanf(keys[position][len(prefix):], "%d-%d\n", &validatorCount, &validator)
		if err != nil || validator < 0 || validator >= validatorCount || validatorCount > validatorset.MaxValidators {
			continue
		}
		code, err := env.getSupplementCode(f.segment, validatorCount)
		if err != nil || code.rowCount == 0 {
			continue
		}
		stored, _ := code.locateRange(f.getByteRange())
		data, err := retryRequest(store, func() ([]byte, error) {
			return store.bucket.GetRange(keys[position], stored.first, stored.end-stored.first)
		})
		if err == nil {
			supplements = append(supplements, storedSupplement{receivedRow{validator, validator, data}, code})
		}
	}
	return supplements
}
