// Package knownbug marks the tests of the known issues as expected to fail.
package knownbug

import "strings"

// T is the part of testing.TB that this package uses.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure takes the result of a test's check of the correct behaviour, and skips the test if that error contains expectedText.
// Any other error fails the test. So does a nil violation: the bug is fixed, or the test no longer reaches it.
func ExpectFailure(t T, bugID string, violation error, expectedText string) {
	t.Helper()
	switch {
	case expectedText == "":
		t.Fatalf("known issue %s has an empty expectedText, which matches every error", bugID)
	case violation == nil:
		t.Fatalf("known issue %s did not show: remove the marker if it is fixed, or repair the test", bugID)
	case !strings.Contains(violation.Error(), expectedText):
		t.Fatalf("the error is not known issue %s, whose text contains %q: %v", bugID, expectedText, violation)
	default:
		t.Skipf("expected failure, known issue %s: %v", bugID, violation)
	}
}
