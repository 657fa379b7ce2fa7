package knownbug

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// mockT records each call of Fatalf and Skipf.
type mockT struct{ calls []string }

func (*mockT) Helper() {}

func (m *mockT) Fatalf(format string, arguments ...any) {
	m.calls = append(m.calls, "Fatalf: "+fmt.Sprintf(format, arguments...))
}

func (m *mockT) Skipf(format string, arguments ...any) {
	m.calls = append(m.calls, "Skipf: "+fmt.Sprintf(format, arguments...))
}

func TestExpectFailureSkipsOnlyOnTheExpectedError(t *testing.T) {
	timeoutErr := errors.New("read: timeout after 3s")
	for _, test := range []struct {
		name                       string
		violation                  error
		expectedText, expectedCall string
	}{
		{"expected error", timeoutErr, "timeout", "Skipf: expected failure, known issue X1: read: timeout after 3s"},
		{"other error", timeoutErr, "refused", `Fatalf: the error is not known issue X1, whose text contains "refused": read: timeout after 3s`},
		{"unexpected pass", nil, "timeout", "Fatalf: known issue X1 did not show"},
		{"empty expectedText", timeoutErr, "", "Fatalf: known issue X1 has an empty expectedText"},
	} {
		t.Run(test.name, func(t *testing.T) {
			mock := &mockT{}
			ExpectFailure(mock, "X1", test.violation, test.expectedText)
			if len(mock.calls) != 1 || !strings.HasPrefix(mock.calls[0], test.expectedCall) {
				t.Errorf("the calls are %q, expected only %q", mock.calls, test.expectedCall)
			}
		})
	}
}
