package changecmd

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

// L18.
func TestCheckSecretsPassesOnlyAFullyScannedBodyWithoutASecret(t *testing.T) {
	const value, secret = "example-value", "DB_PASSWORD=example-value"
	formatEvidence := func(items, content string) string {
		return fmt.Sprintf(`{"evidence":{"manifest":{"items":[%s]},"contents":[%q]}}`, items, base64.StdEncoding.EncodeToString([]byte(content)))
	}
	for _, test := range []struct{ method, body, expectedRefusal string }{
		{"Submit", formatEvidence(`{"name":"a"}`, "harmless"), ""},
		{"Submit", formatEvidence(`{"name":"a"}`, secret), `evidence item "a": line 1 holds a credential`},
		{"Submit", formatEvidence("", secret), "not a valid request"},
		{"Submit", `{"signed_proposal":{"proposal":{"idempotency_key":"` + secret + `"}}}`, "the idempotency key"},
		{"Submit", `{"signed_claim":{"claim":{"note":"` + secret + `"}}}`, "not a valid request"},
		{"Submit", `{"evidence":"` + secret + `"}`, "not a valid request"},
		{"Submit", "", "not a valid request"},
		{"SubmitClaim", `{"signed_claim":{"claim":{"note":"harmless"}}}`, ""},
		{"SubmitClaim", `{"signed_claim":{"claim":{"note":"` + secret + `"}}}`, "the note"},
	} {
		var output strings.Builder
		command := NewCheckSecretsCommand(&console.Application{Stdout: &output})
		command.SilenceErrors, command.SilenceUsage = true, true
		command.SetArgs([]string{test.method})
		command.SetIn(strings.NewReader(test.body))
		err, result, expectsClean := command.ExecuteContext(t.Context()), gjson.Parse(output.String()), test.expectedRefusal == ""
		if (err == nil) != expectsClean || result.Get("is_clean").Bool() != expectsClean || !strings.Contains(result.Get("refusal").Str, test.expectedRefusal) || strings.Contains(result.Raw, value) {
			t.Errorf("%s of %s prints %s with the error %v, expected the refusal %q", test.method, test.body, result.Raw, err, test.expectedRefusal)
		}
	}
}
