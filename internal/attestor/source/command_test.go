package source

import (
	"log"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// V6-93: only the default logger has a queue in front of standard error.
func TestStandardErrorOfACommandGoesToTheDefaultLogger(t *testing.T) {
	var output strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&output)
	change := require.Value(justification.ParseChange(&pb.Change{Resource: "a", Content: "{}"}))
	arguments := []string{"sh", "-c", "echo checking >&2; echo []"}
	command := require.Value(openCommand(Config{}, CommandConfig{ExternalConfig{Kinds: []string{"role"}}, arguments}))
	require.Value(command.answerQuery(t.Context(), Query{Kind: "role", Change: change}))
	if output.String() != "checking\n" {
		t.Errorf("the default logger got %q, expected the command's standard error", output.String())
	}
}
