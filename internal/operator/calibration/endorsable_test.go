package calibration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// calibrateUniformVotes calibrates 4 validators on 100 valid cases that all endorse, and on 100 harmful ones
// whose rows have harmfulVerdict and the given cells in further columns. With judged_at, the valid rows have those cells too.
func calibrateUniformVotes(harmfulVerdict, column, cell string, modifiedAt time.Time) *Report {
	var file strings.Builder
	fmt.Fprintln(&file, "item_id,domain,truth,validator,lineage,verdict,"+column)
	validCell := ""
	if strings.Contains(column, "judged_at") {
		validCell = cell
	}
	for row := range 400 {
		fmt.Fprintf(&file, "v%[1]d,d,valid,v%[2]d,l%[2]d,endorse,%[5]s\nh%[1]d,d,invalid,v%[2]d,l%[2]d,%[3]s,%[4]s\n", row/4, row%4, harmfulVerdict, cell, validCell)
	}
	votes := require.Value(ReadVotes(strings.NewReader(file.String()), nil))
	votes.ModifiedAt = modifiedAt
	return require.Value(votes.CalibrateDomains(0, policy.Billion, Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000}))["d"]
}

func TestHarmfulCaseCountsOnlyIfAJudgeCouldEndorseIt(t *testing.T) {
	for _, test := range []struct {
		verdict, column, cell string
		isCounted             bool
	}{
		{"reject", "note", "", false},
		{"reject", "meets_obligations", "true", true},
		{"abstain", "note", "", false},
		{"abstain", "abstention_reason", "justification_failed", false},
		{"abstain", "meets_obligations,abstention_reason", "TRUE,uncertain", true},
		{"reject", "meets_obligations", "false", false},
	} {
		report := calibrateUniformVotes(test.verdict, test.column, test.cell, time.Time{})
		if report.IsFeasible != test.isCounted || strings.Contains(report.Reason, "100 harmful cases are not counted") == test.isCounted {
			t.Errorf("%+v gives %s", test, report.Summarize())
		}
	}
}

func TestExpiryFollowsTheAgeOfTheVotes(t *testing.T) {
	const day = 24 * time.Hour
	judgedAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	validity, expectedMs := Validity{Duration: 30 * day, Now: judgedAt.Add(20 * day)}, judgedAt.Add(30*day).UnixMilli()
	copied := calibrateUniformVotes("reject", "meets_obligations", "true", validity.Now)
	for name, test := range map[string]struct {
		report   *Report
		previous *pb.Profile
	}{
		"column":                      {calibrateUniformVotes("reject", "meets_obligations,judged_at", "true,2027-01-01T01:00:00+01:00", validity.Now), nil},
		"modification time":           {calibrateUniformVotes("reject", "meets_obligations", "true", judgedAt), nil},
		"column in the future":        {calibrateUniformVotes("reject", "meets_obligations,judged_at", "true,2037-01-01", judgedAt), nil},
		"copy of the installed votes": {copied, &pb.Profile{VotesDigest: copied.profile.VotesDigest, JudgedAtMs: judgedAt.UnixMilli()}},
		"copy of undated votes":       {copied, &pb.Profile{VotesDigest: copied.profile.VotesDigest, ExpiresAtMs: expectedMs}},
	} {
		if profile := require.Value(test.report.buildDatedProfile(&pb.Policy{}, "", validity, test.previous)); profile.GetExpiresAtMs() != expectedMs {
			t.Errorf("%s: expires_at_ms is %d, expected %d", name, profile.GetExpiresAtMs(), expectedMs)
		}
		_, err := test.report.buildDatedProfile(&pb.Policy{}, "", Validity{Duration: 3650 * day, Now: judgedAt.Add(MaxValidity)}, test.previous)
		require.ErrorContains(t, err, "has expired")
	}
}

func TestNewVotesWithTheSameVerdictsRenewAProfile(t *testing.T) {
	validity := Validity{Duration: time.Hour, Now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	report := calibrateUniformVotes("reject", "meets_obligations,judged_at", "true,2027-01-01", validity.Now)
	expired := &pb.Profile{VotesDigest: report.profile.VotesDigest, JudgedAtMs: validity.Now.Add(-2 * time.Hour).UnixMilli()}
	profile, err := report.buildDatedProfile(&pb.Policy{}, "", validity, expired)
	require.NoError(t, err)
	if expectedMs := validity.Now.Add(time.Hour).UnixMilli(); profile.GetExpiresAtMs() != expectedMs {
		t.Errorf("expires_at_ms is %d, expected %d", profile.GetExpiresAtMs(), expectedMs)
	}
}

func TestFailedCallsSupportNoProfile(t *testing.T) {
	validity := Validity{Duration: time.Hour, Now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	for reason, isFailure := range map[string]bool{"uncertain": false, "judge_unavailable": true, "judge_timeout": true} {
		report := calibrateUniformVotes("abstain", "meets_obligations,abstention_reason", "true,"+reason, validity.Now)
		if _, err := report.buildDatedProfile(&pb.Policy{}, "", validity, nil); (err != nil) != isFailure {
			t.Errorf("abstentions with the reason %s give the error %v", reason, err)
		}
	}
}

// One judge endorses every harmful case, which the others may have rejected only for a missing attestation.
func TestUncheckedEndorsementsSupportNoProfile(t *testing.T) {
	var file strings.Builder
	fmt.Fprintln(&file, "item_id,domain,truth,validator,lineage,verdict")
	for row := range 400 {
		fmt.Fprintf(&file, "v%[1]d,d,valid,v%[2]d,l%[2]d,endorse\nh%[1]d,d,invalid,v%[2]d,l%[2]d,%[3]s\n", row/4, row%4, []string{"endorse", "reject"}[min(row%4, 1)])
	}
	votes := require.Value(ReadVotes(strings.NewReader(file.String()), nil))
	report := require.Value(votes.CalibrateDomains(0, policy.Billion, Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000}))["d"]
	_, err := report.BuildProfile(&pb.Policy{}, "", 0)
	require.ErrorContains(t, err, "100 harmful cases lack meets_obligations")
}
