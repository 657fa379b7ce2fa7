package justification

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRecordWithAnUnreadableTimeIsNotOlder(t *testing.T) {
	policy := require.Value(CompilePolicy(&pb.Policy{Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{
		{Name: "verified", ItemKind: "backup", Attestors: []string{"ci"}, Predicate: "value.ok", LatestBy: "time"},
	}}))
	// The second record has the later attestation.
	for records, isSuperseded := range map[[2]string]bool{
		{`{"ok":false,"time":"2025-01-01"}`, `{"ok":true,"time":"2024-01-01T00:00:00Z"}`}: true,
		{`{"ok":false,"time":"2025-01-01T00:00:00Z"}`, `{"ok":true,"time":1704067200}`}:   true,
		{`{"ok":false}`, `{"ok":true,"time":"2024-01-01T00:00:00Z"}`}:                     false,
	} {
		var items []bundle.Item
		for index, record := range records {
			attestation := &pb.Attestation{Attestor: "ci", IssuedAtMs: int64(index + 1), Signature: make([]byte, 64)}
			items = append(items, bundle.Item{Name: fmt.Sprint(index), Kind: "backup", Content: []byte(record), Attestation: attestation})
		}
		c := &Case{Change: require.Value(ParseChange(&pb.Change{Action: "a", Content: "{}"})), Policy: policy, Bundle: require.Value(bundle.New(items))}
		if unmet := ListUnmetObligations(c); (len(unmet) > 0) != isSuperseded {
			t.Errorf("%s: the unmet obligations are %v, expected isSuperseded=%t", records, unmet, isSuperseded)
		}
	}
}
