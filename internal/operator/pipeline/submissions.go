package pipeline

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/terraform"
)

// submissionFile, in the directory of a change, shows that the log can have a decision on its evidence. Unlike the certificate, it survives an interrupt.
const submissionFile = "submitted"

func getSubmissionPath(workspace *terraform.Workspace, change terraform.Change) string {
	return filepath.Join(workspace.GetChangeDirectory(change), submissionFile)
}

// recordSubmission must precede the submission of change, and the removal of its certificate.
func recordSubmission(workspace *terraform.Workspace, change terraform.Change) error {
	if path := getSubmissionPath(workspace, change); isAbsentFile(path) {
		return durable.WriteFile(path, nil, 0o600)
	}
	return nil
}

// listChangesWithoutSubmission returns the mapped changes that were never submitted. A workspace of release 0.4 has only certificates.
func listChangesWithoutSubmission(workspace *terraform.Workspace) []terraform.Change {
	return slices.DeleteFunc(slices.Clone(workspace.Changes), func(change terraform.Change) bool {
		return change.GetAction() == terraform.ActionUnmapped || !isAbsentFile(getSubmissionPath(workspace, change)) || !isAbsentFile(workspace.GetCertificatePath(change))
	})
}

func isAbsentFile(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
