// Package require holds the assertions that the tests of all packages share. Each one stops the test if it fails.
package require

import (
	"errors"
	"strings"
)

// T is the part of testing.TB that rapid.T also has.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError fails unless err is nil.
func NoError(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// ErrorIs fails unless err matches expected by errors.Is.
func ErrorIs(t T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// ErrorContains fails unless err is an error whose text contains expectedText.
func ErrorContains(t T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}

// Value returns value, and panics if err is not nil. It takes no T, so that it can wrap a call with two results.
func Value[V any](value V, err error) V {
	if err != nil {
		panic(err)
	}
	return value
}
