package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newProposer(resources []string) *pb.Client {
	return &pb.Client{Roles: []pb.Role{pb.Role_ROLE_PROPOSER}, Resources: resources}
}

func TestClientLosesPermissionIfNoPatternCoversAnEarlierOne(t *testing.T) {
	random, patterns := rand.New(rand.NewPCG(1, 0)), strings.Fields("* a a* a! a!* ab ab* abc abc* ac b b* ba")
	drawScope := func() (scope []string) {
		for range 1 + random.IntN(4) {
			scope = append(scope, patterns[random.IntN(len(patterns))])
		}
		return scope
	}
	for range 10_000 {
		before, after := drawScope(), drawScope()
		expected := slices.ContainsFunc(before, func(pattern string) bool {
			return !slices.ContainsFunc(after, func(kept string) bool {
				prefix, isPrefix := strings.CutSuffix(kept, "*")
				return pattern == kept || isPrefix && strings.HasPrefix(pattern, prefix)
			})
		})
		requireEqual(t, fmt.Sprint("losesPermission of ", before, after), losesPermission(newProposer(before), newProposer(after)), expected)
	}
}

// With this many patterns, a comparison of all pairs takes minutes and a sorted search a tenth of a second.
func TestLargeScopesAreNotComparedInPairs(t *testing.T) {
	var scope []string
	for index := range 200_000 {
		scope = append(scope, fmt.Sprintf("resource/%06d%s", index, "*"[:index%2]))
	}
	startedAt := time.Now()
	requireEqual(t, "losesPermission", losesPermission(newProposer(scope[1:]), newProposer(scope)), false)
	if elapsed := time.Since(startedAt); elapsed > 20*time.Second {
		t.Errorf("comparison took %v, expected at most 20s", elapsed)
	}
}
