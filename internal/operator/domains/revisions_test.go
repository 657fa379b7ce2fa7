package domains_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func readReleasedPolicy(release, domain string) *pb.Policy {
	source := &pb.Policy{}
	text := require.Value(os.ReadFile("testdata/release-" + release + "/" + domain + ".txtpb"))
	return require.Value(source, prototext.Unmarshal(text, source))
}

func TestReleasedPoliciesHaveALaterRevision(t *testing.T) {
	for _, released := range []*pb.Policy{
		readReleasedPolicy("0.3", domains.Access), readReleasedPolicy("0.3", domains.Firewall),
		readReleasedPolicy("0.3", domains.Deletion), readReleasedPolicy("0.4", domains.Deletion),
		readReleasedPolicy("0.5", domains.Deletion),
	} {
		revised := domains.ListRevisedPolicies([]*pb.Policy{released})
		if len(revised) != 1 || revised[0].GetRevision() <= released.GetRevision() {
			t.Errorf("revision %d of domain %s has the revised policies %v, expected one later revision",
				released.GetRevision(), released.GetDomain(), revised)
		}
	}
	if revised := domains.ListRevisedPolicies(domains.ListShippedPolicies()); len(revised) > 0 {
		t.Errorf("%d shipped policies count as outdated, expected none", len(revised))
	}
}

// The results of a change with favorable evidence, in ascending order of strictness.
const (
	mayCommit = iota
	needsOperators
	isForbidden
)

func classifyChange(policy *justification.Policy, change *justification.Change) int {
	for index := range policy.Source.GetObligations() {
		if policy.BreaksRule(uint32(index+1), change) {
			return isForbidden
		}
	}
	if policy.Matches(change) {
		return mayCommit
	}
	return needsOperators
}

// The action names are drawn from the regular expressions of revision 3, alone and concatenated.
func TestListsPermitNoActionThatRevision3Stops(t *testing.T) {
	released := require.Value(justification.CompilePolicy(readReleasedPolicy("0.3", domains.Access)))
	current := require.Value(justification.CompilePolicy(domains.ListPolicies()[0]))
	fragments := []*rapid.Generator[string]{rapid.StringMatching(`[a-z0-9:./_*-]{0,3}`)}
	for _, groups := range regexp.MustCompile(`name\.matches\('\(\?i\)([^']+)'`).FindAllStringSubmatch(released.Source.GetMatch(), -1) {
		fragments = append(fragments, rapid.StringMatching(groups[1]))
	}
	var resultCounts [isForbidden + 1]int
	rapid.Check(t, func(t *rapid.T) {
		for range 300 {
			service := rapid.SampledFrom([]string{"", "", "s3", "iam", "storage.buckets"}).Draw(t, "service")
			action := service + strings.Join(rapid.SliceOfN(rapid.OneOf(fragments...), 1, 3).Draw(t, "fragments"), "")
			operation := action[strings.LastIndexAny(action, ":.")+1:]
			for _, action := range []string{action, "s3:" + operation, "dynamodb:" + operation} { // Only named services have reads that can commit.
				content := fmt.Sprintf(`{"actions":[%q],"duration_hours":8,"principal":"a","reason":"","resources":["b"]}`, action)
				change := require.Value(justification.ParseChange(&pb.Change{Action: "access.grant", Resource: "b", Content: content}))
				actual, minimum := classifyChange(current, change), classifyChange(released, change)
				if resultCounts[actual]++; actual < minimum {
					t.Fatalf("action %q has strictness %d, expected at least %d", action, actual, minimum)
				}
			}
		}
	})
	if min(resultCounts[mayCommit], resultCounts[needsOperators], resultCounts[isForbidden]) < 1000 {
		t.Errorf("the counts of the results are %v, expected at least 1000 of each", resultCounts)
	}
}
