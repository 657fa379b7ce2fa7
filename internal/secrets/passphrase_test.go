package secrets

import "testing"

// Any sentence can be a passphrase, and logs hold messages such as "debe tener ocho caracteres" under the same key.
// Words are a finding only where their container proves that they are a secret.
func TestWordsAreAPasswordOnlyInASecret(t *testing.T) {
	checkFindings(t, false, `{"password": "correct horse battery staple"}`)
	checkFindings(t, true, "kind: Secret\nstringData:\n  password: correct horse battery staple\n")
}
