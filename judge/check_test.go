package judge_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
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

func TestIncompleteSearchRejectsNothing(t *testing.T) {
	policy := require.Value(justification.CompilePolicy(&pb.Policy{
		Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{{Name: "passed", ItemKind: "log", Predicate: "value == 'pass'"}},
	}))
	for content, expected := range map[string]pb.Verdict{"fail\n": pb.Verdict_VERDICT_REJECT, strings.Repeat("fail\n", 1000) + "pass\n": pb.Verdict_VERDICT_ABSTAIN} {
		c := &justification.Case{
			Change: require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: "{}"})), Policy: policy,
			Bundle: require.Value(bundle.New([]bundle.Item{{Name: "log", Kind: "log", Content: []byte(content)}})),
		}
		if actual := judge.CheckJudgment(c, ungroundedEndorsement).Vote.GetVerdict(); actual != expected {
			t.Errorf("the verdict on %d bytes is %v, expected %v", len(content), actual, expected)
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
		"denial and corrupt backup": {[4]int64{1, 2, 1, 2}, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1, Item: 1}}}, "1:1 1:3 2:0 "},
		"both are superseded":       {[4]int64{2, 1, 2, 1}, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: 1}}}, "0:1 "},
		"denial without a backup":   {[4]int64{0, 1, 0, 0}, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 2}}}, "2:0 1:2 "},
		"older backup is endorsed": {
			[4]int64{2, 1, 1, 2}, &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: []*pb.Citation{{Obligation: 1, Item: 2}, {Obligation: 2, Item: 4}}}, "2:0 ",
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
