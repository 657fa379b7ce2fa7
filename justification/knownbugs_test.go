package justification_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The evidence is that of TestSearchStopsAtItsTotalCost, with an attestation.
func TestSearchOfAttestedRecordsStopsAtItsTotalCost(t *testing.T) {
	policy := compilePolicy(t, &pb.Policy{
		Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{{Name: "tested", ItemKind: "report", Attestors: []string{"ci"}, Predicate: nestedLoops}},
	})
	evidence := require.Value(bundle.New([]bundle.Item{{
		Name: "report", Kind: "report", Content: []byte(strings.Repeat(formatList("1", 100)+"\n", 100) + "[0,-1]\n"),
		Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: 1, Signature: make([]byte, 64)},
	}}))
	change := require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: "{}"}))
	var violation error
	if _, unmet := justification.FindSupport(&justification.Case{Change: change, Policy: policy, Bundle: evidence}); unmet == nil {
		violation = errors.New("the search reached line 101, beyond the total cost limit")
	}
	knownbug.ExpectFailure(t, "V4-56", violation, "reached line 101")
}
