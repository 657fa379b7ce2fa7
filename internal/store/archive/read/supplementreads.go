package read

import (
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// mayUseSupplements reports whether the segment of current has supplements.
func (f *Fetcher) mayUseSupplements(current *Fetch) bool {
	code, err := f.env.GetSupplementCode(current.Segment, f.env.Log.Committee.GetSize())
	return err == nil && code.RowCount > 0
}

// scheduleSupplements tries the supplements unless another row arrives within twice the hedge delay.
// Otherwise one silent source, such as a departed validator, would delay each fetch by FetchTimeout.
func (f *Fetcher) scheduleSupplements(current *Fetch) {
	rowCount := len(current.rows)
	if rowCount <= f.env.Log.Committee.GetFaultTolerance() || !f.mayUseSupplements(current) {
		return
	}
	f.env.Scheduler.RunAfter(2*current.hedged.HedgeDelay, func() {
		if current.isFinished || len(current.rows) > rowCount {
			return
		}
		f.fetchSupplements(current, func(decoded *format.DecodedRun) {
			if decoded != nil {
				current.decoded = decoded
				f.active.EndRequest(current.Request.GetRequestId())
			}
		})
	})
}

// continueFailedFetch passes done the run, or nil. Refusals can end a fetch before its rows arrive, so it first
// asks the members that have not answered again, for a time that a silent one cannot extend.
func (f *Fetcher) continueFailedFetch(failed *Fetch, done func(*format.DecodedRun)) {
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
	current := f.newFetch(failed.Run, failed.Layout, nil) // A search for liars may still use failed.
	current.rows = slices.Clone(failed.rows)
	requestID := current.Request.GetRequestId()
	f.env.Scheduler.RunAfter(environment.RetryDelay+failed.hedged.HedgeDelay, func() { f.Queries.EndRequest(requestID) })
	f.StartQuery(current.Request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: len(sources),
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			current.recordResponse(peer, response)
			report(true)
		},
		Done: func(bool) { f.fetchSupplements(current, done) },
	})
}

// fetchSupplements continues a failed or stalled fetch with the validators that have returned a row. It passes done the run, or nil.
func (f *Fetcher) fetchSupplements(failed *Fetch, done func(*format.DecodedRun)) {
	validatorCount, rows := f.env.Log.Committee.GetSize(), slices.Clone(failed.rows)
	var sources []int
	for _, row := range rows {
		if row.Peer < validatorCount {
			sources = append(sources, row.Peer)
		}
	}
	code, err := f.env.GetSupplementCode(failed.Segment, validatorCount)
	if err != nil || code.RowCount == 0 || len(sources) < code.Committee.GetDataShardCount() {
		done(nil)
		return
	}
	current := f.newFetch(failed.Run, failed.Layout, nil) // A search for liars may still use failed.
	current.Request.FromSupplement = true
	stored, _ := code.LocateRange(current.GetByteRange())
	var supplements []ReceivedRow
	f.StartQuery(current.Request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: len(sources),
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			if uint64(len(response.GetData())) == stored.End-stored.First {
				supplements = append(supplements, ReceivedRow{peer, peer, response.GetData()})
			}
			report(true)
		},
		Done: func(bool) {
			var decoded *format.DecodedRun
			f.env.Scheduler.RunJob(runloop.PoolEvidence, func() { decoded = current.DecodeWithSupplements(code, rows, supplements) }, func() { done(decoded) })
		},
	})
}

func (f *Fetch) GetByteRange() format.NumberRange {
	return format.NumberRange{First: f.Offset, End: f.Offset + f.Layout.GetRunSize(f.Run)}
}

func shuffleRows(random *rand.Rand, rows []ReceivedRow) {
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
}

// DecodeWithSupplements returns the run, or nil. The ShardIndex of a supplement is its validator.
// Supplements have no proofs, so it draws subsets until the contents have the sealed roots.
func (f *Fetch) DecodeWithSupplements(code supplementformat.Code, rows, supplements []ReceivedRow) *format.DecodedRun {
	if f.IsUnit {
		rows, _ = f.verifyUnitRows(rows)
	}
	if len(rows) == 0 {
		return nil
	}
	_, covered := code.LocateRange(f.GetByteRange())
	rowSize, dataCount := len(rows[0].Data), f.Layout.GetDataShardCount()
	for range min(supplementformat.MaxAttempts, 1+supplementformat.MaxDecodeBytes/(rowSize*dataCount)) {
		shuffleRows(f.Random, rows)
		shuffleRows(f.Random, supplements)
		extraRows, err := code.DecodeExtraRows(SelectRows(code.Committee, supplements))
		if err != nil {
			return nil
		}
		var candidates []ReceivedRow
		for index, row := range extraRows {
			candidates = append(candidates, ReceivedRow{ShardIndex: code.FirstRowIndex + index, Data: row[f.Offset-covered.First:][:rowSize]})
		}
		selected := SelectRows(code.Extended, append(candidates, rows...))
		if code.Extended.CompleteRows(selected) != nil {
			return nil
		}
		if decoded := f.decodeSelected(selected[:f.Layout.GetShardCount()]); decoded != nil {
			return decoded
		}
	}
	return nil
}
