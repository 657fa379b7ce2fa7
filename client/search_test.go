package client

import (
	"errors"
	"slices"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSearchChecksEachResult(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog("a", "b", "c")
	for name, test := range map[string]struct {
		behavior        behavior
		query           *pb.SearchQuery
		expectedIndexes []uint64
		expectedErr     error
	}{
		"all pages":       {answerHonestly, nil, []uint64{0, 1, 2}, nil},
		"other resource":  {answerHonestly, &pb.SearchQuery{Resource: "a"}, []uint64{0}, ErrVerification},
		"no progress":     {alterResponse(func(r *pb.SearchResponse) { r.NextIndex = 0 }), nil, nil, ErrVerification},
		"repeated result": {alterResponse(func(r *pb.SearchResponse) { r.Certificates = slices.Repeat(r.Certificates, 2) }), nil, nil, ErrVerification},
		"altered entry":   {alterResponse(func(r *pb.SearchResponse) { r.Certificates[0].InclusionProof = nil }), nil, nil, ErrVerification},
	} {
		c, _ := startCluster(t, shared, test.behavior)
		var indexes []uint64
		var lastErr error
		for decision, err := range c.Search(ctx, test.query, 0) {
			if lastErr = err; err == nil {
				indexes = append(indexes, decision.Index)
			}
		}
		if !slices.Equal(indexes, test.expectedIndexes) || !errors.Is(lastErr, test.expectedErr) {
			t.Errorf("%s: Search gave %v and error %v, expected %v and %v", name, indexes, lastErr, test.expectedIndexes, test.expectedErr)
		}
	}
}
