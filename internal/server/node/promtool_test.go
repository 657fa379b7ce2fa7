//go:build integration

package node_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func runPromtool(t *testing.T, input string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "promtool", arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

func TestMetricsAlertsAndRunbooksAgree(t *testing.T) {
	t.Parallel()
	_, metrics := scrapeAfterExamples(t)
	runPromtool(t, metrics, "check", "metrics")
	runPromtool(t, "", "check", "rules", "--lint-fatal", "../../../deploy/alerts.yml")
	runPromtool(t, "", "test", "rules", "../../../deploy/alerts_test.yml")

	readFile := func(path string) string {
		content, err := os.ReadFile("../../../" + path)
		require.NoError(t, err)
		return string(content)
	}
	alerts, tests, manual := readFile("deploy/alerts.yml"), readFile("deploy/alerts_test.yml"), readFile("docs/operations/monitoring.md")
	for _, check := range []struct{ source, pattern, target, prefix, problem string }{
		{alerts, `(declog_\w+)`, metrics, "\n", "is in an alert but not exported"},
		{metrics, `# TYPE (declog_\w+)`, manual, "`", "is not documented"},
		{alerts, `alert: (\w+)`, manual, "### ", "has no runbook"},
		{alerts, `alert: (\w+)`, tests, `alertname="`, "has no test"},
	} {
		for _, match := range regexp.MustCompile(check.pattern).FindAllStringSubmatch(check.source, -1) {
			if !strings.Contains(check.target, check.prefix+match[1]) {
				t.Errorf("%s %s", match[1], check.problem)
			}
		}
	}
}
