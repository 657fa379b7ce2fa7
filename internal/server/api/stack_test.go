package api

import (
	"strings"
	"testing"
)

func TestPanicOnATemporaryStackReachesTheHandler(t *testing.T) {
	t.Parallel()
	hasRun := false
	if runOnTemporaryStack(func() { hasRun = true }); !hasRun {
		t.Error("runOnTemporaryStack returned before its task")
	}
	defer func() {
		if failure, _ := recover().(string); !strings.Contains(failure, "cause") ||
			!strings.Contains(failure, "stack_test.go") {
			t.Errorf("the handler's panic is %q, expected the task's cause and stack", failure)
		}
	}()
	runOnTemporaryStack(func() { panic("cause") })
}
