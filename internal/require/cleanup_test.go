package require

import (
	"runtime"
	"testing"
	"weak"
)

func TestCleanupRunsAndReleasesItsFunction(t *testing.T) {
	t.Parallel()
	var reference weak.Pointer[[1024]byte]
	var finishedTest *testing.T
	callCount := 0
	t.Run("owner", func(t *testing.T) {
		fixture := &[1024]byte{1}
		reference, finishedTest = weak.Make(fixture), t
		Cleanup(t, func() { callCount += int(fixture[0]) })
	})
	runtime.GC()
	if isRetained := reference.Value() != nil; callCount != 1 || isRetained {
		t.Errorf("callCount is %d and isRetained is %t, expected 1 and false", callCount, isRetained)
	}
	runtime.KeepAlive(finishedTest)
}
