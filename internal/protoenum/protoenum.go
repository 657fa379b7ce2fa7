// Package protoenum formats the values of protobuf enums.
package protoenum

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// FormatName returns the name of value in lower case and without the prefix of its type, or "" if it is unspecified.
func FormatName(value protoreflect.Enum) string {
	values := value.Descriptor().Values()
	named := values.ByNumber(value.Number())
	if named == nil || value.Number() == 0 {
		return ""
	}
	prefix := strings.TrimSuffix(string(values.ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(named.Name()), prefix))
}
