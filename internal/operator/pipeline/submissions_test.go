package pipeline

import (
	"os"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

// V5-303: new evidence would give a withdrawn change a new commit.
func TestChangeGetsNoNewEvidenceAfterASubmissionWithoutAnAnswer(t *testing.T) {
	change := terraform.Change{Change: &pb.Change{Action: "firewall.add_rule"}, Address: "rule"}
	workspace := &terraform.Workspace{Directory: t.TempDir(), Changes: []terraform.Change{change}}
	require.NoError(t, os.MkdirAll(workspace.GetEvidenceDirectory(change), 0o700))
	if count := len(listChangesWithoutSubmission(workspace)); count != 1 {
		t.Fatalf("%d changes need evidence in a new workspace, expected 1", count)
	}
	require.NoError(t, os.WriteFile(workspace.GetCertificatePath(change), nil, 0o600))
	if result := submitChange(t.Context(), nil, &requestReader{workspace: workspace}, change, nil); result.Err == nil || !isAbsentFile(workspace.GetCertificatePath(change)) {
		t.Fatalf("error is %v, expected a failed submission that removes the certificate", result.Err)
	}
	if count := len(listChangesWithoutSubmission(workspace)); count != 0 {
		t.Errorf("%d changes get new evidence after the failed submission, expected 0", count)
	}
}
