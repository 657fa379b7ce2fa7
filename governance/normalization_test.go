package governance_test

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestRestrictionOfADecomposedNameCannotBeDrafted(t *testing.T) {
	_, err := governance.State{}.DraftRestriction("case 7", "", "file/vertra\u0308ge/*", nil, time.Now())
	require.ErrorContains(t, err, `expected "file/vertr\u00e4ge/*"`)
}
