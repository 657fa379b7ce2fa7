package justification

import (
	"math/big"
	"net/netip"
	"slices"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/ext"

	"github.com/pilgrim-cloud/declog/internal/legacy/predicates/containment"
)

const (
	coversName            = "covers"
	totalPrefixLengthName = "totalPrefixLength"
	maxPrefixLength       = 128
	// maxContainedNameBytes bounds the time of one call of mayContain.
	maxContainedNameBytes = 4096
)

// These declare the functions that docs/guide/policies.md adds to CEL, and mayContain for stored policies.
var (
	coversFunction = cel.Function(coversName,
		cel.MemberOverload("list_covers_string", []*cel.Type{cel.ListType(cel.StringType), cel.StringType}, cel.BoolType, cel.BinaryBinding(evaluateCovers)))
	normalizeNameFunction = cel.Function("normalizeName",
		cel.Overload("normalize_name_string", []*cel.Type{cel.StringType}, cel.StringType, cel.UnaryBinding(normalizeName)))
	mayContainFunction = cel.Function("mayContain",
		cel.Overload(mayContainOverload, []*cel.Type{cel.StringType, cel.StringType}, cel.BoolType, cel.BinaryBinding(evaluateMayContain)))
	totalPrefixLengthFunction = cel.Function(totalPrefixLengthName,
		cel.Overload("total_prefix_length_list", []*cel.Type{cel.ListType(ext.CIDRType)}, cel.IntType, cel.UnaryBinding(computeTotalPrefixLength)))
)

func evaluateMayContain(outer, inner ref.Val) ref.Val {
	outerName, isOuterString := outer.(types.String)
	innerName, isInnerString := inner.(types.String)
	if !isOuterString || !isInnerString || max(len(outerName), len(innerName)) > maxContainedNameBytes {
		return types.NewErr("the arguments of mayContain must be strings of at most %d bytes", maxContainedNameBytes)
	}
	return types.Bool(containment.MayContain(string(outerName), string(innerName)))
}

func normalizeName(name ref.Val) ref.Val {
	return types.String(NormalizeName(string(name.(types.String))))
}

// NormalizeName gives the spellings of a principal, such as "User:Bob " and "user/bob", the same text.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		switch {
		case character <= ' ':
			return -1
		case character == ':':
			return '/'
		}
		return character
	}, lowerASCII(name))
}

// computeTotalPrefixLength returns the length of the longest prefix that has at least as many addresses as the union of ranges.
func computeTotalPrefixLength(ranges ref.Val) ref.Val {
	var prefixes []netip.Prefix
	for iterator := ranges.(traits.Lister).Iterator(); iterator.HasNext() == types.True; {
		element, isCIDR := iterator.Next().(ext.CIDR)
		if !isCIDR || len(prefixes) > 0 && element.Addr().Is4() != prefixes[0].Addr().Is4() {
			return types.NewErr("the argument of %s must hold CIDR values of one address family", totalPrefixLengthName)
		}
		prefixes = append(prefixes, element.Masked())
	}
	if len(prefixes) == 0 {
		return types.Int(maxPrefixLength)
	}
	slices.SortFunc(prefixes, netip.Prefix.Compare) // A prefix precedes those that it contains.
	var counted netip.Prefix
	lastAddressIndex := big.NewInt(-1)
	for _, prefix := range prefixes {
		if !counted.Overlaps(prefix) {
			counted = prefix
			lastAddressIndex.Add(lastAddressIndex, new(big.Int).Lsh(big.NewInt(1), uint(prefix.Addr().BitLen()-prefix.Bits())))
		}
	}
	return types.Int(counted.Addr().BitLen() - lastAddressIndex.BitLen())
}
