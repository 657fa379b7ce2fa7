package archive

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// hasAttemptHeights is false for a part of a release before protocol version 3.
func hasAttemptHeights(part *pb.RationaleList) bool {
	return len(part.GetAttemptHeights()) == len(part.GetTexts())
}

// partBuilder collects the texts of a part that is certain to be within maxPackedPartBytes.
type partBuilder struct {
	texts          [][]byte
	attemptHeights []uint64
	encodedBytes   int
}

// addText reports false, and adds nothing, if text does not fit. The first text always fits.
func (b *partBuilder) addText(text []byte, attemptHeight ...uint64) bool {
	const framingBytes, maxEncodedBytes = 16, maxPackedPartBytes * 5 / 6 // Snappy can add a sixth.
	encodedBytes := b.encodedBytes + len(text) + framingBytes
	if encodedBytes > maxEncodedBytes && len(b.texts) > 0 {
		return false
	}
	b.texts, b.attemptHeights, b.encodedBytes = append(b.texts, text), append(b.attemptHeights, attemptHeight...), encodedBytes
	return true
}

// copyText is addText for the text at index of source.
func (b *partBuilder) copyText(source *pb.RationaleList, index int) bool {
	if hasAttemptHeights(source) {
		return b.addText(source.Texts[index], source.AttemptHeights[index])
	}
	return b.addText(source.Texts[index])
}

func (b *partBuilder) packTexts() []byte { return packRationales(b.texts, b.attemptHeights...) }

// countFittingTexts returns the length of the longest prefix of texts that fits in a part.
func countFittingTexts(texts [][]byte) int {
	var part partBuilder
	for _, text := range texts {
		if !part.addText(text) {
			break
		}
	}
	return len(part.texts)
}
