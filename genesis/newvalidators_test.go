package genesis

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestNewValidatorsHideNoFaultDomain(t *testing.T) {
	first := &pb.Validator{Lineage: "model-0", Sources: []string{"wiki"}}
	require.NoError(t, CheckNewValidators([]*pb.Validator{first, {Lineage: "model-0", Sources: []string{"wiki", "Search"}}}, nil))
	for expected, second := range map[string]*pb.Validator{
		`lineage "Model-0" differs only in case`: {Lineage: "Model-0"},
		`source "Wiki" differs only in case`:     {Lineage: "model-1", Sources: []string{"Wiki"}},
		`source "provider,wiki" has`:             {Lineage: "model-1", Sources: []string{"provider,wiki"}},
		`source "a|b" has`:                       {Lineage: "model-1", Sources: []string{"a|b"}},
	} {
		validators := []*pb.Validator{first, second}
		require.ErrorContains(t, CheckNewValidators(validators, validators[:1]), expected)
		require.NoError(t, CheckNewValidators(validators, validators))
	}
}
