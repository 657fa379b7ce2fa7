package replica

import "testing"

func TestBacklogIsStalledOnlyByJudgedBundles(t *testing.T) {
	const packedSize = 1<<20 - bundleOverheadBytes
	for name, testCase := range map[string]struct {
		judgedMiB, unjudgedMiB int
		isStalled              bool
	}{
		"at the limit":    {192, 0, false},
		"above the limit": {193, 10, true},
		"slow judges":     {300, 500, false},
	} {
		var measured backlog
		for index := range testCase.judgedMiB + testCase.unjudgedMiB {
			measured.addBundle(packedSize, index < testCase.judgedMiB)
		}
		if measured.isStalled() != testCase.isStalled {
			t.Errorf("%s: isStalled() = %t for %+v, expected %t", name, measured.isStalled(), measured, testCase.isStalled)
		}
	}
}
