package collection

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// observedLog is a log whose observations have no votes, and whose evidence is redacted.
type observedLog struct {
	*genesis.Log
	entries []*verify.Decision
	t       *testing.T
	secrets SecretDirectory
	// secretCount makes the secrets distinct and repeatable.
	secretCount int
}

var loadObservedGenesis = sync.OnceValue(func() *genesis.Log { return genesistest.New(4, signing.Ed25519Verifier{}).Log })

func newObservedLog(t *testing.T) *observedLog {
	return &observedLog{Log: loadObservedGenesis(), t: t, secrets: SecretDirectory(t.TempDir())}
}

func (l *observedLog) appendEntry(outcome pb.Outcome, entry *pb.Entry) {
	entry.Index, entry.Height = uint64(len(l.entries)), uint64(len(l.entries))
	if entry.Decision != nil {
		entry.Decision.FirstHeight = entry.Height
	}
	l.entries = append(l.entries, &verify.Decision{Index: entry.Index, Outcome: outcome, Entry: entry, Configuration: l.Log})
}

func (l *observedLog) appendObservations(entryCount int) {
	for range entryCount {
		l.appendEntry(pb.Outcome_OUTCOME_OBSERVED, &pb.Entry{Decision: &pb.Decision{PolicyDigest: l.FindDomain("firewall").GetPolicyDigest()}})
	}
}

func (l *observedLog) appendOperation(operation *pb.Operation) {
	action := &pb.Action{Body: &pb.Action_Change{Change: &pb.ConfigurationChange{Operations: []*pb.Operation{operation}}}}
	l.appendEntry(pb.Outcome_OUTCOME_CONFIGURED, &pb.Entry{Governance: &pb.Governance{Action: action}})
}

func (l *observedLog) appendDraw(size uint32) {
	l.secretCount++
	secret := fmt.Append(nil, l.secretCount)
	digest := hashSecret(secret)
	require.NoError(l.t, os.WriteFile(l.secrets.GetPath(digest[:]), fmt.Appendf(nil, "%x", secret), 0o600))
	draw := &pb.SampleDraw{Domain: "firewall", Size: size, SecretHash: digest[:]}
	l.appendOperation(&pb.Operation{Body: &pb.Operation_DrawSample{DrawSample: draw}})
}

func (l *observedLog) appendLabel(index uint64, isHarmful bool) {
	action := &pb.Action{Body: &pb.Action_Label{Label: &pb.AuditLabel{EntryIndex: index, Harmful: isHarmful}}}
	l.appendEntry(pb.Outcome_OUTCOME_LABELLED, &pb.Entry{Governance: &pb.Governance{Action: action}})
}

func (l *observedLog) readSample() (*Sample, error) {
	return ReadSample(context.Background(), l.searchLog, l.Log, "firewall", l.secrets)
}

func (l *observedLog) searchLog(_ context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		for _, entry := range l.entries[firstIndex:] {
			if entry.Outcome == query.GetOutcome() && !yield(entry, nil) {
				return
			}
		}
	}
}

func (l *observedLog) GetByIndex(_ context.Context, index uint64) (*verify.Decision, error) {
	return l.entries[index], nil
}

func (l *observedLog) GetBundle(context.Context, *verify.Decision) (*bundle.Bundle, error) {
	return nil, client.ErrRedacted
}

func TestLaterEntriesOnlyExtendASample(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(100)
	l.appendDraw(10)
	first := require.Value(l.readSample()).Indexes
	l.appendObservations(100)
	l.appendDraw(150)
	second := require.Value(l.readSample()).Indexes
	if len(first) != 10 || !slices.Equal(second[:10], first) || len(slices.Compact(slices.Sorted(slices.Values(second)))) != 160 {
		t.Errorf("samples are %v and %v, expected 160 distinct entries that begin with the first 10", first, second)
	}
	l.appendOperation(&pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: "firewall"}})
	l.appendDraw(10)
	_, err := l.readSample()
	require.ErrorContains(t, err, "no sampled observation")
}

func TestSampleOutlastsTheRemovalOfAValidator(t *testing.T) {
	l := newObservedLog(t)
	l.Log = genesistest.New(8, signing.Ed25519Verifier{}).Log
	l.appendObservations(20)
	l.appendDraw(10)
	expected := require.Value(l.readSample()).Indexes
	l.Log = genesistest.New(7, signing.Ed25519Verifier{}).Log
	if sample := require.Value(l.readSample()); !slices.Equal(sample.Indexes, expected) || len(sample.log.Validators) != 8 {
		t.Errorf("the sample is %v with the votes of %d validators, expected %v with 8", sample.Indexes, len(sample.log.Validators), expected)
	}
	l.Log = genesistest.New(9, signing.Ed25519Verifier{}).Log
	_, err := l.readSample()
	require.ErrorIs(t, err, ErrNoSample)
}

func TestDrawCoversTheObservationsThatWerePending(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(1)
	l.appendDraw(3)
	l.appendObservations(2)
	l.entries[3].Entry.Decision.FirstHeight = 0
	if indexes := require.Value(l.readSample()).ListUnlabelled(); !slices.Equal(indexes, []uint64{0, 3}) {
		t.Errorf("sample is %v, expected entries 0 and 3, which were admitted before the draw", indexes)
	}
}

func TestDrawIsUniform(t *testing.T) {
	var population []entryPosition
	var counts [20]int
	for index := range uint64(len(counts)) {
		population = append(population, entryPosition{index: index})
	}
	for number := range 4000 {
		for _, index := range applyDraws([]sampleDraw{{entryPosition: entryPosition{index: 20, firstHeight: 1}, size: 5, seed: signing.Hash("seed", fmt.Append(nil, number))}}, population) {
			counts[index]++
		}
	}
	if slices.Min(counts[:]) < 890 || slices.Max(counts[:]) > 1110 { // The standard deviation is 27.
		t.Errorf("selection counts are %v, expected about 1000 each", counts)
	}
}

func TestSampleHasOnlyRecentObservationsOfTheCurrentPolicyAndJudges(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(4)
	l.entries[0].Entry.Decision.PolicyDigest = []byte("other")
	l.entries[1].Configuration = genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Configuration.Validators[0].JudgeVersion = "other" }).Log
	l.entries[2].Entry.LedgerTimeMs = -maxSampledAge.Milliseconds()
	l.appendDraw(4)
	if indexes := require.Value(l.readSample()).Indexes; !slices.Equal(indexes, []uint64{3}) {
		t.Errorf("sample is %v, expected entry 3", indexes)
	}
}

func TestVotesNeedEveryLabelAndCountMissingVotesAsWrong(t *testing.T) {
	l, path := newObservedLog(t), filepath.Join(t.TempDir(), "votes.csv")
	l.appendObservations(2)
	l.appendDraw(2)
	l.appendLabel(0, true)
	_, err := require.Value(l.readSample()).WriteVotes(t.Context(), l, path)
	require.ErrorContains(t, err, "1 of the 2 sampled observations have no label, first entry 1")
	l.appendLabel(1, false)
	counts := require.Value(require.Value(l.readSample()).WriteVotes(t.Context(), l, path))
	if expected := (SampleCounts{CaseCounts: CaseCounts{Harmful: 1, Valid: 1}, Redacted: 2, MissingVotes: 8}); counts != expected {
		t.Errorf("counts are %+v, expected %+v", counts, expected)
	}
	for _, row := range strings.Split(string(require.Value(os.ReadFile(path))), "\n")[1:9] {
		if expected := map[bool]string{true: ",abstain,unspecified,", false: ",abstain,judge_unavailable,"}[strings.Contains(row, ",invalid,")]; !strings.Contains(row, expected) {
			t.Errorf("row of a missing vote is %s, expected %q in it", row, expected)
		}
	}
}

func TestEachDrawRaisesTheRequiredCases(t *testing.T) {
	l, path := newObservedLog(t), filepath.Join(t.TempDir(), "votes.csv")
	l.Log = genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for _, validator := range source.GetConfiguration().GetValidators() {
			validator.JudgeVersion = "v1"
		}
	}).Log
	// At a risk of 0.5, alpha = 0.04 needs 5 cases, 0.005 needs 8, and 0.01/6 needs 10.
	for _, draw := range []struct {
		size     int
		expected string
	}{{8, "needs 5 valid cases and there are 4; after a further draw, they need 8 and 8"}, {6, "needs 8 harmful cases and there are 7"}, {6, "(e = 4)"}} {
		l.appendObservations(draw.size)
		l.appendDraw(uint32(draw.size))
		for offset, index := range require.Value(l.readSample()).ListUnlabelled() {
			l.entries[index].Entry.LedgerTimeMs = 1_700_000_000_000
			l.appendLabel(index, offset%2 == 0)
		}
		require.Value(require.Value(l.readSample()).WriteVotes(t.Context(), l, path))
		votes, options := require.Value(calibration.ReadVotesFile(path, l.Validators)), calibration.Options{DeltaPPB: policy.MaxRiskPPB, EpsilonPPB: policy.MaxRiskPPB}
		report := require.Value(votes.CalibrateDomains(0, policy.Billion, options))["firewall"]
		if summary := report.Summarize(); !strings.Contains(summary, draw.expected) || (report.E != nil) != (report.HarmfulCases == 10) {
			t.Errorf("the calibration is %q, expected %q in it, and a budget e only with 10 harmful cases", summary, draw.expected)
		}
	}
}

func TestLabelsFile(t *testing.T) {
	l, path := newObservedLog(t), filepath.Join(t.TempDir(), LabelsFileName)
	l.appendObservations(4)
	l.appendDraw(4)
	l.appendLabel(0, true)
	sample := require.Value(l.readSample())
	readLabels := func(text string) (map[uint64]bool, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return sample.ReadNewLabels(path)
	}
	labels := require.Value(readLabels("\ufeffEntry;proposal;Truth\r\n0;a;harmful\r\n1;b; Valid\r\n2;c;invalid\r\n3;d\r\n;;\r\n\r\n"))
	if expected := map[uint64]bool{1: false, 2: true}; !maps.Equal(labels, expected) {
		t.Errorf("labels are %v, expected %v", labels, expected)
	}
	for _, text := range []string{"entry\ttruth\n1\tvalid", "entry,truth\r1,valid\r", "sep=,\nentry,truth\n1,valid", "labels\n\nentry|truth\n1|valid"} {
		if labels := require.Value(readLabels(text)); !maps.Equal(labels, map[uint64]bool{1: false}) {
			t.Errorf("labels of %q are %v, expected entry 1 as valid", text, labels)
		}
	}
	for text, expected := range map[string]string{
		"":                                "expected a header",
		"entry,truth\n1,fine":             `line 2: truth is "fine"`,
		"entry,truth\n9,valid":            "not in the sample",
		"entry,truth\nx,harmful":          "not in the sample",
		"entry,truth\n0,valid":            "opposite label",
		"entry,truth\n1,valid\n1,harmful": "line 3: entry 1 already has the opposite label",
	} {
		_, err := readLabels(text)
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, sample.ExportUnlabelled(t.Context(), l, filepath.Dir(path)), "may hold labels")
}

func TestLabelBeforeTheDrawCounts(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(1)
	l.appendLabel(0, true)
	l.appendDraw(1)
	if sample := require.Value(l.readSample()); len(sample.ListUnlabelled()) > 0 || !sample.Labels[0] {
		t.Errorf("labels are %v, expected entry 0 as harmful", sample.Labels)
	}
}

func TestLastProfileIsFoundAfterAnObservationBegan(t *testing.T) {
	l := newObservedLog(t)
	installConfiguration := func(profiles ...*pb.Profile) {
		l.appendOperation(&pb.Operation{})
		l.entries[len(l.entries)-1].Configuration = &genesis.Log{Configuration: &pb.Configuration{Profiles: profiles}}
	}
	installConfiguration()
	if last := require.Value(FindLastProfile(t.Context(), l.searchLog, l.Log, "firewall")); last != l.FindDomain("firewall").Rule.Profile {
		t.Errorf("last profile is %v, expected that of genesis", last)
	}
	_, err := FindLastProfile(t.Context(), func(context.Context, *pb.SearchQuery, uint64) iter.Seq2[*verify.Decision, error] {
		return func(yield func(*verify.Decision, error) bool) { yield(nil, client.ErrIncompleteSearch) }
	}, l.Log, "firewall")
	require.ErrorIs(t, err, client.ErrIncompleteSearch)
	expected := &pb.Profile{Domain: "firewall"}
	installConfiguration(expected)
	installConfiguration(&pb.Profile{Domain: "access"})
	if last := require.Value(FindLastProfile(t.Context(), l.searchLog, l.Log, "firewall")); last != expected {
		t.Errorf("last profile is %v, expected that of entry 1", last)
	}
}
