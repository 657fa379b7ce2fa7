package secrets

import "testing"

func TestTruncatedEscapeIsKeptAsText(t *testing.T) {
	for _, text := range []string{"stat -c %a", `echo \xa`, `\ua`, `\u0a`, `\u00a`, "100%", "%1", `\x`, `\u`, `\`, "&#10"} {
		if err := ScanContent([]byte(text)); err != nil {
			t.Errorf("%q: %v", text, err)
		}
		if unescaped := string(unescapeText([]byte(text))); unescaped != text {
			t.Errorf("%q is unescaped to %q", text, unescaped)
		}
	}
}
