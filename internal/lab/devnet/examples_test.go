package devnet

import (
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestRecentExampleIsRewrittenOnlyForOtherPolicies(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	d := require.Value(Create(t.Context(), Options{Directory: t.TempDir(), ValidatorCount: 16, Scenario: loadScenario(t, "poisoned-source")}))
	path := d.GetExamplePath("commit")
	request := require.Value(client.ReadProposalFile(path))
	outdated := require.Value(bundle.New([]bundle.Item{{Name: "policy-hash.json", Kind: domains.KindPolicyHash, Content: []byte(`{"firewall":"earlier"}`)}}))
	for _, evidence := range []*bundle.Bundle{request.Bundle, outdated} {
		require.NoError(t, client.WriteProposalFile(path, client.Request{Change: request.Change, Bundle: evidence}))
		require.NoError(t, d.RefreshExamples())
		isRewritten := require.Value(client.ReadProposalFile(path)).Bundle.GetDigest() != evidence.GetDigest()
		if expected := evidence == outdated; isRewritten != expected {
			t.Errorf("isRewritten is %t, expected %t", isRewritten, expected)
		}
	}
}
