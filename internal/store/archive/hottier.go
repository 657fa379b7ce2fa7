package archive

import (
	"errors"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// repairFetcher is the runFetcher of repairs. What too few objects have, it takes from the validators' hot tiers:
// a unit from any one of them, and a bundle from their shards. Its result for evidence has the row but no contents.
type repairFetcher struct {
	env     *environment
	objects *fetcher
	units   *unitBuilder
	losses  *lossDetector
}

func (f *repairFetcher) fetchRun(requested run, done func(*decodedRun, error)) {
	f.objects.fetchRun(requested, func(decoded *decodedRun, fetchErr error) {
		finish := func(decoded *decodedRun) {
			if decoded != nil {
				fetchErr = nil
			}
			done(decoded, fetchErr)
		}
		switch layout, err := f.env.getLayout(requested.segment); {
		case err != nil || !errors.Is(fetchErr, ErrUnavailable):
			finish(decoded)
		case requested.isUnit:
			f.fetchUnit(requested, layout, finish)
		default:
			f.appendRows(nil, requested, layout, finish)
		}
	})
}

// fetchUnit passes done the unit, or nil.
func (f *repairFetcher) fetchUnit(unit run, layout layout, done func(*decodedRun)) {
	f.units.buildUnit(unit.segment, unit.offset, func(content []byte) {
		f.verifyUnit(unit, layout, content, func(decoded *decodedRun) {
			if decoded != nil {
				done(decoded)
			} else {
				f.requestUnit(unit, layout, done)
			}
		})
	})
}

func (f *repairFetcher) requestUnit(unit run, layout layout, done func(*decodedRun)) {
	request, validatorCount := f.objects.newRequest(unit, layout), f.env.Log.Committee.GetSize()
	request.FromHotTier = true
	var peers []int
	for offset := 1; offset < validatorCount; offset++ {
		peers = append(peers, (f.env.Self+offset)%validatorCount)
	}
	var result *decodedRun
	f.objects.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: peers, MissingCount: 1,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			f.verifyUnit(unit, layout, response.GetData(), func(decoded *decodedRun) {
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
func (f *repairFetcher) verifyUnit(unit run, layout layout, content []byte, done func(*decodedRun)) {
	var decoded *decodedRun
	f.env.Scheduler.RunJob(runloop.PoolEvidence, func() {
		if shard, err := layout.DeriveShard(unit.encodings[0], content, layout.shardIndex); err == nil {
			decoded = &decodedRun{[][]byte{content}, layout.appendUnitRow(nil, shard)}
		}
	}, func() { done(decoded) })
}

// appendRows restores the bundles of remaining one at a time, because each may be in another tier. It passes done nil if one fails.
func (f *repairFetcher) appendRows(rows []byte, remaining run, layout layout, done func(*decodedRun)) {
	if len(remaining.encodings) == 0 {
		done(&decodedRun{row: rows})
		return
	}
	first := run{segment: remaining.segment, offset: remaining.offset, encodings: remaining.encodings[:1], bundles: remaining.bundles[:1]}
	remaining.offset, remaining.encodings, remaining.bundles = first.offset+layout.getRunSize(first), remaining.encodings[1:], remaining.bundles[1:]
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
type rowSource func(bundle run, layout layout, done func(row []byte))

func (f *repairFetcher) readOwnRow(bundle run, layout layout, done func([]byte)) {
	var row []byte
	f.env.Scheduler.RunJob(runloop.PoolDisk, func() {
		shard, err := f.env.Store.GetShard(signing.Digest(bundle.encodings[0].GetShardRoot()))
		if err == nil && layout.VerifyShard(bundle.encodings[0], shard, layout.shardIndex) == nil {
			row = shard.GetData()
		}
	}, func() { done(row) })
}

func (f *repairFetcher) fetchArchivedRow(bundle run, _ layout, done func([]byte)) {
	f.objects.fetchRun(bundle, func(decoded *decodedRun, err error) {
		if err != nil {
			done(nil)
		} else {
			done(decoded.row)
		}
	})
}

func (f *repairFetcher) repairOwnRow(bundle run, layout layout, done func([]byte)) {
	f.env.repairShard(bundle.bundles[0], func(error) { f.readOwnRow(bundle, layout, done) })
}

func (f *repairFetcher) replaceLostRow(bundle run, layout layout, done func([]byte)) {
	f.losses.confirmLoss(bundle, func(isLost bool) {
		if isLost {
			done(make([]byte, layout.getRunSize(bundle)))
		} else {
			done(nil)
		}
	})
}
