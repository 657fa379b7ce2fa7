package export

import "testing"

func TestResumedExportRefusesToSkipDeletedEntries(t *testing.T) {
	for _, test := range []struct {
		parts  []part
		hasGap bool
	}{
		{nil, false}, {[]part{{0, 100}}, false}, {[]part{{0, 150}}, false}, {[]part{{120, 150}}, false},
		{[]part{{0, 50}, {90, 150}}, false}, {[]part{{0, 50}, {100, 150}}, false}, {[]part{{0, 99}}, true}, {[]part{{0, 50}, {120, 150}}, true},
	} {
		if err := checkContinuity(test.parts, 100); (err != nil) != test.hasGap {
			t.Errorf("the parts %v continue at index 100 with error %v, expected one: %t", test.parts, err, test.hasGap)
		}
	}
}
