package require

import "testing"

// SkipIfShort skips the test under go test -short. A test or fixture calls it if it starts a cluster or needs about a second of CPU time.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
