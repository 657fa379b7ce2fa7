package require

import "testing"

// Cleanup is t.Cleanup, except that it drops its reference to cleanup after the call. Package testing retains the
// cleanup functions of a parallel test until all tests have ended, and with them everything that they can reach.
func Cleanup(t testing.TB, cleanup func()) {
	t.Cleanup(func() {
		defer func() { cleanup = nil }()
		cleanup()
	})
}
