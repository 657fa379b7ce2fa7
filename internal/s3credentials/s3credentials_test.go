package s3credentials

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// writeFiles returns a credentials file whose program has no argument. The program runs prologue first.
func writeFiles(t *testing.T, prologue, otherKeys string) (path string) {
	t.Setenv("AWS_PROFILE", "")
	directory := t.TempDir()
	path, programPath := filepath.Join(directory, "credentials"), filepath.Join(directory, "program")
	program := "#!/bin/sh\n" + prologue + `
echo '{"Version": 1, "AccessKeyId": "from-process", "SecretAccessKey": "secret", "Expiration": "2999-01-01T00:00:00Z"}'`
	require.NoError(t, os.WriteFile(programPath, []byte(program), 0o700))
	require.NoError(t, os.WriteFile(path, []byte("[default]\n"+otherKeys+"credential_process = "+programPath+"\n"), 0o600))
	return path
}

func TestHungProcessEndsAtItsTimeout(t *testing.T) {
	_, err := openFile(writeFiles(t, "exec sleep 600", ""), 50*time.Millisecond).GetWithContext(nil)
	if err == nil || !strings.Contains(err.Error(), "has not ended within 50ms") {
		t.Errorf("the error is %v, expected a timeout", err)
	}
}

func TestProcessRunsAgainAfterAFailureButNotBeforeTheExpiry(t *testing.T) {
	source := OpenFile(writeFiles(t, `echo >> "$0.runs"; [ $(wc -l < "$0.runs") = 2 ] || exit 1`, ""))
	for run, expected := range []string{"", "from-process", "from-process"} {
		if value, err := source.GetWithContext(nil); value.AccessKeyID != expected || (err == nil) != (expected != "") {
			t.Errorf("call %d gives the key %q and the error %v, expected %q", run, value.AccessKeyID, err, expected)
		}
	}
}

func TestStaticKeysPrecedeTheProcess(t *testing.T) {
	value := require.Value(OpenFile(writeFiles(t, "", "aws_access_key_id = static\naws_secret_access_key = secret\n")).GetWithContext(nil))
	if value.AccessKeyID != "static" {
		t.Errorf("the key is %q, expected static", value.AccessKeyID)
	}
}
