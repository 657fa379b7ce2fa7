package justification_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// newCostlyCase has a supporting record, and after it recordCount copies of record, which fails.
func newCostlyCase(t *testing.T, record string, recordCount int) *justification.Case {
	policy := compilePolicy(t, &pb.Policy{
		Domain: "a", Actions: []string{"a"},
		Obligations: []*pb.Obligation{{Name: "tested", ItemKind: "report", Attestors: []string{"ci"}, Predicate: nestedLoops}},
	})
	evidence := require.Value(bundle.New([]bundle.Item{{
		Name: "report", Kind: "report", Content: []byte("[0,-1]\n" + strings.Repeat(record+"\n", recordCount)),
		Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: 1, Signature: make([]byte, 64)},
	}}))
	return &justification.Case{Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: "{}"})), Policy: policy, Bundle: evidence}
}

func TestAttestedRecordsHaveATotalCost(t *testing.T) {
	c := newCostlyCase(t, formatList("1", 100), justification.MaxRecords-1)
	_, unmet := justification.FindSupport(c)
	if unmet == nil {
		t.Fatal("the records support the obligation, expected them to exceed the total cost")
	}
	assertError(t, unmet.Cause, "total cost limit of 20000000")
	assertError(t, errors.Join(justification.ListFaults(c, &pb.Citation{Obligation: 1})...), "total cost limit of 20000000")
	if citations := justification.CompleteRejection(c, []*pb.Citation{{Obligation: 1}}); len(citations) != 1 || citations[0].GetItem() != 0 {
		t.Errorf("the rejection cites %v, expected no item", citations)
	}
	if _, unmet := justification.FindSupport(newCostlyCase(t, formatList("1", 10), justification.MaxRecords-1)); unmet != nil {
		t.Errorf("the most records that a bundle may have fail with %v, expected support", unmet.Cause)
	}
}
