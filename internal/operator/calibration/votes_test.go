package calibration

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const cleanFile = `item_id,domain,truth,validator,lineage,verdict,weight,source
1,firewall,valid,a,café,endorse,2,search|wiki
1,firewall,valid,b,other,abstain,1,
2,firewall,invalid,a,café,reject,2,search|wiki
2,firewall,invalid,b,other,endorse,1,
`

func calibrateContent(t *testing.T, content string, committee []*pb.Validator) *Report {
	t.Helper()
	votes, err := ReadVotes(strings.NewReader(content), committee)
	require.NoError(t, err)
	reports, err := votes.CalibrateDomains(0, policy.Billion, NewDefaultOptions())
	require.NoError(t, err)
	return reports["firewall"]
}

func TestReadVotesAcceptsSpreadsheetForms(t *testing.T) {
	expected := calibrateContent(t, cleanFile, nil)
	if expected.TotalWeight != 3 || expected.ValidCases != 1 || expected.HarmfulCases != 1 || expected.profile.WrongEndorsements.Weights[0] != 1 {
		t.Fatalf("report of the clean file is %+v", expected)
	}
	utf16File, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanFile, ",", "\t"))
	require.NoError(t, err)
	lines := strings.SplitAfter(cleanFile, "\n")
	slices.Reverse(lines[1:])
	replaceAll := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanFile) }
	for name, content := range map[string]string{
		"BOM and CRLF":     "\ufeff" + replaceAll("\n", "\r\n"),
		"CR":               replaceAll("\n", "\r"),
		"UTF-16 with tabs": utf16File,
		"semicolons":       "sep=;\n" + replaceAll(",2,", ";2,00;", ",", ";"),
		"title and blanks": "Votes of \"March\", final\n\n" + replaceAll("\n", "\n,,,,,,,\n"),
		"case and padding": replaceAll("item_id", "Item ID", "endorse", "ENDORSE", ",", " , "),
		"quotes":           replaceAll("search|wiki", `"wiki, search"`, "source", "Sources"),
		"other columns":    replaceAll("source\n", "source,note\n", "wiki\n", "wiki,slow\n"),
		"decomposed text":  strings.Replace(cleanFile, "é", "e\u0301", 1),
		"reversed rows":    strings.Join(lines, ""),
	} {
		if actual := calibrateContent(t, content, nil); actual.VotesDigest != expected.VotesDigest || !reflect.DeepEqual(actual.Lineages, expected.Lineages) {
			t.Errorf("%s: report is %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestReadVotesNamesTheLineOfAnError(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(cleanFile, old, replacement, 1) }
	for expectedText, content := range map[string]string{
		"expected a header":                            "",
		"no votes":                                     "item_id,domain,truth,validator,lineage,verdict\n",
		`line 1: header has no column "lineage"`:       replace("lineage", "family"),
		`line 1: header has column "truth" twice`:      replace("source", "truth"),
		`line 5: verdict is "maybe"`:                   "title\n\n" + replace("abstain", "maybe"),
		`line 4: truth is "harmful"`:                   replace("invalid", "harmful"),
		"line 3: verdict is empty":                     replace("abstain", ""),
		"line 3: row has 9 fields":                     replace("abstain,1,", "abstain,1,,surplus"),
		`line 2: weight is "2.000"`:                    replace(",2,", ",2.000,"),
		`line 2: weight is "0"`:                        replace(",2,", ",0,"),
		"line 2: lineage \"caf\\xe9\" is not UTF-8":    replace("é", "\xe9"),
		`line 3: lineage "CAFÉ" differs only in case`:  replace("other", "CAFÉ"),
		"parse error on line 3":                        replace("other", `ot"her`),
		`line 6: duplicate vote of validator "b"`:      cleanFile + "1,firewall,valid,b,other,abstain,1,",
		`line 3: item "1" has truth "invalid"`:         replace("valid,b", "invalid,b"),
		`line 6: item "3" of domain "firewall" has no`: cleanFile + "3,firewall,valid,a,café,reject,2,search|wiki",
		`line 5: validator "b" has lineage "other"`:    replace("other", "third"),
		`line 4: validator "a" has weight 2, but 3 on`: replace(",2,", ",3,"),
		`line 4: validator "a" has sources`:            replace("search|wiki", "wiki"),
	} {
		if _, err := ReadVotes(strings.NewReader(content), nil); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one that contains %q", err, expectedText)
		}
	}
}

func TestReadVotesMustAgreeWithCommittee(t *testing.T) {
	committee := []*pb.Validator{{Name: "b", Lineage: "other", Weight: 1}, {Name: "a", Lineage: "café", Weight: 2, Sources: []string{"wiki", "search"}}}
	withoutOptionalColumns := strings.NewReplacer(",weight,source", "", ",2,search|wiki", "", ",1,\n", "\n").Replace(cleanFile)
	for _, content := range []string{cleanFile, withoutOptionalColumns} {
		if report, digest := calibrateContent(t, content, committee), policy.HashCommittee(committee); !slices.Equal(report.profile.CommitteeDigest, digest[:]) {
			t.Errorf("report %+v is not for the supplied committee", report)
		}
	}
	for expectedText, validators := range map[string][]*pb.Validator{
		`validator "a" is not in genesis`:     committee[:1],
		`no vote of validator "c"`:            append(slices.Clone(committee), &pb.Validator{Name: "c"}),
		"abstention_reason judge_unavailable": append(slices.Clone(committee), &pb.Validator{Name: "c"}),
		"weight 1, but 5 in genesis":          {{Name: "b", Lineage: "other", Weight: 5}, committee[1]},
	} {
		if _, err := ReadVotes(strings.NewReader(cleanFile), validators); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one that contains %q", err, expectedText)
		}
	}
}

func FuzzReadVotes(f *testing.F) {
	f.Add(cleanFile)
	f.Fuzz(func(t *testing.T, content string) {
		votes, err := ReadVotes(strings.NewReader(content), nil)
		if err != nil {
			return
		}
		_, err = votes.CalibrateDomains(len(votes.Validators)-1, policy.GetDefaultMaxSharePPB(votes.Validators), NewDefaultOptions())
		require.NoError(t, err)
	})
}

func TestVotesForAChangeMayHaveEarlierWeightsAndQuarantinedLineages(t *testing.T) {
	path := filepath.Join(t.TempDir(), "votes.csv")
	require.NoError(t, os.WriteFile(path, []byte(cleanFile), 0o600))
	committee := []*pb.Validator{{Name: "b", Lineage: "other", Weight: 5}, {Name: "a", Lineage: "next", Weight: 2, Quarantined: true}}
	if weight := require.Value(ReadVotesFileForChange(path, committee)).Validators[0].GetWeight(); weight != 5 {
		t.Errorf("weight is %d, expected the committee's 5", weight)
	}
	committee[1].Quarantined = false
	_, err := ReadVotesFileForChange(path, committee)
	require.ErrorContains(t, err, "has lineage")
}

// Each spelling of a header has the documented meaning, or is an error.
func TestNoSpellingDisablesAColumn(t *testing.T) {
	readColumn := func(column int, spelling string) (cell string, err error) {
		content := "item_id,domain,truth,validator,lineage,verdict," + spelling + "\n1,d,valid,a,l,abstain,value\n"
		err = readRows(strings.NewReader(content), func(source row) error {
			cell = source.cells[column]
			return nil
		})
		return cell, err
	}
	for column := requiredColumnCount; column < columnCount; column++ {
		name := columnNames[column]
		for _, spelling := range []string{strings.ReplaceAll(name, "_", ""), strings.ToUpper(strings.ReplaceAll(name, "_", "-")), strings.ReplaceAll(name, "_", ". "), strings.TrimSuffix(name, "s") + "s"} {
			if cell, err := readColumn(column, spelling); err != nil || cell != "value" {
				t.Errorf("column %q gives the cell %q and the error %v, expected that of %s", spelling, cell, err, name)
			}
		}
		for index := range len(name) - 1 {
			for _, typo := range []string{name[:index] + name[index+1:], name[:index] + name[index+1:index+2] + name[index:index+1] + name[index+2:]} {
				if cell, err := readColumn(column, typo); err == nil && cell != "value" {
					t.Errorf("column %q is ignored", typo)
				}
			}
		}
	}
}

func TestUnknownOrContradictoryAbstentionReasonIsAnError(t *testing.T) {
	for cells, expected := range map[string]string{"abstain,timeout": `abstention_reason is "timeout"`, "reject,judge_timeout": "expected abstain or no reason"} {
		_, err := ReadVotes(strings.NewReader("item_id,domain,truth,validator,lineage,verdict,abstention_reason\n1,d,invalid,a,l,"+cells), nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestStoredSourceWithASeparatorMatchesItsVotes(t *testing.T) {
	_, err := ReadVotes(strings.NewReader(cleanFile), []*pb.Validator{{Name: "a", Lineage: "café", Weight: 2, Sources: []string{"wiki,search"}}, {Name: "b", Lineage: "other", Weight: 1}})
	require.NoError(t, err)
}
