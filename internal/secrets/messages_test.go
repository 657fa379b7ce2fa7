package secrets

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestEachNewTextOfAnActionIsScanned(t *testing.T) {
	token := generateToken("ghp_", alphanumerics, 36)
	for format, isRefused := range map[string]bool{
		`reason: %q`: true,
		`change { operations { set_policy { obligations { predicate: %q } } } }`:          true,
		`change { operations { set_exemptions { exemptions { required_values: %q } } } }`: true,
		`change { operations {} operations { place_hold { name: %q } } }`:                 true,
		`change { operations { release_hold: %q } }`:                                      false,
		`resolution { proposal { change { content: %q } } }`:                              false,
	} {
		var action pb.Action
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, token), &action))
		if err := ScanAction(&action); errors.Is(err, ErrSecret) != isRefused || strings.Contains(fmt.Sprint(err), token) {
			t.Errorf("error for %s is %v, expected a refusal: %t", format, err, isRefused)
		}
	}
}
