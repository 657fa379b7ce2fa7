package repair

import (
	"errors"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// repairFetcher is the runFetcher of repairs. What too few objects have, it takes from the validators' hot tiers:
// a unit from any one of them, and a bundle from their shards. Its result for evidence has the row but no contents.
type repairFetcher struct {
	env     *environment.Environment
	objects *read.Fetcher
	units   *unitBuilder
	losses  *LossDetector
	// waiting holds the callbacks of each fetch in progress. Operations on adjacent segments need the same headers.
	waiting map[format.RunKey][]func(*format.DecodedRun, error)
}

func (f *repairFetcher) FetchRun(requested format.Run, done func(*format.DecodedRun, error)) {
	key := requested.GetKey()
	if f.waiting[key] = append(f.waiting[key], done); len(f.waiting[key]) > 1 {
		return
	}
	f.fetchFromAnyTier(requested, func(decoded *format.DecodedRun, err error) {
		callbacks := f.waiting[key]
		delete(f.waiting, key)
		for _, callback := range callbacks {
			callback(decoded, err)
		}
	})
}

func (f *repairFetcher) fetchFromAnyTier(requested format.Run, done func(*format.DecodedRun, error)) {
	f.objects.FetchRun(requested, func(decoded *format.DecodedRun, fetchErr error) {
		finish := func(decoded *format.DecodedRun) {
			if decoded != nil {
				fetchErr = nil
			}
			done(decoded, fetchErr)
		}
		switch layout, err := f.env.GetLayout(requested.Segment); {
		case err != nil || !errors.Is(fetchErr, read.ErrUnavailable):
			finish(decoded)
		case requested.IsUnit:
			f.fetchUnit(requested, layout, finish)
		default:
			f.appendRows(nil, requested, layout, finish)
		}
	})
}

// fetchUnit passes done the unit, or nil.
func (f *repairFetcher) fetchUnit(unit format.Run, layout format.Layout, done func(*format.DecodedRun)) {
	f.units.buildUnit(unit.Segment, unit.Offset, func(content []byte) {
		f.verifyUnit(unit, layout, content, func(decoded *format.DecodedRun) {
			if decoded != nil {
				done(decoded)
			} else {
				f.requestUnit(unit, layout, done)
			}
		})
	})
}

func (f *repairFetcher) requestUnit(unit format.Run, layout format.Layout, done func(*format.DecodedRun)) {
	request, validatorCount := f.objects.NewRequest(unit, layout), f.env.Log.Committee.GetSize()
	request.FromHotTier = true
	var peers []int
	for offset := 1; offset < validatorCount; offset++ {
		peers = append(peers, (f.env.Self+offset)%validatorCount)
	}
	var result *format.DecodedRun
	f.objects.StartQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: peers, MissingCount: 1,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			f.verifyUnit(unit, layout, response.GetData(), func(decoded *format.DecodedRun) {
				if decoded != nil {
					result = decoded
				}
				report(decoded != nil)
			})
		},
		Done: func(bool) { done(result) },
	})
}

// verifyUnit passes done nil unless content has the root that the sealed segment commits to.
func (f *repairFetcher) verifyUnit(unit format.Run, layout format.Layout, content []byte, done func(*format.DecodedRun)) {
	var decoded *format.DecodedRun
	f.env.Scheduler.RunJob(runloop.PoolEvidence, func() {
		if shard, err := layout.DeriveShard(unit.Encodings[0], content, layout.ShardIndex); err == nil {
			decoded = &format.DecodedRun{Contents: [][]byte{content}, Row: layout.AppendUnitRow(nil, shard)}
		}
	}, func() { done(decoded) })
}

// appendRows restores the bundles of remaining one at a time, because each may be in another tier. It passes done nil if one fails.
func (f *repairFetcher) appendRows(rows []byte, remaining format.Run, layout format.Layout, done func(*format.DecodedRun)) {
	if len(remaining.Encodings) == 0 {
		done(&format.DecodedRun{Row: rows})
		return
	}
	first := format.Run{Segment: remaining.Segment, Offset: remaining.Offset, Encodings: remaining.Encodings[:1], Bundles: remaining.Bundles[:1]}
	remaining.Offset, remaining.Encodings, remaining.Bundles = first.Offset+layout.GetRunSize(first), remaining.Encodings[1:], remaining.Bundles[1:]
	var trySources func(sources ...rowSource)
	trySources = func(sources ...rowSource) {
		sources[0](first, layout, func(row []byte) {
			switch {
			case row != nil:
				f.appendRows(append(rows, row...), remaining, layout, done)
			case len(sources) > 1:
				trySources(sources[1:]...)
			default:
				done(nil)
			}
		})
	}
	trySources(f.readOwnRow, f.fetchArchivedRow, f.repairOwnRow, f.replaceLostRow)
}

// rowSource passes done this validator's row of one bundle, or nil.
type rowSource func(bundle format.Run, layout format.Layout, done func(row []byte))

func (f *repairFetcher) readOwnRow(bundle format.Run, layout format.Layout, done func([]byte)) {
	var row []byte
	f.env.Scheduler.RunJob(runloop.PoolDisk, func() {
		shard, err := f.env.Store.GetShard(signing.Digest(bundle.Encodings[0].GetShardRoot()))
		if err == nil && layout.VerifyShard(bundle.Encodings[0], shard, layout.ShardIndex) == nil {
			row = shard.GetData()
		}
	}, func() { done(row) })
}

func (f *repairFetcher) fetchArchivedRow(bundle format.Run, _ format.Layout, done func([]byte)) {
	f.objects.FetchRun(bundle, func(decoded *format.DecodedRun, err error) {
		if err != nil {
			done(nil)
		} else {
			done(decoded.Row)
		}
	})
}

func (f *repairFetcher) repairOwnRow(bundle format.Run, layout format.Layout, done func([]byte)) {
	f.env.RepairBundleShard(bundle.Bundles[0], func(error) { f.readOwnRow(bundle, layout, done) })
}

func (f *repairFetcher) replaceLostRow(bundle format.Run, layout format.Layout, done func([]byte)) {
	f.losses.ConfirmLoss(bundle, func(isLost bool) {
		if isLost {
			done(make([]byte, layout.GetRunSize(bundle)))
		} else {
			done(nil)
		}
	})
}
