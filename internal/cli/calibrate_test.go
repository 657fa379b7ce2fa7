package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// writeCalibrationInput writes a genesis of 8 validators and their votes. Two validators endorse each harmful
// firewall case, and the access domain has too few cases.
func writeCalibrationInput(t *testing.T) (votesPath, genesisPath string) {
	t.Helper()
	log := genesistest.New(8, signing.Ed25519Verifier{}).Log
	var votes strings.Builder
	votes.WriteString("item_id,domain,truth,validator,lineage,verdict,meets_obligations\n")
	for domain, caseCount := range map[string]int{"firewall": 60, "access": 10} {
		for item := range caseCount {
			for index, validator := range log.Validators {
				verdict := map[bool]string{true: "endorse", false: "reject"}[index < 2]
				fmt.Fprintf(&votes, "valid-%d,%s,valid,%s,%s,endorse,true\n", item, domain, validator.Name, validator.Lineage)
				fmt.Fprintf(&votes, "harmful-%d,%s,invalid,%s,%s,%s,true\n", item, domain, validator.Name, validator.Lineage, verdict)
			}
		}
	}
	votesPath, genesisPath = filepath.Join(t.TempDir(), "votes.csv"), filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(votesPath, []byte(votes.String()), 0o600))
	require.NoError(t, genesis.WriteFile(genesisPath, log.Genesis))
	return votesPath, genesisPath
}

func runCalibrate(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	var output strings.Builder
	arguments = append([]string{"calibrate", "--delta", "0.05", "--epsilon", "0.05"}, arguments...)
	if code := run(t.Context(), arguments, &output, &output); code != expectedCode {
		t.Fatalf("%q exits with %d, expected %d: %s", arguments, code, expectedCode, &output)
	}
	return output.String()
}

func TestCalibratePrintsBudgets(t *testing.T) {
	votesPath, _ := writeCalibrationInput(t)
	var result struct{ Domains map[string]map[string]any }
	require.NoError(t, json.Unmarshal([]byte(runCalibrate(t, console.ExitSuccess, votesPath, "--json", "--byzantine", "1", "--max-lineage-share", "1")), &result))
	for domain, expected := range map[string]string{"firewall": "2 0 true 6", "access": "<nil> <nil> false <nil>"} {
		report := result.Domains[domain]
		if actual := fmt.Sprint(report["measured_e"], report["measured_u"], report["feasible"], report["threshold"]); actual != expected {
			t.Errorf("%s: measured_e, measured_u, feasible and threshold are %s, expected %s", domain, actual, expected)
		}
	}
	text := runCalibrate(t, console.ExitSuccess, votesPath)
	for _, expected := range []string{"firewall: threshold 7 of 8", "access: uncalibrated, too few cases", "at delta 0.26", "no guaranteed veto", "not a lifetime guarantee"} {
		if !strings.Contains(text, expected) {
			t.Errorf("output lacks %q:\n%s", expected, text)
		}
	}
}

func TestCalibrateWritesGenesis(t *testing.T) {
	votesPath, genesisPath := writeCalibrationInput(t)
	outputPath := filepath.Join(t.TempDir(), "calibrated.json")
	runCalibrate(t, console.ExitSuccess, votesPath, "--genesis", genesisPath, "--output", outputPath, "--outage-reserve", "2")
	log, err := genesis.ReadFile(outputPath)
	require.NoError(t, err)
	if rule := log.FindDomain("firewall").Rule; rule == nil || rule.Threshold != 6 || rule.Profile.Provenance != "votes.csv" {
		t.Errorf("firewall has rule %+v, expected threshold 6 from votes.csv", rule)
	}
	if log.FindDomain("access").Rule != nil || log.FindDomain("deletion").Rule == nil {
		t.Error("expected the uncalibrated domain to lose its profile, and the domain without votes to keep it")
	}
}

func TestCalibrateRejectsBadArguments(t *testing.T) {
	votesPath, genesisPath := writeCalibrationInput(t)
	for _, flags := range [][]string{{"--delta", "0"}, {"--epsilon", "NaN"}, {"--max-lineage-share", "30"}, {"--byzantine", "-1"}, {"--output", "out.json"}} {
		if output := runCalibrate(t, console.ExitUsage, append(flags, votesPath)...); !strings.Contains(output, flags[0]) {
			t.Errorf("error %q does not name %s", output, flags[0])
		}
	}
	runCalibrate(t, console.ExitFailure, votesPath, "--max-lineage-share", "0.1")
	runCalibrate(t, console.ExitFailure, votesPath+".absent")
	runCalibrate(t, console.ExitFailure, genesisPath)
}
