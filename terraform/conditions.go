package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/match"
)

var (
	expiryTest    = compileLazily(`^(ForAnyValue:|ForAllValues:)?(DateLessThan(Equals)?(IfExists)? aws:(current|epoch)time|NumericLessThan(Equals)?(IfExists)? aws:epochtime)$`)
	expiryLayouts = []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", time.DateOnly, "2006-01", "2006"}
)

// stricterOperators pairs the end of an operator with one that implies it for the same operands. ArnEquals is a synonym of ArnLike.
var stricterOperators = [][2]string{
	{"StringLike", "StringEquals"}, {"StringEqualsIgnoreCase", "StringEquals"},
	{"StringNotEquals", "StringNotEqualsIgnoreCase"}, {"StringNotEquals", "StringNotLike"},
	{"ArnLike", "ArnEquals"}, {"ArnEquals", "ArnLike"}, {"ArnNotLike", "ArnNotEquals"}, {"ArnNotEquals", "ArnNotLike"},
	{"ThanEquals", "Than"},
}

var policyVariable = compileLazily(`\$\{[^}]*\}`)

// conditions is the Condition of an IAM statement. All tests must hold, each for one of its values.
type conditions struct {
	// expiry is zero if no test ends the statement.
	expiry time.Time
	// tests maps "OPERATOR key" to the values of each other test.
	tests map[string][]string
}

func readConditions(m *resourceMapper, statement attributes) conditions {
	result := conditions{tests: map[string][]string{}}
	operators := readAttribute[attributes](m, statement, "Condition")
	for _, operator := range slices.Sorted(maps.Keys(operators)) {
		operands := readValue[attributes](m, "Condition", operators[operator])
		for _, key := range slices.Sorted(maps.Keys(operands)) {
			test := operator + " " + strings.ToLower(key)
			if result.tests[test] == nil { // A test without values restricts the statement too.
				result.tests[test] = []string{}
			}
			for _, value := range listElements(operands[key]) {
				if number, isNumber := value.(float64); isNumber {
					value = strconv.FormatFloat(number, 'f', -1, 64)
				}
				result.tests[test] = append(result.tests[test], fmt.Sprint(value))
			}
		}
	}
	for test, values := range result.tests {
		if !expiryTest().MatchString(test) {
			continue
		}
		if expiry := parseLatestTime(values); !expiry.IsZero() {
			delete(result.tests, test)
			if result.expiry.IsZero() || expiry.Before(result.expiry) {
				result.expiry = expiry
			}
		}
	}
	return result
}

// parseLatestTime reads ISO 8601 dates and Unix times. It returns zero if any value is neither.
func parseLatestTime(values []string) (latest time.Time) {
	const minUnixTime = 100_000_000 // A smaller number can also be a date without hyphens, such as 20991231.
	for _, value := range values {
		var parsed time.Time
		if seconds, err := strconv.ParseUint(value, 10, 37); err == nil && seconds >= minUnixTime {
			parsed = time.Unix(int64(seconds), 0)
		}
		for _, layout := range expiryLayouts {
			if date, err := time.Parse(layout, value); err == nil {
				parsed = date
			}
		}
		if parsed.IsZero() {
			return time.Time{}
		}
		if parsed.After(latest) {
			latest = parsed.UTC()
		}
	}
	return latest
}

// coversConditions reports whether c holds whenever other does.
func (c conditions) coversConditions(other conditions) bool {
	for test, values := range c.tests {
		operator, key, _ := strings.Cut(test, " ")
		if other.impliesStrictBound(operator, key, values) {
			continue
		}
		wider, narrower := values, other.findImplyingValues(operator, key)
		if narrower == nil {
			return false
		}
		if strings.Contains(operator, "Not") {
			wider, narrower = narrower, wider
		}
		for _, value := range narrower {
			if !slices.ContainsFunc(wider, func(pattern string) bool { return coversOperand(operator, pattern, value) }) {
				return false
			}
		}
	}
	return c.expiry.IsZero() || !other.expiry.IsZero() && !other.expiry.After(c.expiry)
}

// maxConditionCases bounds the combinations of values that isCoveredByUnion compares.
const maxConditionCases = 4096

// isCoveredByUnion reports whether one of alternatives holds whenever c does. It splits each test that holds for any one of its values.
func (c conditions) isCoveredByUnion(alternatives []conditions, maxCases int) bool {
	if slices.ContainsFunc(alternatives, func(other conditions) bool { return other.coversConditions(c) }) {
		return true
	}
	for _, test := range slices.Sorted(maps.Keys(c.tests)) {
		operator, _, _ := strings.Cut(test, " ")
		if values := c.tests[test]; len(values) > 1 && len(values) <= maxCases && !strings.Contains(operator, "Not") && !strings.HasPrefix(operator, "ForAllValues:") {
			return !slices.ContainsFunc(values, func(value string) bool {
				part := conditions{c.expiry, maps.Clone(c.tests)}
				part.tests[test] = []string{value}
				return !part.isCoveredByUnion(alternatives, maxCases/len(values))
			})
		}
	}
	return false
}

// strictBoundOperator captures an operator such as NumericLessThan, and its suffix IfExists.
var strictBoundOperator = compileLazily(`^((?:Numeric|Date)(?:Less|Greater)Than)(IfExists)?$`)

// impliesStrictBound reports whether c has the inclusive form of operator on key, and each of its values is strictly within one of bounds.
func (c conditions) impliesStrictBound(operator, key string, bounds []string) bool {
	groups := strictBoundOperator().FindStringSubmatch(operator)
	if groups == nil {
		return false
	}
	values := c.findImplyingValues(groups[1]+"Equals"+groups[2], key)
	return len(values) > 0 && !slices.ContainsFunc(values, func(value string) bool {
		return !slices.ContainsFunc(bounds, func(bound string) bool { return bound != value && coversOperand(operator, bound, value) })
	})
}

// findImplyingValues returns the values of a test on key that has operator, or a stricter form of it.
func (c conditions) findImplyingValues(operator, key string) []string {
	required := strings.TrimSuffix(operator, "IfExists")
	candidates := []string{operator, required}
	for _, pair := range stricterOperators {
		if prefix, isFound := strings.CutSuffix(required, pair[0]); isFound {
			candidates = append(candidates, prefix+pair[1], prefix+pair[1]+operator[len(required):])
		}
	}
	for _, candidate := range candidates {
		if values, isFound := c.tests[candidate+" "+key]; isFound {
			return values
		}
	}
	return nil
}

// parseRange reads a CIDR or a single address. For any other text, the result overlaps no prefix.
func parseRange(text string) netip.Prefix {
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(address, address.BitLen())
	}
	prefix, _ := netip.ParsePrefix(text)
	return prefix
}

func coversOperand(operator, wider, narrower string) bool {
	if strings.Contains(operator, "IpAddress") {
		outer, inner := parseRange(wider), parseRange(narrower)
		return wider == narrower || outer.Bits() <= inner.Bits() && outer.Overlaps(inner)
	}
	outer, outerErr := strconv.ParseFloat(wider, 64)
	inner, innerErr := strconv.ParseFloat(narrower, 64)
	order, isOrdered := cmp.Compare(inner, outer), strings.Contains(operator, "Numeric") && outerErr == nil && innerErr == nil
	if strings.Contains(operator, "Date") {
		outerTime, innerTime := parseLatestTime([]string{wider}), parseLatestTime([]string{narrower})
		order, isOrdered = innerTime.Compare(outerTime), !outerTime.IsZero() && !innerTime.IsZero()
	}
	isTighterBound := isOrdered && (strings.Contains(operator, "Less") && order < 0 || strings.Contains(operator, "Greater") && order > 0)
	isPattern := strings.Contains(operator, "Like") || strings.Contains(operator, "Arn")
	return wider == narrower || isTighterBound || isPattern && coversPattern(wider, narrower) ||
		strings.Contains(operator, "IgnoreCase") && strings.EqualFold(wider, narrower)
}

// coversPattern reports whether the IAM pattern wider matches all that narrower matches.
func coversPattern(wider, narrower string) bool {
	if wider == narrower {
		return true
	}
	// A ? in wider would match a * or a variable in narrower, and IAM has no escapes.
	if strings.Contains(wider, `\`) || strings.Contains(wider, "?") && strings.ContainsAny(narrower, "*$") {
		return false
	}
	if strings.Contains(wider, "${") || strings.Contains(narrower, "${") {
		// Each policy variable becomes one private-use character, which matches only itself and *.
		const firstSymbol = 0xF0000
		if strings.ContainsFunc(wider+narrower, func(character rune) bool { return character >= firstSymbol }) {
			return false
		}
		variables := slices.Concat(policyVariable().FindAllString(wider, -1), policyVariable().FindAllString(narrower, -1))
		encodeVariable := func(variable string) string { return string(rune(firstSymbol + slices.Index(variables, variable))) }
		wider, narrower = policyVariable().ReplaceAllStringFunc(wider, encodeVariable), policyVariable().ReplaceAllStringFunc(narrower, encodeVariable)
	}
	const maxComplexity = 100
	isMatched, _ := match.MatchLimit(narrower, wider, maxComplexity)
	return isMatched
}
