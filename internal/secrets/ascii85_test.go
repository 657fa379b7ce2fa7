package secrets

import (
	"encoding/ascii85"
	"strconv"
	"testing"
)

func encodeAscii85(text string) string {
	encoded := make([]byte, ascii85.MaxEncodedLen(len(text)))
	return string(encoded[:ascii85.Encode(encoded, []byte(text))])
}

func TestSecretInAscii85IsFound(t *testing.T) {
	for _, prefix := range []string{"", " ", "a ", "an "} {
		token := generateToken(prefix+"ghp_", alphanumerics, 36)
		encoded := encodeAscii85(token)
		checkFindings(t, true, encoded, "<~"+encoded+"~>", `{"data":`+strconv.Quote(encodeAscii85(token+" and more"))+"}", encoded[:40]+"\n"+encoded[40:], encodeAscii85(compressWithZlib(token)))
	}
	checkFindings(t, false, encodeAscii85("the backup of this object was verified"), encodeAscii85(string(generateBytes(1<<16))))
}
