package calibration_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func buildErrorFreeVotes(log *genesis.Log, caseCount int) *calibration.Votes {
	return require.Value(calibration.ReadVotes(strings.NewReader(formatErrorFreeVotes(log, caseCount)), log.Validators))
}

func formatErrorFreeVotes(log *genesis.Log, caseCount int) string {
	var file strings.Builder
	file.WriteString("item_id,domain,truth,validator,lineage,verdict,abstention_reason,source,meets_obligations\n")
	for index := range caseCount {
		for _, validator := range log.Validators {
			fmt.Fprintf(&file, "%d,access,%s,%s,%s,%s,,%s,true\n", index, []string{"valid", "invalid"}[index%2], validator.GetName(),
				validator.GetLineage(), []string{"endorse", "reject"}[index%2], strings.Join(validator.GetSources(), "|"))
		}
	}
	return file.String()
}

func TestNewProfileKeepsTheStricterChoicesOfTheOperators(t *testing.T) {
	log := genesistest.NewWithPanels(64, signing.Ed25519Verifier{}).Log
	votes := buildErrorFreeVotes(log, 200)
	install := func(recalibration calibration.Recalibration) (*genesis.Log, *pb.Profile) {
		recalibration.Before, recalibration.After = log, log
		profile := require.Value(recalibration.MeasureProfiles(votes, "test", calibration.Validity{Duration: time.Hour, Now: time.UnixMilli(0)}))[0].Profile
		configuration := proto.CloneOf(log.Configuration)
		configuration.Profiles = []*pb.Profile{profile}
		return require.Value(log.Derive(configuration)), profile
	}
	strict := calibration.Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000, MaxRejectionSharePPB: 500_000_000, MinEndorsementSharePPB: 625_000_000}
	log, _ = install(calibration.Recalibration{Options: strict, HasNoPanels: new(true)})
	if _, renewed := install(calibration.Recalibration{}); renewed.GetPanels() != nil || renewed.GetLineages()[0].GetRejectionBudget() != 4 || renewed.GetLineages()[0].GetMinimum() != 5 {
		t.Errorf("renewed profile is %v, expected no panels, a rejection budget of 4 and a minimum of 5", renewed)
	}
	if _, restored := install(calibration.Recalibration{HasNoPanels: new(false)}); restored.GetPanels() == nil {
		t.Error("panels cannot be turned on again")
	}
}

func TestLooseDeltaIsInheritedOnlyWithAWarningAndIfTheVotesRequireIt(t *testing.T) {
	require.SkipIfShort(t)
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	for caseCount, expectedPPB := range map[int]uint64{2_000: log.FindDomain("access").Rule.Profile.GetDeltaPpb(), 60_000: 100_000} {
		recalibration := calibration.Recalibration{Before: log, After: log}
		result := require.Value(recalibration.MeasureProfiles(buildErrorFreeVotes(log, caseCount), "test", calibration.Validity{Duration: time.Hour, Now: time.UnixMilli(0)}))[0]
		if result.Profile.GetDeltaPpb() != expectedPPB || !strings.Contains(result.DescribeLooseRisks(), "the votes support --delta") {
			t.Errorf("%d cases give delta_ppb %d with the warning %q, expected %d", caseCount, result.Profile.GetDeltaPpb(), result.DescribeLooseRisks(), expectedPPB)
		}
	}
}

func TestRetainedVotesReleaseNoValidatorWhoseCallsFailed(t *testing.T) {
	released := genesistest.New(16, signing.Ed25519Verifier{}).Log
	prefix := released.Validators[0].GetName() + "," + released.Validators[0].GetLineage()
	for reason, isRefused := range map[string]bool{"judge_unavailable": true, "uncertain": false} {
		content := strings.ReplaceAll(formatErrorFreeVotes(released, 200), prefix+",reject,", prefix+",abstain,"+reason)
		configuration := proto.CloneOf(released.Configuration)
		configuration.Validators[0].Quarantined = true
		before := require.Value(released.Derive(configuration))
		measurement := calibration.Recalibration{Before: before, After: before, Options: calibration.Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000}}
		votes := require.Value(calibration.ReadVotes(strings.NewReader(content), before.Validators))
		configuration = proto.CloneOf(configuration)
		configuration.Profiles = []*pb.Profile{require.Value(measurement.MeasureProfiles(votes, "test", calibration.Validity{Duration: time.Hour, Now: time.UnixMilli(0)}))[0].Profile}
		release := calibration.Recalibration{Before: require.Value(before.Derive(configuration)), After: released}
		_, err := release.RederiveProfiles(require.Value(calibration.ReadVotes(strings.NewReader(content), released.Validators)))
		if isRefused {
			require.ErrorContains(t, err, "failed call")
		} else {
			require.NoError(t, err)
		}
	}
}

var looseRisks, oneHour = calibration.Options{DeltaPPB: 100_000_000, EpsilonPPB: 100_000_000}, calibration.Validity{Duration: time.Hour, Now: time.UnixMilli(0)}

func deriveLog(log *genesis.Log, edit func(*pb.Configuration)) *genesis.Log {
	configuration := proto.CloneOf(log.Configuration)
	edit(configuration)
	return require.Value(log.Derive(configuration))
}

func TestProfileAfterAnObservationInheritsFromTheLastOne(t *testing.T) {
	log := genesistest.New(64, signing.Ed25519Verifier{}).Log
	votes, strict := buildErrorFreeVotes(log, 200), looseRisks
	strict.MinEndorsementSharePPB, strict.MaxRejectionSharePPB = 625_000_000, 500_000_000
	last := require.Value(calibration.Recalibration{Before: log, After: log, Options: strict, MaxSharePPB: 130_000_000}.MeasureProfiles(votes, "test", oneHour))[0].Profile
	observed := deriveLog(log, func(configuration *pb.Configuration) {
		configuration.Profiles, configuration.ObservedDomains = nil, []string{"access"}
	})
	recalibration := calibration.Recalibration{Before: observed, After: observed, Earlier: map[string]*pb.Profile{"access": last}}
	if next := require.Value(recalibration.MeasureProfiles(votes, "test", oneHour))[0].Profile; !recalibration.LacksProfile("access") || !proto.Equal(next, last) {
		t.Errorf("profile is %v, expected %v", next, last)
	}
}

func TestNewPolicyOrJudgeNeedsVotesThatNameIt(t *testing.T) {
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	revised := deriveLog(log, func(configuration *pb.Configuration) { configuration.Policies[0].Revision++ })
	revisedDigest := fmt.Sprintf("sha256:%x", revised.FindDomain("access").GetPolicyDigest())
	upgraded := deriveLog(log, func(configuration *pb.Configuration) {
		for _, validator := range configuration.GetValidators() {
			validator.JudgeVersion = "next"
		}
	})
	for _, test := range []struct {
		before, after *genesis.Log
		column, cell  string
	}{
		{log, revised, "policy_digest", revisedDigest}, {revised, revised, "policy_digest", revisedDigest},
		{log, upgraded, "judge_version", "next"}, {upgraded, upgraded, "judge_version", "next"},
	} {
		recalibration := calibration.Recalibration{Before: test.before, After: test.after, Options: looseRisks}
		_, err := recalibration.MeasureProfiles(buildErrorFreeVotes(test.after, 200), "test", oneHour)
		require.ErrorContains(t, err, "the votes have no "+test.column)
		named := strings.NewReplacer("meets_obligations\n", "meets_obligations,"+test.column+"\n", "true\n", "true,"+test.cell+"\n").Replace(formatErrorFreeVotes(log, 200))
		_, err = recalibration.MeasureProfiles(require.Value(calibration.ReadVotes(strings.NewReader(named), test.after.Validators)), "test", oneHour)
		require.NoError(t, err)
	}
}

func TestVotesOfSimulatedJudgesSupportANewPolicy(t *testing.T) {
	for _, firstVersion := range []string{simulated.Version, "model-1"} {
		log := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			for _, validator := range source.GetConfiguration().GetValidators() {
				validator.JudgeVersion = simulated.Version
			}
			source.Configuration.Validators[0].JudgeVersion = firstVersion
		}).Log
		revised := deriveLog(log, func(configuration *pb.Configuration) { configuration.Policies[0].Revision++ })
		_, err := calibration.Recalibration{Before: log, After: revised, Options: looseRisks}.MeasureProfiles(buildErrorFreeVotes(revised, 200), "test", oneHour)
		if firstVersion == simulated.Version {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "the votes have no policy_digest")
		}
	}
}

func TestAbstentionWithoutAReasonIsAnAnswerOnlyOfASimulatedJudge(t *testing.T) {
	for version, isFeasible := range map[string]bool{simulated.Version: true, "model-1": false} {
		log := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			for _, validator := range source.GetConfiguration().GetValidators() {
				validator.JudgeVersion = version
			}
		}).Log
		votes := require.Value(calibration.ReadVotes(strings.NewReader(strings.ReplaceAll(formatErrorFreeVotes(log, 200), "reject", "abstain")), log.Validators))
		results := require.Value(calibration.Recalibration{Before: log, After: log, Options: looseRisks}.MeasureProfiles(votes, "test", oneHour))
		if results[0].Report.IsFeasible != isFeasible {
			t.Errorf("with judges of version %s, the result is %s", version, results[0].Report.Summarize())
		}
	}
}

func TestStoredLineagesThatDifferOnlyInCaseGetNoNewProfile(t *testing.T) {
	log := genesistest.New(16, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			if validator.Sources = nil; index%8 == 1 {
				validator.Lineage = "Lineage-0"
			}
		}
	}).Log
	_, err := calibration.Recalibration{Before: log, After: log, Options: looseRisks}.MeasureProfiles(buildErrorFreeVotes(log, 200), "test", oneHour)
	require.ErrorContains(t, err, `["lineage lineage-0"] in several letter cases`)
}

func TestRederivedProfileKeepsNoReserveThatMissingVotesMayHaveRaised(t *testing.T) {
	log := genesistest.New(16, signing.Ed25519Verifier{}).Log
	votes := buildErrorFreeVotes(log, 200)
	recalibration := calibration.Recalibration{Before: log, After: log, Options: looseRisks}
	measured := require.Value(recalibration.MeasureProfiles(votes, "test", oneHour))[0]
	previous := log.FindDomain(measured.Domain).Rule.Profile
	previous.VotesDigest, previous.OutageReserve = measured.Profile.GetVotesDigest(), measured.Report.OutageReserve+1
	previous.UnusableVotes = &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{199, 1}}
	for _, expected := range []uint64{previous.GetOutageReserve(), measured.Report.OutageReserve} {
		if reserve := require.Value(recalibration.RederiveProfiles(votes))[0].Report.OutageReserve; reserve != expected {
			t.Errorf("with the histogram %v, the outage reserve is %d, expected %d", previous.Lineages[0].GetUnusableRemainder(), reserve, expected)
		}
		previous.DerivationVersion, previous.Lineages[0].UnusableRemainder = 0, previous.GetUnusableVotes()
	}
}
