package health

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestArchiveStatusHasTheMissingSupplements(t *testing.T) {
	encoded := string(require.Value(json.Marshal(convertArchiveStatus(&pb.ArchiveStatus{MissingSupplements: 27}))))
	if !strings.Contains(encoded, `"missing_supplements":27`) {
		t.Errorf("the JSON is %s, expected 27 missing supplements", encoded)
	}
}
