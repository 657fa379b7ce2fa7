package justification

import (
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"github.com/tidwall/gjson"
)

// convertLargeNumber converts a number whose magnitude exceeds maxExactInteger, so that it equals no other number.
func convertLargeNumber(value gjson.Result) ref.Val {
	const maxIntegerDigits = 20
	exact := parseDecimal(value.Raw)
	if 0 <= exact.exponent && exact.exponent < maxIntegerDigits {
		text := exact.coefficient + strings.Repeat("0", int(exact.exponent))
		if signed, err := strconv.ParseInt(text, 10, 64); err == nil {
			return types.Int(signed)
		} else if unsigned, err := strconv.ParseUint(text, 10, 64); err == nil {
			return types.Uint(unsigned)
		}
	}
	// CEL rounds an integer to compare it with a double, so a double must lie outside the range of the integers.
	if (value.Num > math.MaxUint64 || value.Num < math.MinInt64) && exact == parseDecimal(strconv.FormatFloat(value.Num, 'e', -1, 64)) {
		return types.Double(value.Num)
	}
	return exact
}

// decimal is a number that no CEL type holds exactly. It supports only equality.
type decimal struct {
	// coefficient has the sign and the digits, without leading or trailing zeros.
	coefficient string
	exponent    int64
}

var decimalType = types.NewOpaqueType("decimal")

// parseDecimal normalizes a JSON number other than 0. With an exponent beyond 32 bits, it keeps the whole text.
func parseDecimal(text string) decimal {
	unsigned := strings.TrimPrefix(text, "-")
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToLower(unsigned), "e")
	exponent, err := strconv.ParseInt(exponentText, 10, 32)
	if hasExponent && err != nil {
		return decimal{coefficient: text}
	}
	integer, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimRight(integer+fraction, "0")
	return decimal{
		coefficient: text[:len(text)-len(unsigned)] + strings.TrimLeft(digits, "0"),
		exponent:    exponent + int64(len(integer)-len(digits)),
	}
}

func (d decimal) Equal(other ref.Val) ref.Val { return types.Bool(other == d) }

func (d decimal) Type() ref.Type { return decimalType }

func (d decimal) Value() any { return d }

func (d decimal) ConvertToType(target ref.Type) ref.Val {
	if target == types.TypeType {
		return decimalType
	}
	return types.NewErr("cannot convert a number with %d digits to %s exactly", len(d.coefficient), target)
}

func (d decimal) ConvertToNative(target reflect.Type) (any, error) {
	return nil, fmt.Errorf("cannot convert a decimal to the Go type %v", target)
}
