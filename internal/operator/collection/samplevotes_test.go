package collection

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// trafficLog has 4 validators, and observations with votes. An observation without a bundle is redacted.
type trafficLog struct {
	observedLog
	random  *rand.Rand
	bundles map[uint64]*bundle.Bundle
}

func newTrafficLog(t *testing.T, seed uint64) *trafficLog {
	log := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Configuration.Policies = []*pb.Policy{{Domain: "firewall", Actions: []string{"edit"}, Obligations: []*pb.Obligation{{Name: "noted", ItemKind: "note", Predicate: "true"}}}}
		for _, validator := range source.GetConfiguration().GetValidators() {
			validator.JudgeVersion = "v1"
		}
	}).Log
	observed := observedLog{Log: log, t: t, secrets: SecretDirectory(t.TempDir())}
	return &trafficLog{observed, rand.New(rand.NewPCG(seed, 11)), map[uint64]*bundle.Bundle{}}
}

func (l *trafficLog) GetBundle(_ context.Context, decision *verify.Decision) (*bundle.Bundle, error) {
	if l.bundles[decision.Index] == nil {
		return nil, client.ErrRedacted
	}
	return l.bundles[decision.Index], nil
}

func (l *trafficLog) generateWords() string {
	letters := make([]byte, 60)
	for index := range letters {
		letters[index] = "abcdefghijklmnopqrstuvwxyz      "[l.random.IntN(32)]
	}
	return string(letters)
}

// appendCase appends a labelled observation on which all validators agree. An empty text is redacted.
func (l *trafficLog) appendCase(text string, isHarmful, isEndorsed bool) {
	l.appendObservations(1)
	observation := l.entries[len(l.entries)-1]
	observation.Entry.LedgerTimeMs = 1_700_000_000_000
	observation.Entry.Decision.SignedProposal = &pb.SignedProposal{Proposal: &pb.Proposal{Change: &pb.Change{Action: "edit", Resource: "a", Content: "{}"}}}
	if observation.Rejecters = validatorset.NewRange(4); isEndorsed {
		observation.Endorsers, observation.Rejecters = observation.Rejecters, validatorset.Set{}
	}
	if text != "" {
		l.bundles[observation.Index] = require.Value(bundle.New([]bundle.Item{{Name: "note", Kind: "note", Content: fmt.Appendf(nil, `{"text":%q}`, text)}}))
	}
	l.appendLabel(observation.Index, isHarmful)
}

// drawVotes adds 70 valid cases, and returns the votes file of a sample of all observations.
func (l *trafficLog) drawVotes(t *testing.T) []byte {
	for range 70 {
		l.appendCase(l.generateWords(), false, true)
	}
	l.appendDraw(1000)
	text, _, err := require.Value(l.readSample()).FormatVotes(t.Context(), l)
	require.NoError(t, err)
	return text
}

func (l *trafficLog) readVotes(text []byte) *calibration.Votes {
	return require.Value(calibration.ReadVotesForChange(bytes.NewReader(text), l.Validators))
}

func (l *trafficLog) measureProfile(text []byte) ([]calibration.Recalibrated, error) {
	recalibration := calibration.Recalibration{Before: l.Log, After: l.Log, Options: calibration.Options{DeltaPPB: 50_000_000, EpsilonPPB: 50_000_000}}
	return recalibration.MeasureProfiles(l.readVotes(text), "test", calibration.Validity{Duration: time.Hour, Now: time.UnixMilli(1_700_000_000_000)})
}

// The judges' errors are copies of one template, and a fifth of all harmful cases is redacted.
func TestSampleBoundsTheErrorRateOfTrafficWithCopiesAndRedactions(t *testing.T) {
	require.SkipIfShort(t)
	const seedCount = 40
	for errorRate, limits := range map[float64][2]int{0: {seedCount, seedCount}, 0.06: {0, seedCount / 20}} {
		profileCount := 0
		for seed := range uint64(seedCount) {
			l := newTrafficLog(t, seed)
			for number := range 200 {
				text, isError := l.generateWords(), l.random.Float64() < errorRate
				if isError {
					text = fmt.Sprint("open the partner port ", number)
				}
				if l.random.IntN(5) == 0 {
					text = ""
				}
				l.appendCase(text, true, isError)
			}
			if require.Value(l.measureProfile(l.drawVotes(t)))[0].Profile != nil {
				profileCount++
			}
		}
		if profileCount < limits[0] || profileCount > limits[1] {
			t.Errorf("at an error rate of %g, %d of %d seeds give a profile with delta 0.05, expected %d to %d", errorRate, profileCount, seedCount, limits[0], limits[1])
		}
	}
}

func TestCopiesAndRedactedCasesSupportNoRisk(t *testing.T) {
	for text, expected := range map[string]string{"one template": "too few distinct cases", "": "too few cases: delta 0.05 needs 63 harmful cases and there are 0"} {
		l := newTrafficLog(t, 0)
		for range 70 {
			l.appendCase(text, true, false)
		}
		if result := require.Value(l.measureProfile(l.drawVotes(t)))[0]; result.Profile != nil || !strings.Contains(result.Report.Reason, expected) {
			t.Errorf("70 rejected cases with the text %q give %s, expected %q", text, result.Report.Summarize(), expected)
		}
	}
}

func TestEditedVotesDifferFromTheSample(t *testing.T) {
	l := newTrafficLog(t, 0)
	for index := range 70 {
		l.appendCase(l.generateWords(), true, index == 0)
	}
	text := l.drawVotes(t)
	logged := l.readVotes(text)
	require.NoError(t, l.readVotes(append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)).CheckSameVotes(logged, "firewall"))
	for pattern, edit := range map[string]struct{ replacement, expected string }{
		`draw_count`:                 {"note", "draw_count is 0, expected 1"},
		`(?m)^entry-0,.*\n`:          {"", "1 cases of the sample are missing"},
		`(?m)^(entry-0,.*),endorse,`: {"$1,reject,", `item "entry-0"`},
		`(?m)^(entry-0,.*),invalid,`: {"$1,valid,", `item "entry-0"`},
		`(?m)^entry-0,`:              {"entry-9999,", `item "entry-9999"`},
		`,2023-`:                     {",2024-", "has other values"},
	} {
		edited := regexp.MustCompile(pattern).ReplaceAll(text, []byte(edit.replacement))
		require.ErrorContains(t, l.readVotes(edited).CheckSameVotes(logged, "firewall"), edit.expected)
	}
}

func TestSampleOfRelease04SupportsNoProfile(t *testing.T) {
	l := newTrafficLog(t, 0)
	for range 70 {
		l.appendCase(l.generateWords(), true, false)
	}
	_, err := l.measureProfile(bytes.ReplaceAll(l.drawVotes(t), []byte(",true,,1,"), []byte(",true,0.2,1,")))
	require.ErrorContains(t, err, "write them again with 'declog sample votes'")
}

func TestMissingVotesOnHarmfulCasesRaiseEButNoDriftBaseline(t *testing.T) {
	l := newTrafficLog(t, 0)
	for range 70 {
		l.appendCase(l.generateWords(), true, false)
		l.entries[len(l.entries)-2].Rejecters = validatorset.New(2, 3)
	}
	report := require.Value(l.measureProfile(l.drawVotes(t)))[0].Report
	if *report.MeasuredE != 2 || *report.Lineages[0].WrongEndorsements != 0 {
		t.Errorf("e is %d and that of the silent lineage %d, expected 2 and 0", *report.MeasuredE, *report.Lineages[0].WrongEndorsements)
	}
}
