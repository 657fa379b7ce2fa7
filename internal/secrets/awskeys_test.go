package secrets

import (
	"strings"
	"testing"
)

func TestSecretKeyIsFoundAnywhereInATextWithItsID(t *testing.T) {
	keyID, secretKey := generateToken("AccessKeyId: AKIA", upperCaseLetters, 16), generateToken("k7", alphanumerics, 38)
	otherLines := strings.Repeat("\nanother line.", chunkBytes/10) + "\n"
	checkFindings(t, true, keyID+otherLines+secretKey, secretKey+otherLines+keyID)
	for _, width := range []int{1, 12, 39} {
		checkFindings(t, true, keyID+" Key: "+secretKey[:width]+"\n  "+secretKey[width:])
	}
	certificate := generateToken("", alphanumerics, 64) + "\n" + secretKey
	checkFindings(t, false, keyID+otherLines+certificate, keyID+otherLines+"AWSLogs/111122223333/CloudTrail/Digest/x", "a"+keyID[1:]+otherLines+secretKey)
}

func TestResourceOfFortyCharactersIsNoSecretKey(t *testing.T) {
	const arnPrefix = "arn:aws:elasticloadbalancing:eu-west-1:111122223333:"
	for _, lineCount := range []int{0, chunkBytes / 10} {
		listing := generateToken("AccessKeyId: AKIA", upperCaseLetters, 16) + strings.Repeat("\nanother line.", lineCount) + "\nname: "
		checkFindings(t, false, listing+arnPrefix+"targetgroup/CheckoutApi/73e2d6bc24d8a067", listing+"targetgroup/checkoutapi/73e2d6bc24d8a067")
		checkFindings(t, true, listing+arnPrefix+"targetgroup/a,"+generateToken("k7", alphanumerics, 38))
	}
}
