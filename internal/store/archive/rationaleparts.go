package archive

import (
	"crypto/sha256"
	"math"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// hasAttemptHeights is false for a part of a release before protocol version 3.
func hasAttemptHeights(part *pb.RationaleList) bool {
	return len(part.GetAttemptHeights()) == len(part.GetTexts())
}

// getFirstAttemptHeight returns the value of RationaleShard.first_attempt_height.
func getFirstAttemptHeight(part *pb.RationaleList) uint64 {
	switch {
	case !hasAttemptHeights(part):
		return 0
	case len(part.GetTexts()) == 0:
		return math.MaxUint64
	}
	return slices.Min(part.GetAttemptHeights())
}

// findFirstAttemptHeight is getFirstAttemptHeight for a packed part. It returns 0 for a malformed one.
func findFirstAttemptHeight(packed []byte) uint64 {
	var part pb.RationaleList
	if unpackMessage(packed, &part) != nil {
		return 0
	}
	return getFirstAttemptHeight(&part)
}

// selectTexts packs as many texts of part from firstIndex on as fit, except the withheld ones. selected is nil without a text,
// and nextIndex is 0 at the end. An unchanged part keeps its encoding packed, so that copies and shards of it are recognized.
func selectTexts(packed []byte, part *pb.RationaleList, firstIndex uint64, isWithheld func(index uint64) bool) (selected []byte, nextIndex uint64) {
	var builder partBuilder
	for index := firstIndex; index < uint64(len(part.Texts)) && nextIndex == 0; index++ {
		if !isWithheld(index) && !builder.copyText(part, int(index)) {
			nextIndex = index
		}
	}
	switch len(builder.texts) {
	case 0:
		return nil, 0
	case len(part.Texts):
		return packed, 0
	}
	return builder.packTexts(), nextIndex
}

// isTextWithheld applies withheldDigests only to a part without attempt_heights.
func isTextWithheld(part *pb.RationaleList, index uint64, withheldHeights []numberRange, withheldDigests map[string]bool) bool {
	if hasAttemptHeights(part) {
		return containsNumber(withheldHeights, part.AttemptHeights[index])
	}
	digest := sha256.Sum256(part.Texts[index])
	return withheldDigests[string(digest[:])]
}

// splitUnredacted returns packed parts with the texts of part, except those of the votes in ranges.
func splitUnredacted(packed []byte, part *pb.RationaleList, ranges []redactedVotes, redactedDigests map[string]bool) (parts [][]byte) {
	var heights []numberRange
	for _, votes := range ranges {
		heights = append(heights, votes.numberRange)
	}
	isRedacted := func(index uint64) bool { return isTextWithheld(part, index, heights, redactedDigests) }
	for index, hasNext := uint64(0), true; hasNext; hasNext = index > 0 {
		var selected []byte
		if selected, index = selectTexts(packed, part, index, isRedacted); selected != nil {
			parts = append(parts, selected)
		}
	}
	return parts
}

// partBuilder collects the texts of a part that is certain to be within maxPackedPartBytes.
type partBuilder struct {
	texts          [][]byte
	attemptHeights []uint64
	textBytes      int
}

// addText reports false, and adds nothing, if text does not fit. The first text always fits.
func (b *partBuilder) addText(text []byte, attemptHeight ...uint64) bool {
	const framingBytes, maxEncodedBytes = 16, maxPackedPartBytes * 5 / 6 // Snappy can add a sixth.
	textBytes := b.textBytes + len(text)
	if textBytes+(len(b.texts)+1)*framingBytes > maxEncodedBytes && len(b.texts) > 0 {
		return false
	}
	b.texts, b.attemptHeights, b.textBytes = append(b.texts, text), append(b.attemptHeights, attemptHeight...), textBytes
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
