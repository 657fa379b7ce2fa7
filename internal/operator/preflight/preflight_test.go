package preflight

import (
	"math"
	"testing"
	"time"
)

func TestUnusableDiskFails(t *testing.T) {
	directory := t.TempDir()
	for name, test := range map[string]struct {
		result   Result
		expected string
	}{
		"a window that fits":          {checkSpace(directory, 1), StatusPass},
		"a window that does not":      {checkSpace(directory, math.MaxUint64), StatusFail},
		"an fsync within the timeout": {checkSync(directory, time.Hour), StatusPass},
		"an fsync beyond it":          {checkSync(directory, time.Nanosecond), StatusFail},
	} {
		if test.result.Status != test.expected {
			t.Errorf("%s: result is %v, expected %s", name, test.result, test.expected)
		}
	}
}
