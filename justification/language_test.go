package justification

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// If an update of CEL added a function, one release would install a policy that the previous one refuses, and a mixed
// cluster would diverge. No recorded history could show that.
func TestExpressionLanguageIsUnchanged(t *testing.T) {
	t.Parallel()
	environment := require.Value(loadPredicateEnvironment())
	var actual []string
	for name, function := range environment.Functions() {
		for _, overload := range function.OverloadDecls() {
			actual = append(actual, fmt.Sprintf("%s %v %v", name, overload.ArgTypes(), overload.ResultType()))
		}
	}
	for _, macro := range environment.Macros() {
		actual = append(actual, "macro "+macro.MacroKey())
	}
	expected := strings.Split(strings.TrimSpace(string(require.Value(os.ReadFile("testdata/language.txt")))), "\n")
	for _, line := range actual {
		if !slices.Contains(expected, line) {
			t.Errorf("policies can now use: %s", line)
		}
	}
	for _, line := range expected {
		if !slices.Contains(actual, line) {
			t.Errorf("policies can no longer use: %s", line)
		}
	}
}
