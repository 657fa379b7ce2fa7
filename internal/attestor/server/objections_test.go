package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestLaterRecordHidesOnlyAHoldOfItsOwnSource(t *testing.T) {
	s := startServer(t, formatCommand("hold-status", "cat first.json")+formatCommand("hold-status", "cat second.json")+standingApproval, "backup-service")
	deletion := &pb.Change{Action: "data.delete", Resource: "bucket/a", Content: `{"created_before":"2020-01-01T00:00:00Z","reason":""}`}
	formatStatus := func(holds string, age time.Duration) string {
		return fmt.Sprintf(`{"resource":"bucket/a","holds":[%s],"checked_at":%q}`, holds, formatTime(-age))
	}
	s.writeFile("second.json", formatStatus("", time.Minute))
	s.writeFile("first.json", formatStatus(`"case-7"`, time.Hour))
	_, err := s.collectEvidence(deletion, "")
	require.ErrorContains(t, err, `source [[command]] number 1 contradicts obligation "no_hold"`)

	s.writeFile("first.json", formatStatus(`"case-7"`, time.Second))
	s.requireUnmet(deletion, "", "owner_approval", "backup_verified", "no_hold")
	s.writeFile("first.json", "["+formatStatus(`"case-7"`, 2*time.Hour)+","+formatStatus("", time.Hour)+"]")
	s.requireUnmet(deletion, "", "owner_approval", "backup_verified")
}
