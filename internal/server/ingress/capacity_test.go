package ingress

import (
	"testing"
)

func TestBacklogIsStalledOnlyByJudgedBundles(t *testing.T) {
	for name, testCase := range map[string]struct {
		judgedMiB, unjudgedMiB uint64
		isStalled              bool
	}{
		"at the limit":    {192, 0, false},
		"above the limit": {193, 10, true},
		"slow judges":     {300, 500, false},
	} {
		if isStalled := isBacklogStalled(testCase.judgedMiB<<20, testCase.unjudgedMiB<<20); isStalled != testCase.isStalled {
			t.Errorf("%s: isBacklogStalled() = %t, expected %t", name, isStalled, testCase.isStalled)
		}
	}
}
