package api

import (
	"context"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// chainLagCount is the number of checkpoints before the arrival of a request that its chain includes. Another
	// validator can lag by that many and still move the client's pin.
	chainLagCount = 4
	// cachedRangeCount exceeds the ranges that the concurrent answers of one validator share.
	cachedRangeCount = 1024
)

// attachChains returns the interceptor that gives an answer the proof that links it to its client's pin.
func attachChains(config Config) connect.UnaryInterceptorFunc {
	cache, _ := lru.New[[2]uint64, []byte](cachedRangeCount) // It fails only for a size below 1.
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			text := request.Header().Get(rpc.PinnedSizeHeader)
			if text == "" {
				return next(ctx, request)
			}
			pinnedSize, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return nil, newError(
					connect.CodeInvalidArgument,
					"%s is %.32q, expected a log size",
					rpc.PinnedSizeHeader,
					text,
				)
			}
			_, arrivalView, _ := getView(config)
			response, err := next(ctx, request)
			if err != nil {
				return nil, err
			}
			backend, view, viewErr := getView(config)
			field := findChainField(response)
			if viewErr != nil || field == nil {
				return response, nil
			}
			endSize := pinnedSize
			if checkpoints := rpc.ListCheckpoints(response); len(checkpoints) > 0 {
				endSize = checkpoints[0].GetHeader().GetCheckpoint().GetLogSize()
			}
			if pinnedSize <= endSize && endSize <= view.GetLogSize() {
				sizes := selectChainSizes(pinnedSize, endSize, arrivalView.GetLogSize(), view.EarlierLogSizes)
				*field = buildChain(backend, cache, sizes)
			}
			return response, nil
		}
	}
}

// findChainField returns nil if the type of response has no chain.
func findChainField(response connect.AnyResponse) **pb.ConsistencyChain {
	switch message := response.Any().(type) {
	case *pb.SubmitResponse:
		return &message.ConsistencyChain
	case *pb.SubmitClaimResponse:
		return &message.ConsistencyChain
	case *pb.GetDecisionResponse:
		return &message.ConsistencyChain
	case *pb.ReadLogResponse:
		return &message.ConsistencyChain
	case *pb.SearchResponse:
		return &message.ConsistencyChain
	default:
		return nil
	}
}

// selectChainSizes returns the positive sizes from pinnedSize to endSize that the client's pin may have by now.
func selectChainSizes(pinnedSize, endSize, arrivalSize uint64, earlierSizes []uint64) []uint64 {
	arrivalIndex, _ := slices.BinarySearch(earlierSizes, arrivalSize)
	sizes := []uint64{0, pinnedSize}
	for _, size := range earlierSizes[max(arrivalIndex-chainLagCount, 0):] {
		if pinnedSize < size && size < endSize {
			sizes = append(sizes, size)
		}
	}
	return slices.Compact(append(sizes, endSize))[1:]
}

// buildChain returns nil if a hash is not on the local disk. The client then calls ProveConsistency, which reads
// the archive and reports errors.
func buildChain(backend *Backend, cache *lru.Cache[[2]uint64, []byte], sizes []uint64) *pb.ConsistencyChain {
	ranges := make([][]byte, len(sizes))
	var begin uint64
	for index, end := range sizes {
		hashes, isCached := cache.Get([2]uint64{begin, end})
		if !isCached {
			nodes, err := backend.Store.GetNodes(compact.RangeNodes(begin, end, nil))
			if err != nil {
				return nil
			}
			hashes = slices.Concat(nodes...)
			cache.Add([2]uint64{begin, end}, hashes)
		}
		ranges[index], begin = hashes, end
	}
	return &pb.ConsistencyChain{LogSizes: sizes, Hashes: slices.Concat(ranges...)}
}
