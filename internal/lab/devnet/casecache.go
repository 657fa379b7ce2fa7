package devnet

import (
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const maxCachedCommittees = 8

// cachedCases holds the calibration votes of one committee. They take seconds on all cores, and would starve the
// clusters that already run in a test process.
//
// Invariant: a case is written once, under mutex, so a complete slice can be read without it.
type cachedCases struct {
	mutex sync.Mutex
	cases []judgedCase
}

var caseCache, _ = lru.New[string, *cachedCases](maxCachedCommittees) // It fails only if the size is not positive.

// getCachedCases returns the entry for all inputs that determine the votes. A new entry has cases without verdicts.
func getCachedCases(configuration *pb.Configuration, judges simulated.Config, casesPerDomain int) *cachedCases {
	key := fmt.Sprintf("%+v %d", judges, casesPerDomain)
	for _, v := range configuration.GetValidators() {
		key += fmt.Sprintf(" %q %q %q %q", v.GetName(), v.GetLineage(), v.GetSources(), v.GetJudgeVersion())
	}
	for _, policy := range configuration.GetPolicies() {
		key += fmt.Sprintf(" %q", policy.GetDomain())
	}
	created := &cachedCases{cases: make([]judgedCase, casesPerDomain*len(configuration.GetPolicies()))}
	if existing, exists, _ := caseCache.PeekOrAdd(key, created); exists {
		return existing
	}
	return created
}
