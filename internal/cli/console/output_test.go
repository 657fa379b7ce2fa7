package console

import "testing"

func TestEscapeLines(t *testing.T) {
	text := "plain é \"quoted\"\r\n\x1b[2J\tcleared\rover\u202e\u009b\xff"
	expected := "> plain é \"quoted\"\n> \\x1b[2J    cleared\\rover\\u202e\\u009b\ufffd\n"
	if actual := EscapeLines(text, "> "); actual != expected {
		t.Fatalf("EscapeLines returned %q, expected %q", actual, expected)
	}
}
