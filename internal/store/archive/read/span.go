package read

import (
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Span holds the same unverified byte range of t+1 objects with distinct shards. It saves a request for each run in it.
type Span struct {
	layout format.Layout
	offset uint64
	// rows is indexed by shard.
	rows [][]byte
}

// ListOtherMembers returns them in random order, with the suspects last.
func (f *Fetcher) ListOtherMembers() []int {
	getPeer := func(peer int) int { return peer }
	members := rand.New(rand.NewPCG(f.AllocateRequestID(), 0)).Perm(f.env.Log.Committee.GetSize())
	members = slices.DeleteFunc(members, func(peer int) bool { return peer == f.env.Self })
	return sortSuspectsLast(sortSuspectsLast(members, f.suspects, getPeer), f.liars, getPeer)
}

// FetchSpan passes done nil if too few members return byteRange.
func (f *Fetcher) FetchSpan(segment *pb.Segment, layout format.Layout, byteRange format.NumberRange, done func(*Span)) {
	sources, request := f.ListOtherMembers(), f.NewRequest(format.Run{Segment: segment, Offset: byteRange.First}, layout)
	if request.Length, request.IsRepair = byteRange.End-byteRange.First, true; f.env.IsWithheld(request) {
		done(nil)
		return
	}
	span := &Span{layout: layout, offset: byteRange.First, rows: make([][]byte, layout.GetShardCount())}
	transferTime := environment.GetTransferTime(request.GetLength()*uint64(layout.GetDataShardCount()), transferRate)
	f.Queries.StartRequest(request.GetRequestId(), &hedge.Request[*pb.SegmentReadResponse]{
		Sources: sources, MissingCount: layout.GetDataShardCount(), HedgeDelay: environment.RetryDelay + transferTime, Timeout: FetchTimeout + 2*transferTime,
		Send: func(peer int) { f.sendRequest(peer, request) },
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			index := response.GetShardIndex()
			isUseful := uint64(len(response.GetData())) == request.GetLength() && index < segment.GetShardCount() && span.rows[index] == nil
			if isUseful {
				span.rows[index] = response.GetData()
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

// LoadRun takes a run within the span. It returns ErrUnavailable unless the rows restore the run's shard roots.
func (s *Span) LoadRun(requested format.Run) (*format.DecodedRun, error) {
	first := requested.Offset - s.offset
	end := first + s.layout.GetRunSize(format.Run{Encodings: requested.Encodings}) // A unit's proof is not coded.
	selected := make([][]byte, len(s.rows))
	for index, row := range s.rows {
		if row != nil {
			selected[index] = row[first:end:end]
		}
	}
	if decoded := (&Fetch{Run: requested, Layout: s.layout}).decodeSelected(selected); decoded != nil {
		return decoded, nil
	}
	return nil, ErrUnavailable
}
