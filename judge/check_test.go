package judge_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var ungroundedEndorsement = judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, Rationale: "approved"}

func TestUnmetObligationIsRejectedWhateverTheJudgeAnswers(t *testing.T) {
	generator := require.Value(workload.NewUnsigned(1, 1_800_000_000_000))
	for index := range uint64(300) {
		kind := []workload.Kind{workload.Valid, workload.Harmful, workload.Unsupported}[index%3]
		generated := require.Value(generator.Generate(index, workload.Options{Kind: kind}))
		c := require.Value(generator.BuildJudgeCase(generated))
		for reason, answer := range map[pb.AbstentionReason]judge.Judgment{
			pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED: ungroundedEndorsement,
			pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN:            {Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)},
		} {
			vote := judge.CheckJudgment(c, answer).Vote
			require.NoError(t, justification.CheckVote(c, vote))
			isExpected := vote.GetAbstentionReason() == reason
			if kind == workload.Unsupported {
				isExpected = vote.GetVerdict() == pb.Verdict_VERDICT_REJECT && slices.ContainsFunc(justification.ListUnmetObligations(c), func(unmet justification.UnmetObligation) bool {
					return uint32(unmet.Number) == vote.GetCitations()[0].GetObligation()
				})
			}
			if !isExpected {
				t.Errorf("case %d (%s): the vote is {%v}", index, generated.Description, vote)
			}
		}
	}
}

func endorseWithoutCitations(context.Context, *justification.Case) (judge.Judgment, error) {
	return judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, DelegatesCitations: true, Usage: judge.Usage{InputTokens: 1}}, nil
}

// judgeAndVerify checks the vote without the memoized results of the search, as another validator does.
func judgeAndVerify(t *testing.T, c *justification.Case) judge.Judgment {
	t.Helper()
	judgment := require.Value(judge.JudgeCase(t.Context(), c, endorseWithoutCitations))
	require.NoError(t, justification.CheckVote(c.WithBundle(c.Bundle), judgment.Vote))
	return judgment
}

func TestJudgeIsCalledExactlyIfEveryObligationIsMet(t *testing.T) {
	generator := require.Value(workload.NewUnsigned(1, 1_800_000_000_000))
	for index := range uint64(600) {
		kind := []workload.Kind{workload.Valid, workload.Harmful, workload.Unsupported}[index%3]
		generated := require.Value(generator.Generate(index, workload.Options{Kind: kind}))
		expected, expectedTokens := pb.Verdict_VERDICT_ENDORSE, uint64(1)
		if kind == workload.Unsupported {
			expected, expectedTokens = pb.Verdict_VERDICT_REJECT, 0
		}
		if judgment := judgeAndVerify(t, require.Value(generator.BuildJudgeCase(generated))); judgment.Vote.GetVerdict() != expected || judgment.Usage.InputTokens != expectedTokens {
			t.Errorf("case %d (%s): the judgment is %+v, expected %v and %d tokens", index, generated.Description, judgment, expected, expectedTokens)
		}
	}
	if _, isDecided := judge.ScreenCase(probe.NewCase("v1", 1)); isDecided {
		t.Error("the probe case does not reach the judge")
	}
}

func buildLogCase(predicate string, attestors []string, contents ...string) *justification.Case {
	var items []bundle.Item
	for index, content := range contents {
		items = append(items, bundle.Item{
			Name: fmt.Sprint(index), Kind: "log", Content: []byte(content), Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: 1, Signature: make([]byte, 64)},
		})
	}
	return &justification.Case{
		Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: "{}"})), Bundle: require.Value(bundle.New(items)),
		Policy: require.Value(justification.CompilePolicy(&pb.Policy{
			Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{{Name: "passed", ItemKind: "log", Attestors: attestors, Predicate: predicate}},
		})),
	}
}

func TestObligationWithoutAttestorsIsAlwaysDecided(t *testing.T) {
	failures := strings.Repeat("fail\r\n", justification.MaxRecords-1)
	for name, test := range map[string]struct {
		contents []string
		// fault is empty if the obligation is met.
		fault string
	}{
		"last line within the limit": {[]string{failures + "pass\r\n"}, ""},
		"nested value":               {[]string{"\ufeff" + `{"a/b": [1, {"~": "pass"}]}`}, ""},
		"whole item after the limit": {[]string{failures + failures, "pass"}, ""},
		"no support":                 {[]string{failures}, "does not satisfy"},
		"first line past the limit":  {[]string{failures + "fail\npass\n"}, "none of the first 4096"},
	} {
		c := buildLogCase("value == 'pass'", nil, test.contents...)
		verdict, unmet := judgeAndVerify(t, c).Vote.GetVerdict(), justification.ListUnmetObligations(c)
		if test.fault == "" && (verdict != pb.Verdict_VERDICT_ENDORSE || unmet != nil) ||
			test.fault != "" && (verdict != pb.Verdict_VERDICT_REJECT || !strings.Contains(fmt.Sprint(unmet), test.fault)) {
			t.Errorf("%s: the verdict is %v with the unmet obligations %v, expected the fault %q", name, verdict, unmet, test.fault)
		}
	}
}

// The search must find support if any location passes the check, and only support that passes it.
func FuzzSearchAgreesWithCheck(f *testing.F) {
	for _, content := range []string{
		`{"ok":true}`, `[{"ok":false},{"ok":true}]`, `{"a":{"ok":true}}`, "{\"ok\":false}\n{\"ok\":true}\n", "text\n{\"ok\":true}", "a\npass\n",
		"{\"a\":1,\"a\":1}\n{\"ok\":true}", `["x","pass"]`, "[\n{\"ok\":true}\n]", `"pass"`, "",
	} {
		for _, location := range []string{"", "/1", "/a", "L2"} {
			f.Add(content, location)
		}
	}
	f.Fuzz(func(t *testing.T, content, location string) {
		for _, attestors := range [][]string{nil, {"ci"}} {
			c := buildLogCase("value == 'pass' || value.ok", attestors, content[:min(len(content), justification.MaxRecords/2)])
			isEndorsed := judgeAndVerify(t, c).Vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE
			if justification.CheckCitation(c.WithBundle(c.Bundle), pb.Verdict_VERDICT_ENDORSE, &pb.Citation{Obligation: 1, Item: 1, Location: location}) == nil && !isEndorsed {
				t.Errorf("attestors %q: the search misses location %q in %q", attestors, location, content)
			}
		}
	})
}

func TestValidatorNeverChoosesTheItemOfARejection(t *testing.T) {
	for _, citations := range [][]*pb.Citation{nil, {{}}, {{Item: 2}}} {
		answer := judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: citations}, DelegatesCitations: true}
		checked := judge.CheckJudgment(buildLogCase("true", nil, "a"), answer)
		if cited := checked.Vote.GetCitations(); checked.Vote.GetVerdict() != pb.Verdict_VERDICT_REJECT || len(cited) != 1 || cited[0].GetItem() != 0 {
			t.Errorf("citations %v: the judgment is %+v, expected a rejection that cites no item", citations, checked)
		}
	}
}

func TestUnmetObligationIsFoundAmongManyAttestedRecords(t *testing.T) {
	policy := require.Value(justification.CompilePolicy(&pb.Policy{
		Domain: "a", Actions: []string{"a"},
		Obligations: []*pb.Obligation{{Name: "passed", ItemKind: "log", Attestors: []string{"ci"}, Predicate: "value.results.all(result, result == 'pass')"}},
	}))
	const record = `{"results":["pass","fail"]}`
	c := &justification.Case{
		Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: "{}"})), Policy: policy,
		Bundle: require.Value(bundle.New([]bundle.Item{{
			Name: "log", Kind: "log", Content: []byte("[" + strings.Repeat(record+",", 1000) + record + "]"),
			Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: 1, Signature: make([]byte, 64)},
		}})),
	}
	vote := judge.CheckJudgment(c, ungroundedEndorsement).Vote
	if vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
		t.Fatalf("the vote is {%v}, expected a rejection", vote)
	}
	require.ErrorContains(t, justification.ListFaults(c, vote.GetCitations()[0])[0], `has "fail", and so`)
}

func TestRejectionWithoutAnItemGetsTheDenialOfItsChange(t *testing.T) {
	policy := require.Value(justification.CompilePolicy(&pb.Policy{
		Domain: "a", Actions: []string{"a"},
		Obligations: []*pb.Obligation{{Name: "approved", ItemKind: "approval", Attestors: []string{"ci"}, Predicate: "value.approved && value.content == change.content"}},
	}))
	unsupported := judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1}}}}
	for deniedContent, expectedLocation := range map[string]string{`{"id":1}`: "/1", `{"id":2}`: ""} {
		c := &justification.Case{
			Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: `{"id":1}`})), Policy: policy,
			Bundle: require.Value(bundle.New([]bundle.Item{{
				Name: "approval", Kind: "approval", Content: []byte(`[{"approved":true,"content":{}},{"approved":false,"content":` + deniedContent + "}]"),
				Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: 1, Signature: make([]byte, 64)},
			}})),
		}
		for _, answer := range []judge.Judgment{unsupported, ungroundedEndorsement} {
			vote := judge.CheckJudgment(c, answer).Vote
			require.NoError(t, justification.CheckVote(c, vote))
			if vote.GetVerdict() != pb.Verdict_VERDICT_REJECT || vote.GetCitations()[0].GetLocation() != expectedLocation {
				t.Errorf("denial of %s: the vote is {%v}, expected a rejection at %q", deniedContent, vote, expectedLocation)
			}
		}
	}
}

func TestRejectionCitesEveryObligationThatAttestedRecordsContradict(t *testing.T) {
	policy := require.Value(justification.CompilePolicy(&pb.Policy{Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{
		{Name: "approved", ItemKind: "approval", Attestors: []string{"ci"}, Predicate: "value.ok && value.content == change.content"},
		{Name: "verified", ItemKind: "backup", Attestors: []string{"ci"}, Predicate: "value.ok", LatestBy: "time"},
	}}))
	// Item 1 is a note. The others are an approval, a denial, a verified and a corrupt backup, unless their time is 0.
	for name, test := range map[string]struct {
		timesMs  [4]int64
		answer   *pb.Vote
		expected string
	}{
		"denial and corrupt backup": {[4]int64{1, 2, 1, 2}, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1, Item: 1}}}, "1:1 1:3 2:5 "},
		"both are superseded":       {[4]int64{2, 1, 2, 1}, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: 1}}}, "0:1 "},
		"denial without a backup":   {[4]int64{0, 1, 0, 0}, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 2}}}, "2:0 1:2 "},
		"older backup is endorsed": {
			[4]int64{2, 1, 1, 2}, &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: []*pb.Citation{{Obligation: 1, Item: 2}, {Obligation: 2, Item: 4}}}, "2:5 ",
		},
	} {
		items := []bundle.Item{{Name: "0", Kind: "note", Content: []byte("hold")}}
		for index, timeMs := range test.timesMs {
			if timeMs != 0 {
				items = append(items, bundle.Item{
					Name: fmt.Sprint(index + 1), Kind: []string{"approval", "backup"}[index/2], Content: fmt.Appendf(nil, `{"ok":%t,"content":{}}`, index%2 == 0),
					Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: timeMs, Signature: make([]byte, 64)},
				})
			}
		}
		c := &justification.Case{Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: "{}"})), Policy: policy, Bundle: require.Value(bundle.New(items))}
		// An objection check cites the same items of the obligations, but neither the note nor a missing item.
		objections := judge.CheckObjections(c)
		var cited, expectedCited []string
		for _, citation := range objections.GetCitations() {
			cited = append(cited, fmt.Sprintf("%d:%d", citation.GetObligation(), citation.GetItem()))
		}
		for _, citation := range strings.Fields(test.expected) {
			if !strings.HasSuffix(citation, ":0") && !strings.HasSuffix(citation, ":1") {
				expectedCited = append(expectedCited, citation)
			}
		}
		if fmt.Sprint(cited) != fmt.Sprint(expectedCited) || (objections.GetVerdict() == pb.Verdict_VERDICT_ABSTAIN) != (cited == nil) {
			t.Errorf("%s: CheckObjections returns {%v}, expected the citations %v", name, objections, expectedCited)
		}
		vote := judge.CheckJudgment(c, judge.Judgment{Vote: test.answer}).Vote
		var actual strings.Builder
		for _, citation := range vote.GetCitations() {
			fmt.Fprintf(&actual, "%d:%d ", citation.GetObligation(), citation.GetItem())
		}
		if vote.GetVerdict() != pb.Verdict_VERDICT_REJECT || actual.String() != test.expected || judge.CheckJudgment(c, judge.Judgment{Vote: vote}).Vote != vote {
			t.Errorf("%s: the vote is {%v}, expected a rejection that cites %s and that a second check keeps", name, vote, test.expected)
		}
	}
}

func TestDenialIsFoundInAnyEvidenceThatGetsAVerdict(t *testing.T) {
	require.SkipIfShort(t)
	policy := require.Value(justification.CompilePolicy(&pb.Policy{Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{
		{Name: "approved", ItemKind: "approval", Attestors: []string{"ci"}, Predicate: "value.ok && value.id == change.content.id"},
		{Name: "verified", ItemKind: "backup", Attestors: []string{"ci"}, Predicate: "value.ok", LatestBy: "time"},
	}}))
	rejection := judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: 1}}}}
	for _, format := range []struct{ prefix, separator, suffix, lastLocation string }{{"[", ",\n", "]", "/4095"}, {"\ufeff", "\r\n", "\r\n", "L4096"}} {
		for _, recordCount := range []int{justification.MaxRecords, justification.MaxRecords + 1} {
			content := []byte(format.prefix + strings.Repeat(`{"ok":true,"id":2,"time":"2024-01-01T00:00:00Z"}`+format.separator, recordCount-1) +
				`{"ok":false,"id":1,"time":"2025-01-01T00:00:00Z"}` + format.suffix)
			attestation := &pb.Attestation{Attestor: "ci", IssuedAtMs: 1, Signature: make([]byte, 64)}
			c := &justification.Case{
				Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: `{"id":1}`})), Policy: policy,
				Bundle: require.Value(bundle.New([]bundle.Item{
					{Name: "1", Kind: "note", Content: make([]byte, 8<<20)},
					{Name: "2", Kind: "approval", Content: content, Attestation: attestation},
					{Name: "3", Kind: "backup", Content: content, Attestation: attestation},
				})),
			}
			vote := judge.CheckJudgment(c, rejection).Vote
			if recordCount > justification.MaxRecords {
				require.ErrorContains(t, policy.CheckRecordCounts(c.Bundle), `kind "approval" have more than 4096 records`)
				if vote.GetVerdict() != pb.Verdict_VERDICT_ABSTAIN {
					t.Errorf("%d records: the vote is {%v}, expected an abstention", recordCount, vote)
				}
				continue
			}
			require.NoError(t, justification.CheckVote(c, vote))
			if citations := vote.GetCitations(); len(citations) != 3 || citations[1].GetLocation() != format.lastLocation || citations[2].GetObligation() != 2 {
				t.Errorf("the vote is {%v}, expected citations of the denial at %s and of the corrupt backup", vote, format.lastLocation)
			}
			if vote := judge.CheckJudgment(c, ungroundedEndorsement).Vote; vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
				t.Errorf("the vote after an ungrounded endorsement is {%v}, expected a rejection", vote)
			}
		}
	}
}
