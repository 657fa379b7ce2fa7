package voting

import (
	"slices"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestBurstIsJudgedAfterTheFirstProposalOfEachClient(t *testing.T) {
	var tasks []*task
	for _, client := range []string{"burst", "burst", "burst", "first", "burst", "second", "first"} {
		tasks = append(tasks, &task{header: &pb.Attempt{SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{Client: client}}}})
	}
	var order []int
	for _, sorted := range interleaveClients(slices.Clone(tasks)) {
		order = append(order, slices.Index(tasks, sorted))
	}
	if expected := []int{0, 3, 5, 1, 6, 2, 4}; !slices.Equal(order, expected) {
		t.Errorf("order is %v, expected %v", order, expected)
	}
}
