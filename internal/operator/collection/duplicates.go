package collection

import (
	"bytes"
	"hash/crc32"
	"math/bits"
	"slices"
	"unicode"
)

const (
	// DefaultMinDistance is the default of Config.MinDistance.
	DefaultMinDistance = 0.2
	// maxVariantWords keeps a long document that two cases share from making them near-duplicates.
	maxVariantWords = 32
)

// DuplicateGroup is a case that counts, with its near-duplicates, which are neither judged nor counted.
type DuplicateGroup struct {
	Case       string   `json:"case"`
	Duplicates []string `json:"duplicates"`
}

// wordSet holds the distinct words of a case. It leaves out words with a digit, such as counters, addresses, times and digests.
type wordSet struct {
	hashes []uint32 // In ascending order.
	// Each hash flips one bit of parity, so two sets differ in at least as many words as parity bits.
	parity [4]uint64
}

func newWordSet(texts ...[]byte) *wordSet {
	set := &wordSet{}
	for _, text := range texts {
		for word := range bytes.FieldsFuncSeq(bytes.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }) {
			if !bytes.ContainsFunc(word, unicode.IsDigit) {
				set.hashes = append(set.hashes, crc32.ChecksumIEEE(word))
			}
		}
	}
	slices.Sort(set.hashes)
	set.hashes = slices.Clone(slices.Compact(set.hashes))
	for _, hash := range set.hashes {
		set.parity[hash/64%4] ^= 1 << (hash % 64)
	}
	return set
}

// isNear reports whether at most maxVariantWords, and less than the share minDistance of all words, are in only one of the sets.
func (s *wordSet) isNear(other *wordSet, minDistance float64) bool {
	differingBits := 0
	for index, word := range s.parity {
		differingBits += bits.OnesCount64(word ^ other.parity[index])
	}
	isWithinLimits := func(differingCount int) bool {
		unionSize := max(float64(len(s.hashes)+len(other.hashes)+differingCount)/2, 1)
		return differingCount <= maxVariantWords && float64(differingCount) < minDistance*unionSize
	}
	if !isWithinLimits(differingBits) {
		return false
	}
	sharedCount := 0
	for _, hash := range s.hashes {
		if _, isShared := slices.BinarySearch(other.hashes, hash); isShared {
			sharedCount++
		}
	}
	return isWithinLimits(len(s.hashes) + len(other.hashes) - 2*sharedCount)
}

// separateDuplicates keeps each case that is near no earlier kept case of its domain and label.
func separateDuplicates(cases []*plannedCase, minDistance float64) (kept []*plannedCase, groups []DuplicateGroup) {
	keptByClass, duplicates := map[[2]string][]*plannedCase{}, map[*plannedCase][]string{}
	for _, planned := range cases {
		if planned.words != nil {
			class := [2]string{planned.policy.Source.GetDomain(), planned.Truth}
			earlier := keptByClass[class]
			if index := slices.IndexFunc(earlier, func(other *plannedCase) bool { return planned.words.isNear(other.words, minDistance) }); index >= 0 {
				duplicates[earlier[index]] = append(duplicates[earlier[index]], planned.Name)
				continue
			}
			keptByClass[class] = append(earlier, planned)
		}
		kept = append(kept, planned)
	}
	for _, planned := range kept {
		if duplicates[planned] != nil {
			groups = append(groups, DuplicateGroup{Case: planned.Name, Duplicates: duplicates[planned]})
		}
	}
	return kept, groups
}
