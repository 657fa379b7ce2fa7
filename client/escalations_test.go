package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (v *mockValidator) ListEscalations(ctx context.Context, request *pb.ListEscalationsRequest) (*pb.ListEscalationsResponse, error) {
	return serveRequest(ctx, v, request, func(context.Context, *pb.ListEscalationsRequest) (*pb.ListEscalationsResponse, error) {
		return &pb.ListEscalationsResponse{Groups: search.GroupEscalations(v.log.listEscalations())}, nil
	})
}

func (l *mockLog) listEscalations() (escalations []search.Escalation) {
	for _, entry := range l.entries {
		escalations = append(escalations, search.DescribeEscalation(entry))
	}
	return escalations
}

func TestLyingValidatorsCannotHideOrInventAnEscalation(t *testing.T) {
	t.Parallel()
	shared := newMockLog("a", "b", "c")
	for name, lie := range map[string]func(*pb.ListEscalationsResponse){
		"omits all":        func(r *pb.ListEscalationsResponse) { r.Groups = nil },
		"claims a gap":     func(r *pb.ListEscalationsResponse) { r.Groups, r.FirstIndex = nil, 1<<60 },
		"replaces one":     func(r *pb.ListEscalationsResponse) { r.Groups[0].Indexes[1] = 1<<64 - 1 },
		"repeats one":      func(r *pb.ListEscalationsResponse) { r.Groups[0].Indexes = []uint64{7, 7, 7} },
		"alters the group": func(r *pb.ListEscalationsResponse) { r.Groups[0].Client = "other" },
	} {
		c, _ := startCluster(t, shared, alterResponse(lie), alterResponse(lie), answerHonestly, answerHonestly, answerHonestly)
		listed := require.Value(c.ListEscalations(newContext(t, testTimeout)))
		if listed.GetFirstIndex() != 0 || !slices.Equal(search.UngroupEscalations(listed.GetGroups()), shared.listEscalations()) {
			t.Errorf("%s: the list is %v, expected the 3 escalations", name, listed)
		}
	}
}

func TestUnconfirmedOmissionIsReported(t *testing.T) {
	t.Parallel()
	omitAll := alterResponse(func(r *pb.ListEscalationsResponse) { r.Groups = nil })
	reportGap := alterResponse(func(r *pb.ListEscalationsResponse) { r.Groups, r.FirstIndex = nil, 2 })
	c, _ := startCluster(t, newMockLog("a", "b"), omitAll, omitAll, reportGap, answerHonestly, answerHonestly)
	if listed := require.Value(c.ListEscalations(newContext(t, testTimeout))); listed.GetFirstIndex() != 2 {
		t.Errorf("the list is %v, expected first_index 2", listed)
	}
}

func TestListJoinsThePagesOfEachValidator(t *testing.T) {
	t.Parallel()
	shared := newMockLog("a", "b", "c")
	newPager := func() behavior {
		var pageCount atomic.Uint64
		return alterResponse(func(r *pb.ListEscalationsResponse) {
			index := 2 - (pageCount.Add(1)-1)%3
			r.Groups, r.FirstIndex, r.HasEarlierPage = search.GroupEscalations(shared.listEscalations()[index:index+1]), index, index > 0
		})
	}
	endless := alterResponse(func(r *pb.ListEscalationsResponse) { r.Groups, r.FirstIndex, r.HasEarlierPage = nil, 3, true })
	c, _ := startCluster(t, shared, endless, newPager(), newPager(), newPager(), newPager())
	listed := require.Value(c.ListEscalations(newContext(t, testTimeout)))
	if listed.GetFirstIndex() != 0 || !slices.Equal(search.UngroupEscalations(listed.GetGroups()), shared.listEscalations()) {
		t.Errorf("the list is %v, expected the 3 escalations", listed)
	}
}
