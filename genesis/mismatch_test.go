package genesis

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestDescribeMismatchNamesTheCause(t *testing.T) {
	log := &Log{domains: []*Domain{{Name: "ports", Policy: require.Value(justification.OpenPolicy(&pb.Policy{
		Domain: "ports", Actions: []string{"open"}, Obligations: []*pb.Obligation{{}},
		Match: "change.content.ports.all(a, change.content.ports.all(b, a == b))",
	}))}}}
	for content, expected := range map[string]string{
		`{"ports":[` + strings.Repeat("1,", 999) + `1]}`: `the match of domain "ports" cannot be evaluated on this change: it exceeds the CEL cost limit`,
		`{"ports":[1,2]}`: `no single domain covers this "open" change; the match of domain "ports" fails (the predicate is false)`,
		`{}`:              "no such key: ports",
	} {
		actual := log.DescribeMismatch(require.Value(justification.ParseChange(&pb.Change{Action: "open", Content: content})))
		if !strings.Contains(actual, expected) {
			t.Errorf("description is %q, expected %q", actual, expected)
		}
	}
}
