package changecmd

import (
	"errors"
	"io"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

func TestDenialOutranksApprovedAndPendingChanges(t *testing.T) {
	for otherCode, expected := range map[int]int{
		console.ExitApproved: console.ExitDenied, console.ExitEscalated: console.ExitDenied, console.ExitNoDecision: console.ExitDenied,
		console.ExitRefused: console.ExitRefused, console.ExitFailure: console.ExitFailure,
	} {
		failures := []error{&console.ExitError{Code: otherCode}, &console.ExitError{Code: console.ExitDenied}}
		err := finishReport(&console.Application{Stdout: io.Discard}, changeList{}, failures, "committed")
		if exit, hasCode := errors.AsType[*console.ExitError](err); !hasCode || exit.Code != expected {
			t.Errorf("result for a denial and exit code %d is %#v, expected exit code %d", otherCode, err, expected)
		}
	}
}
