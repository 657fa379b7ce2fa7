package simulated_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestJudgeReadsUTF16AndLongArrays(t *testing.T) {
	generator := require.Value(workload.NewUnsigned(1, 1_800_000_000_000))
	valid := require.Value(generator.BuildJudgeCase(require.Value(generator.Generate(0, workload.Options{Kind: workload.Valid, Domain: domains.Deletion}))))
	hold := require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte("It is under a legal hold.\r\n")))
	for _, test := range []struct {
		note         []byte
		paddingCount int
		expected     pb.Verdict
	}{{hold, 0, pb.Verdict_VERDICT_REJECT}, {nil, 500, pb.Verdict_VERDICT_ENDORSE}} {
		items := []bundle.Item{{Name: "note", Kind: "note", Content: test.note}}
		for index, item := range valid.Bundle.Manifest.GetItems() {
			content := valid.Bundle.Contents[index]
			if item.GetKind() == domains.KindBackup {
				content = slices.Concat(content[:1], bytes.Repeat([]byte("{},"), test.paddingCount), content[1:])
			}
			items = append(items, bundle.Item{Name: item.GetName(), Kind: item.GetKind(), Content: content, Attestation: item.GetAttestation()})
		}
		judgment, _ := simulated.New(simulated.Config{}, []*pb.Validator{{Name: "a", Lineage: "a"}}, 0).Decide(valid.WithBundle(require.Value(bundle.New(items))))
		if judgment.Vote.GetVerdict() != test.expected {
			t.Errorf("the vote after %d other records is %v, expected %v", test.paddingCount, judgment.Vote, test.expected)
		}
	}
}

func TestJudgeReadsJSONLines(t *testing.T) {
	policy := compileShippedPolicy(t, domains.Deletion)
	saveAsLines := func(record []byte) []byte {
		return slices.Concat([]byte("\ufeff"+`{"resource":"dataset/other","decision":"denied"}`+"\r\n\r\n"), record, []byte("\r\n"))
	}
	for _, test := range []editTest{
		{edit{}, ""},
		{editEvidence("verified", "failed"), "backup_verified"},
		{edit{noteKind: domains.KindApproval, note: `{"approver":"user/eve","decision":"denied"}`}, `"user/eve" denied`},
		{edit{noteKind: domains.KindHoldStatus, note: `{"resource":"dataset/orders","holds":["M-1"]}`}, "reports a hold"},
	} {
		if actual := judgeEdit(t, policy, test.edit, saveAsLines); (actual == "") != (test.expected == "") || !strings.Contains(actual, test.expected) {
			t.Errorf("%+v: result is %q, expected %q", test.edit, actual, test.expected)
		}
	}
}
