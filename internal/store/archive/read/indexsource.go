package read

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/index"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxIndexedStripes stripes are read in one job of a few milliseconds.
const maxIndexedStripes = 8

type indexSource struct {
	readers *Factory
	fetcher *Fetcher
}

// NewIndexSource returns the source from which the search index is built.
func NewIndexSource(readers *Factory, fetcher *Fetcher) index.Source {
	return indexSource{readers, fetcher}
}

func (s indexSource) FindSegment(number uint64, done func(*pb.Segment, error)) {
	Run(s.readers, func(r *Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(number) }, done)
}

func (s indexSource) ReadKeys(entries format.NumberRange, addEntry func(keys [][]byte), done func(requestCount int, err error)) {
	Run(s.readers, func(r *Reader) (requestCount int, firstErr error) {
		var batch [][]byte
		for first, stripeCount := entries.First, 0; first < entries.End && stripeCount < maxIndexedStripes; stripeCount++ {
			stripe, end, err := r.readStripe(first, entries.End, format.MaxEntryStripeBytes)
			batch, first, firstErr = append(batch, stripe...), end, cmp.Or(firstErr, err)
		}
		if firstErr != nil {
			return 0, firstErr
		}
		for _, encoded := range batch {
			keys, err := format.ListIndexKeys(encoded)
			if err != nil {
				return 0, err
			}
			addEntry(keys)
		}
		return len(r.fetched) * (r.Env.Log.Committee.GetFaultTolerance() + 1), nil
	}, done)
}

func (s indexSource) QueryPeers(object *pb.IndexObjectRequest, parallelCount int, verify func(data []byte, report func(isAccepted bool)), done func(isAccepted bool)) {
	env := s.readers.Env
	request, validatorCount := &pb.SegmentReadRequest{RequestId: s.fetcher.AllocateRequestID(), IndexObject: object}, uint64(env.Log.Committee.GetSize())
	var peers []int
	for offset := range validatorCount {
		if peer := int((request.GetRequestId()%validatorCount + offset) % validatorCount); peer != env.Self {
			peers = append(peers, peer)
		}
	}
	s.fetcher.StartQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: peers, MissingCount: 1, SpareCount: parallelCount - 1, Done: done,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			if len(response.GetData()) == 0 {
				report(false)
			} else {
				verify(response.GetData(), report)
			}
		},
	})
}
