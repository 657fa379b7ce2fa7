package read

import (
	"cmp"
	"fmt"

	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ValidateConsistencyRequest requires 0 < first_size <= second_size.
func ValidateConsistencyRequest(request *pb.ProveConsistencyRequest) error {
	if size := request.GetFirstSize(); size == 0 || size > request.GetSecondSize() {
		return fmt.Errorf("first_size is %d, expected 1 to second_size, which is %d", size, request.GetSecondSize())
	}
	return nil
}

// AnswerConsistencyRequest answers a valid request whose second_size the log has reached.
func (r *Reader) AnswerConsistencyRequest(request *pb.ProveConsistencyRequest) (*pb.ProveConsistencyResponse, error) {
	size := request.GetFirstSize()
	frontier, frontierErr := r.getNodes(compact.RangeNodes(0, size, nil), size-1)
	hashes, err := r.ProveConsistency(size, request.GetSecondSize())
	if err = cmp.Or(frontierErr, err); err != nil {
		return nil, err
	}
	prefix, err := format.RangeFactory.NewRange(0, size, frontier)
	if err != nil {
		return nil, err
	}
	root, err := prefix.GetRootHash(nil)
	return &pb.ProveConsistencyResponse{FirstRoot: root, Hashes: hashes}, err
}
