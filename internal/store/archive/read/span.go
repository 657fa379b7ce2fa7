package read

import (
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Span holds the same unverified byte range of t+1 objects with distinct shards. It saves a request for each run in it.
type Span struct {
	layout format.Layout
	offset uint64
	rows   []ReceivedRow
}

// ListOtherMembers returns them in random order, with the suspects last.
func (f *Fetcher) ListOtherMembers() []int {
	getPeer := func(peer int) int { return peer }
	members := rand.New(rand.NewPCG(f.AllocateRequestID(), 0)).Perm(f.env.Log.Committee.GetSize())
	members = slices.DeleteFunc(members, func(peer int) bool { return peer == f.env.Self })
	return sortSuspectsLast(sortSuspectsLast(members, f.suspects, getPeer), f.liars, getPeer)
}

// FetchSpan passes done nil if too few members other than excludedPeer return byteRange.
func (f *Fetcher) FetchSpan(
	segment *pb.Segment, layout format.Layout, byteRange format.NumberRange, excludedPeer int, done func(*Span),
) {
	sources := sortSuspectsLast(slices.Insert(f.ListOtherMembers(), 0, f.env.Self), f.suspects, func(peer int) int {
		return peer
	})
	sources = slices.DeleteFunc(sources, func(peer int) bool { return peer == excludedPeer })
	request := f.NewRequest(format.Run{Segment: segment, Offset: byteRange.First}, layout)
	if request.Length, request.IsRepair = byteRange.End-byteRange.First, true; f.env.IsWithheld(request) {
		done(nil)
		return
	}
	span := &Span{layout: layout, offset: byteRange.First}
	var shardIndexes validatorset.Set
	transferTime := environment.GetTransferTime(request.GetLength()*uint64(layout.GetDataShardCount()), transferRate)
	f.Queries.StartRequest(request.GetRequestId(), &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: layout.GetDataShardCount(), HedgeDelay: environment.RetryDelay + transferTime, Timeout: FetchTimeout + 2*transferTime,
		Send: func(peer int) { f.sendRequest(peer, request) },
		Verify: func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			index := response.GetShardIndex()
			isUseful := uint64(len(response.GetData())) == request.GetLength() && index < segment.GetShardCount() &&
				!shardIndexes.Contains(int(index))
			if isUseful {
				shardIndexes.Add(int(index))
				span.rows = append(span.rows, ReceivedRow{peer, int(index), response.GetData()})
			}
			report(isUseful)
		},
		OnOverdue: func(overdue validatorset.Set) { f.suspects = f.suspects.Union(overdue) },
		Done: func(isComplete bool) {
			if isComplete {
				done(span)
			} else {
				done(nil)
			}
		},
	})
}

// DecodeShards takes a run within the span. It returns the verified content of each of its encodings, and their shards
// at the index of the span's layout.
func (s *Span) DecodeShards(requested format.Run) (contents [][]byte, shards []*pb.Shard, err error) {
	return s.layout.DecodeRun(requested.Encodings, SelectRows(s.layout.Coder, s.cutRows(requested)),
		s.layout.ShardIndex)
}

func (s *Span) cutRows(requested format.Run) []ReceivedRow {
	first := requested.Offset - s.offset
	end := first + s.layout.GetRunSize(format.Run{Encodings: requested.Encodings}) // A unit's proof is not coded.
	rows := slices.Clone(s.rows)
	for position, row := range rows {
		rows[position].Data = row.Data[first:end:end]
	}
	return rows
}

// ExposeWrongRows takes a run that span does not restore. It fetches that run by itself, and treats the peers whose
// rows in span differ like those whose rows differ in that fetch. Then it calls done.
func (f *Fetcher) ExposeWrongRows(span *Span, failed format.Run, done func()) {
	f.FetchRun(failed, func(decoded *format.DecodedRun, err error) {
		if err != nil {
			done()
			return
		}
		var wrongPeers validatorset.Set
		f.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			wrongPeers = listWrongPeers(span.layout, span.cutRows(failed), decoded.Contents)
		}, func() {
			if f.suspects = f.suspects.Union(wrongPeers); !wrongPeers.IsEmpty() {
				f.OnDamage(failed.Segment.GetNumber(), wrongPeers)
			}
			done()
		})
	})
}
