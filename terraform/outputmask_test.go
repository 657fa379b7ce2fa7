package terraform_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// runScript returns the masked standard output and standard error of a shell script, which gets argument as $0.
func runScript(t *testing.T, application *terraform.Application, script, argument string) (string, string) {
	t.Helper()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(t.Context(), "sh", "-c", script, argument)
	require.NoError(t, application.RunCommand(command, &stdout, &stderr))
	return stdout.String(), stderr.String()
}

func createApplicationWithSecrets(t *testing.T, secrets string) *terraform.Application {
	text := addMembers(formatCreation("aws_sns_topic", `"name":"a"`, ""), formatSensitiveOutput(secrets, "public-one"))
	return require.Value(terraform.CreateApplication(t.TempDir(), readSavedPlan(t, text, "")))
}

// V6-92.
func TestOutputOfAnApplicationHasNoCopyOfASensitiveValue(t *testing.T) {
	application := createApplicationWithSecrets(t,
		`["contract","tract-two","bravo","x7","7","Zürich\"west","first line\nsecond line","public-one"]`)
	for text, expected := range map[string]string{
		"[id=Contract:p]\n":               "[id=(sensitive value):p]\n",
		"contract-two, acontracts":        "(sensitive value), a(sensitive value)s",
		"İ \xff bravo abravo\r\n\n":       "İ \xff (sensitive value) abravo\r\n\n",
		`a = "x7", b = "7", c = "ax7"`:    `a = (sensitive value), b = "7", c = "ax7"`,
		`id = "ZÜRICH\"west"`:             `id = "(sensitive value)"`,
		"  first line\n  second line\n":   "  (sensitive value)\n  (sensitive value)\n",
		"public-one: Creation complete\n": "public-one: Creation complete\n",
	} {
		stdout, stderr := runScript(t, application, `printf %s "$0"; printf %s "$0" >&2`, text)
		if stdout != expected || stderr != expected {
			t.Errorf("the outputs of %q are %q and %q, expected %q", text, stdout, stderr, expected)
		}
	}
	for script, expected := range map[string]string{
		"printf cont; sleep 0.2; echo ract":                  "(sensitive value)\n",
		"head -c 1048572 /dev/zero; echo contract; echo a":   "(a line above 1 MiB is withheld)\na\n",
		"test -f /dev/stdout -a -f /dev/stderr && echo file": "file\n", // A kill of declog must cause no SIGPIPE.
	} {
		if actual, _ := runScript(t, application, script, ""); actual != expected {
			t.Errorf("the output of %q is %.100q, expected %q", script, actual, expected)
		}
	}
}

// V6-92.
func TestOutputOfAnApplicationHasNoSensitiveResultOfAProvider(t *testing.T) {
	const marks = `"after_unknown":{"secret":true},"after_sensitive":{"secret":true}`
	read := strings.Replace(formatResource("aws_arn.b", "read", "", `"arn":"a"`, marks), `{`, `{"mode":"data",`, 1)
	plan := readSavedPlan(t, formatResources(read, formatResource("aws_iam_access_key.a", "create", "", `"user":"a"`,
		marks)), `resource "aws_iam_access_key" "a" { user = "a" }`)
	application := require.Value(terraform.CreateApplication(t.TempDir(), plan))
	application.RecordRead("aws_arn", parseObject(`"secret":"read-value"`))
	step := require.Value(application.BeginWrite(newWrite("aws_iam_access_key", "", `"user":"a"`)))
	step.Finish(parseObject(`"user":"a","secret":"written-value"`), true)
	const expected = "(sensitive value) (sensitive value)\n"
	if actual, _ := runScript(t, application, "echo read-value written-value", ""); actual != expected {
		t.Errorf("the output is %q, expected %q", actual, expected)
	}
}

// V6-92.
func TestOutputOfPlanningHasNoCopyOfASensitiveValue(t *testing.T) {
	text := addMembers(formatCreation("aws_sns_topic", `"name":"a"`, ""), formatSensitiveOutput(`"contract"`, ""))
	for ending, expected := range map[string]string{
		`cp "$archive" "$path"`: "[id=(sensitive value)]\ndiagnostic\n",
		"exit 1":                "",
	} {
		original, path := createSavedPlan(t, text, ""), filepath.Join(t.TempDir(), "tfplan")
		script := `archive=$1 path=$2; shift 2; [ "$1" = plan ] || exec cat "$0"
			echo [id=contract]; echo diagnostic >&2; ` + ending
		saved := terraform.SavedPlan{Path: path,
			Command: []string{"sh", "-c", script, original.Command[3], original.Path, path}}
		var output strings.Builder
		_, err := saved.CreatePlan(t.Context(), nil, &output)
		if output.String() != expected || (err != nil) != (ending == "exit 1") {
			t.Errorf("with %q, the output is %q and the error %v, expected %q", ending, output.String(), err, expected)
		}
		if logPath := path + ".failure.log"; ending == "exit 1" {
			require.ErrorContains(t, err, "only in "+logPath)
			content, mode := require.Value(os.ReadFile(logPath)), require.Value(os.Stat(logPath)).Mode()
			if string(content) != "[id=contract]\ndiagnostic\n" || mode != 0o600 {
				t.Errorf("the log has %q and mode %v, expected both streams and mode 0600", content, mode)
			}
		}
	}
}
