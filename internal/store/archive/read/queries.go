package read

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// StartQuery sends request, which is not a read of an object, to the sources of query.
func (f *Fetcher) StartQuery(request *pb.SegmentReadRequest, query *hedge.Request[*pb.SegmentReadResponse]) {
	query.HedgeDelay, query.Timeout = environment.RetryDelay, FetchTimeout
	query.Send = func(peer int) { f.sendRequest(peer, request) }
	query.OnOverdue = func(overdue validatorset.Set) { query.SpareCount += overdue.Count() }
	f.Queries.StartRequest(request.GetRequestId(), query)
}

// QueryPeer is StartQuery for one source. It passes done the response, or nil after the timeout.
func (f *Fetcher) QueryPeer(peer int, request *pb.SegmentReadRequest, done func(*pb.SegmentReadResponse)) {
	f.StartQuery(request, f.newPeerQuery(peer, request, done))
}

// QueryPeerWithTimeout is QueryPeer for a request that may take long, and so must not delay the hedges of the others.
func (f *Fetcher) QueryPeerWithTimeout(
	peer int, request *pb.SegmentReadRequest, timeout time.Duration, done func(*pb.SegmentReadResponse),
) {
	query := f.newPeerQuery(peer, request, done)
	query.HedgeDelay, query.Timeout, query.OnOverdue = timeout, timeout, func(validatorset.Set) {}
	query.Send = func(peer int) { f.sendRequest(peer, request) }
	f.longQueries.StartRequest(request.GetRequestId(), query)
}

func (f *Fetcher) newPeerQuery(
	peer int, request *pb.SegmentReadRequest, done func(*pb.SegmentReadResponse),
) *hedge.Request[*pb.SegmentReadResponse] {
	request.RequestId = f.AllocateRequestID()
	var answer *pb.SegmentReadResponse
	return &hedge.Request[*pb.SegmentReadResponse]{
		Sources: []int{peer}, MissingCount: 1,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			answer = response
			report(true)
		},
		Done: func(bool) { done(answer) },
	}
}

// listConfirmedValues returns the values that more than liarCount of answers have, compared by their encoding.
func listConfirmedValues[A, T any](answers []A, liarCount int, listValues func(A) []T, encodeValue func(T) []byte) (confirmed []T) {
	answerIndexes := map[string][]int{}
	for index, answer := range answers {
		for _, value := range listValues(answer) {
			if key := string(encodeValue(value)); !slices.Contains(answerIndexes[key], index) {
				if answerIndexes[key] = append(answerIndexes[key], index); len(answerIndexes[key]) == liarCount+1 {
					confirmed = append(confirmed, value)
				}
			}
		}
	}
	return confirmed
}
