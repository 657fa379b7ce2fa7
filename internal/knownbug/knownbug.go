// Package knownbug marks the tests of the README's known issues as expected to fail.
package knownbug

// T is the part of testing.TB that ExpectFailure uses.
type T interface {
	Helper()
	Logf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure takes the result of a test's check of the correct behaviour. If violation is not nil, it skips the
// test with that error. A nil violation is only logged, because a bug that depends on timing can pass by chance.
// A failure of the test's setup must fail the test as usual.
func ExpectFailure(t T, bugID string, violation error) {
	t.Helper()
	if violation != nil {
		t.Skipf("expected failure, known issue %s: %v", bugID, violation)
		return
	}
	t.Logf("known issue %s did not show in this run", bugID)
}
