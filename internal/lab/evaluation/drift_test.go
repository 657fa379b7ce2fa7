package evaluation

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The default committee has 64 validators, f = 5 and lineages of 8.
func TestFlipOfMoreThanFMembersRefutesTheDefaultProfile(t *testing.T) {
	require.SkipIfShort(t)
	const maxCaseCount = 50
	c, err := newCommittee(t.Context(), listCommittees()[0], devnet.Options{Directory: t.TempDir(), ValidatorCount: 64, LoadClientCount: 1})
	require.NoError(t, err)
	for _, domain := range c.log.ListDomains() {
		for _, lineage := range domain.Rule.Lineages {
			members := slices.Collect(lineage.Members.All())
			for endorserCount, isRefutationExpected := range map[int]bool{8: true, 7: true, 6: true, 5: false} {
				test, endorsers, caseCount := drift.NewTest(domain.Rule), validatorset.New(members[:endorserCount]...), 1
				for caseCount < maxCaseCount && !test.ObserveCase(endorsers) {
					caseCount++
				}
				if isRefuted := caseCount < maxCaseCount; isRefuted != isRefutationExpected {
					t.Errorf("%s, %d endorsers of %s: refuted is %t after %d cases, expected %t", domain.Name, endorserCount, lineage.Name, isRefuted, caseCount, isRefutationExpected)
				}
			}
		}
	}
}
