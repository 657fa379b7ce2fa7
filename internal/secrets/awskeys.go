package secrets

import (
	"bytes"
	"regexp"
	"sync"
)

const (
	awsSecretKeyRuleID = "aws-secret-key"
	awsSecretKeyLength = 40
	// maxKeyIDBytes bounds a match of loadListedKeyIDPattern.
	maxKeyIDBytes = 160
)

var (
	// loadListedKeyIDPattern matches a key's ID as the output of IAM and STS has it. The member accessKeyId of a CloudTrail event does not match.
	loadListedKeyIDPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^AccessKey(?:Id|[\s",]+ResourceName)"?\s*:\s*"?A[KS]IA[A-Z0-9]{16}`)
	})
	indentationAlphabet = newAlphabet(" \t")
	// tokenAlphabet has the symbols outside base64 that continue a token or an escape.
	tokenAlphabet = newAlphabet(`_%\-`)
)

func hasListedKeyID(text []byte) bool {
	for {
		offset := bytes.Index(text, []byte("AccessKey"))
		if offset < 0 {
			return false
		}
		if loadListedKeyIDPattern().Match(text[offset:min(offset+maxKeyIDBytes, len(text))]) {
			return true
		}
		text = text[offset+1:]
	}
}

// scanAWSSecretKeys searches all of a text that lists a key's ID, which the rules allow, for a secret key. That may span two lines.
func (s *Scanner) scanAWSSecretKeys(text []byte) error {
	if !hasListedKeyID(text) {
		return nil
	}
	for start, end := 0, 0; start < len(text); start = end + 1 {
		if end = base64Alphabet.findEnd(text, start); end > start && isAWSSecretKey(text, start, end) {
			return moveFinding(&Finding{Line: 1, Description: describeRule(awsSecretKeyRuleID)}, text[:start])
		}
	}
	return s.addWork(len(text) / prefilterSpeedup)
}

// isAWSSecretKey reports whether the run text[start:end] is a secret key, or its first line.
func isAWSSecretKey(text []byte, start, end int) bool {
	restStart, restEnd := end, end
	if lineStart := lineBreakAlphabet.findEnd(text, end); end-start < awsSecretKeyLength && lineStart > end {
		restStart = indentationAlphabet.findEnd(text, lineStart)
		restEnd = base64Alphabet.findEnd(text, restStart)
	}
	if end-start+restEnd-restStart != awsSecretKeyLength || start > 0 && tokenAlphabet[text[start-1]] ||
		restEnd < len(text) && (tokenAlphabet[text[restEnd]] || text[restEnd] == '=') {
		return false
	}
	lineStart := indentationAlphabet.findStart(text, start)
	previousEnd := lineBreakAlphabet.findStart(text, lineStart)
	if previousEnd < lineStart && previousEnd-base64Alphabet.findStart(text, previousEnd) >= minPrecedingLength { // The last line of a certificate.
		return false
	}
	key := string(text[start:end]) + string(text[restStart:restEnd])
	return loadRuleSet().awsSecretKey.isSecret(text[:start], key, key) && !isInsideBase64(text, start, end)
}
