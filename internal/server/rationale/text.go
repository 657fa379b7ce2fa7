package rationale

import (
	"crypto/sha256"
	"unicode/utf8"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// TruncationMarker ends a text that its validator has truncated.
	TruncationMarker = "\n[truncated by the validator]"
	// maxSharedTextBytes is the length beyond which an endorsement has its own digest.
	maxSharedTextBytes = 4 << 10
)

// Encrypted is a text that is ready for an Author. It is immutable.
type Encrypted struct {
	// Text is what readers get.
	Text        string
	isTruncated bool
	key         Key
	proposalID  signing.Digest
	// id is the text's leaf if isShared, and otherwise its SHA-256.
	id         signing.Digest
	isShared   bool
	ciphertext []byte
}

// Encrypt takes a text that is not empty, and truncates it to MaxTextBytes.
// Only endorsements share a digest, because a dissent is stored with its own.
func Encrypt(key Key, proposalID signing.Digest, verdict pb.Verdict, text string) *Encrypted {
	return encryptWithin(key, proposalID, verdict, text, MaxTextBytes)
}

func encryptWithin(key Key, proposalID signing.Digest, verdict pb.Verdict, text string, maxBytes int) *Encrypted {
	e := &Encrypted{
		Text:        truncateText(text, maxBytes),
		isTruncated: len(text) > maxBytes,
		key:         key,
		proposalID:  proposalID,
	}
	content := []byte(e.Text)
	if e.isShared = verdict == pb.Verdict_VERDICT_ENDORSE && len(content) <= maxSharedTextBytes; e.isShared {
		e.id = verify.HashRationaleLeaf(proposalID, content)
	} else {
		e.id = sha256.Sum256(content)
	}
	e.ciphertext = key.encryptText(content, e.id)
	return e
}

// truncateText returns at most maxBytes, and splits no UTF-8 sequence.
func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	end := maxBytes - len(TruncationMarker)
	for minEnd := end - (utf8.UTFMax - 1); end > minEnd && !utf8.RuneStart(text[end]); {
		end--
	}
	return text[:end] + TruncationMarker
}
