package secrets

import (
	"fmt"
	"testing"
)

var passwordAssignmentFormats = []string{
	`{"password": "%s"}`, `password = "%s"`, `db_password: '%s'`, `{"MasterUserPassword":"%s"}`, `'passwd' => '%s'`, `{"password": {"value": "%s"}}`, `DB_PASS="%s"`,
}

func TestQuotedPasswordWithSpacesIsFound(t *testing.T) {
	for _, format := range passwordAssignmentFormats {
		for _, value := range []string{"correct horse battery staple", "Purple Monkey 42!", "k7Zq 2Lm9", "#1 dog in the yard", "our very own secret password", "secret k7Zq2Lm9"} {
			checkFindings(t, true, fmt.Sprintf(format, value))
		}
	}
	checkFindings(t, true, `{"password": "grandma's apple pie"}`)
}

func TestMessageUnderAPasswordKeyIsNoFinding(t *testing.T) {
	for _, format := range passwordAssignmentFormats {
		for _, value := range []string{
			"must have 12 characters", "too short", "New password", "The password has leaked", "This field is required.", "debe tener ocho caracteres", "Mot de passe", "to be replaced", "set by the pipeline",
			"see the team vault", "xxx xxx xxx", "(sensitive value)", "(known after apply)", "{{ .Values.db }}", "$(cat file)", "<fill in>",
		} {
			checkFindings(t, false, fmt.Sprintf(format, value))
		}
	}
	checkFindings(t, false, `{"forgotPassword": "Send me a link"}`, `print("password: " + value + " of user")`, `prompt("Password: ", "two words")`)
}

// Any sentence can be a passphrase. One that is unquoted, or has the words of a message, is a finding only where its container proves that it is a secret.
func TestWordsAreAPasswordOnlyInASecret(t *testing.T) {
	for _, member := range []string{"password: correct horse battery staple", `password: "horses are too short"`} {
		checkFindings(t, false, member)
		checkFindings(t, true, "kind: Secret\nstringData:\n  "+member+"\n")
	}
}
