// Package knownbug marks the tests of the known issues as expected to fail.
package knownbug

// T is the part of testing.TB that this package uses.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure takes the result of a test's check of the correct behaviour, and skips the test with that error.
// A nil violation fails the test: the bug is fixed, or the test no longer reaches it.
func ExpectFailure(t T, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known issue %s did not show: remove the marker if it is fixed, or repair the test", bugID)
		return
	}
	t.Skipf("expected failure, known issue %s: %v", bugID, violation)
}
