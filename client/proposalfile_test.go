package client

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const validProposal = `{
  "change": {"action": "dns.update", "resource": "zone/é", "content": {"b": 1.0, "a": "<"}},
  "evidence": [
    {"file": "note.txt", "kind": "note"}
  ]
}
`

// writeProposal stores a proposal file with the evidence file note.txt, and returns its path.
func writeProposal(t *testing.T, text string) string {
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, "note.txt"), "note")
	writeFile(t, filepath.Join(directory, "proposal.json"), text)
	return filepath.Join(directory, "proposal.json")
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func TestProposalFileEncodingsAreEquivalent(t *testing.T) {
	expected := require.Value(require.Value(ReadProposalFile(writeProposal(t, validProposal))).BuildProposal("client"))
	if content := expected.GetChange().GetContent(); content != `{"a":"<","b":1}` {
		t.Fatalf("content is %s, expected the canonical form", content)
	}
	for name, text := range map[string]string{
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(validProposal, "\n", "\r\n"),
		"UTF-16":       require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validProposal)),
		"created_at":   strings.Replace(validProposal, `"change"`, `"created_at": "2026-03-01T00:00:00Z", "change"`, 1),
		"field order":  strings.Replace(validProposal, `"b": 1.0, "a": "<"`, `"a": "\u003c", "b": 1`, 1),
	} {
		if actual := require.Value(require.Value(ReadProposalFile(writeProposal(t, text))).BuildProposal("client")); !proto.Equal(actual, expected) {
			t.Errorf("%s: proposal is %v, expected %v", name, actual, expected)
		}
	}
}

func TestProposalFileErrorsNameTheCause(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{validProposal, "", "line 1: invalid JSON"},
		{validProposal, "[]", "document must be an object"},
		{validProposal, validProposal + "{}", "line 7: invalid JSON"},
		{`"note"}`, `"note"},`, "line 4: invalid JSON"},
		{`"kind"`, `"Kind"`, `line 4: unknown field "evidence[0].Kind", expected one of digest, file, kind, name`},
		{`, "kind": "note"`, "", `line 4: field "evidence[0].kind" is missing`},
		{`"resource"`, `"action"`, `line 2: field "change.action" appears twice`},
		{`"dns.update"`, "7", `line 2: field "change.action" must be a string`},
		{`{"b": 1.0, "a": "<"}`, `"text"`, `line 2: field "change.content"`},
		{`"b": 1.0`, `"a": 1`, `line 2: field "change.content.a" appears twice`},
		{`{"file": "note.txt", "kind": "note"}`, `"note.txt"`, `field "evidence[0]" must be an object`},
		{`"change"`, `"created_at": "today", "change"`, `line 2: field "created_at" must be an RFC 3339 time`},
		{"é", "\xff", "line 2: invalid JSON: invalid UTF-8"},
		{"note.txt", "absent.txt", "absent.txt: file does not exist"},
		{"note.txt", ".", "is not a regular file"},
		{`"kind"`, `"digest": "sha256:` + strings.Repeat("0", 64) + `", "kind"`, "does not match its digest"},
		{`"kind"`, `"digest": "md5:0", "kind"`, "not hexadecimal"},
		{`"note"}`, `"note"}, {"file": "note.txt", "kind": "copy"}`, `several evidence items have the name "note.txt"`},
	} {
		_, err := ReadProposalFile(writeProposal(t, strings.Replace(validProposal, testCase.old, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestOversizedEvidenceIsRefusedBySize(t *testing.T) {
	path := writeProposal(t, validProposal)
	if _, err := ReadProposalFileWithLimit(path, 4); err != nil {
		t.Errorf("evidence of exactly the limit: %v", err)
	}
	if err := os.Truncate(resolvePath(path, "note.txt"), 1<<36); err != nil { // A sparse file that no test could read.
		t.Fatal(err)
	}
	_, err := ReadProposalFile(path)
	require.ErrorContains(t, err, "note.txt brings it to 68719476736 bytes, the limit is 16777216")
}

func newAttestedItem(name, kind, content string) bundle.Item {
	attestation := bundle.Attest(signing.Digest{}, signing.DeriveKey(signing.Digest{}), "attestor", kind, "resource", []byte(content), 1)
	return bundle.Item{Name: name, Kind: kind, Content: []byte(content), Attestation: attestation}
}

func TestAttestationMismatchIsExplained(t *testing.T) {
	for expected, item := range map[string]bundle.Item{
		"file changed after it was attested": newAttestedItem("note.txt", "note", "earlier"),
		`attested as kind "backup"`:          newAttestedItem("note.txt", "backup", "note"),
	} {
		path := writeProposal(t, validProposal)
		require.NoError(t, NewAttestationFile(item).Write(resolvePath(path, "note.txt")))
		_, err := ReadProposalFile(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestWrittenProposalStaysInItsDirectoryAndReadsBack(t *testing.T) {
	items := []bundle.Item{newAttestedItem("a.json", "note", "attested")}
	for _, name := range []string{"../outside", "nested/name", "..", ".profile", "A.JSON", "a.json.attestation.json", "_item-2"} {
		items = append(items, bundle.Item{Name: name, Kind: "note", Content: []byte(name)})
	}
	request := Request{IdempotencyKey: "key", Change: newRequest("a").Change, Bundle: require.Value(bundle.New(items))}
	directory := t.TempDir()
	path := filepath.Join(directory, "p.json")
	require.NoError(t, WriteProposalFile(path, request))
	if actual := require.Value(require.Value(ReadProposalFile(path)).BuildProposal("client")); !proto.Equal(actual, require.Value(request.BuildProposal("client"))) {
		t.Errorf("proposal changed to %v", actual)
	}
	var names []string
	for _, entry := range require.Value(os.ReadDir(directory)) {
		names = append(names, entry.Name())
	}
	if !slices.Equal(names, []string{"p-evidence", "p.json"}) {
		t.Errorf("directory holds %q, expected only the proposal and its evidence", names)
	}
}

func TestEvidenceFilesFollowNoLinkOutOfTheDirectory(t *testing.T) {
	directory, outside := t.TempDir(), filepath.Join(t.TempDir(), "target")
	writeFile(t, outside, "unchanged")
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "first.txt")))
	_, err := WriteEvidenceFiles(directory, newRequest("a").Bundle)
	if content := require.Value(os.ReadFile(outside)); err == nil || string(content) != "unchanged" {
		t.Errorf("error is %v and the link's target holds %q", err, content)
	}
}

func TestConfigPathsAreRelativeToTheFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "client.toml")
	require.NoError(t, WriteConfig(path, Config{Genesis: "genesis.json", Client: "a", KeyFile: "/keys/a.key"}))
	if config := require.Value(ReadConfig(path)); config.Genesis != filepath.Join(directory, "genesis.json") || config.KeyFile != "/keys/a.key" {
		t.Errorf("paths are %q and %q", config.Genesis, config.KeyFile)
	}
	writeFile(t, path, "genesis = 'genesis.json'\nclient = 'a'\n")
	_, err := ReadConfig(path)
	require.ErrorContains(t, err, `key "key_file" is missing`)
}

func FuzzParseProposalFile(f *testing.F) {
	f.Add([]byte(validProposal))
	f.Add([]byte(`{"change":null,"evidence":[[]]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := parseProposalFile(text)
		if err != nil {
			return
		}
		if _, err := justification.ParseChange(&pb.Change{Action: "a", Resource: "r", Content: string(file.Change.Content)}); err != nil {
			t.Fatalf("accepted content is not canonical: %v", err)
		}
	})
}

func FuzzParseAttestationFile(f *testing.F) {
	f.Add(require.Value(formatJSON(NewAttestationFile(newAttestedItem("a", "note", "note")))))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := parseAttestationFile(text)
		if err != nil {
			return
		}
		if again, err := parseAttestationFile(require.Value(formatJSON(file))); err != nil || !reflect.DeepEqual(again, file) {
			t.Fatalf("%+v reads back as %+v, %v", file, again, err)
		}
	})
}

func TestProposalFileKeepsEachFieldOfARequest(t *testing.T) {
	request := newRequest("a")
	fields := reflect.ValueOf(&request).Elem()
	for index := range fields.NumField() {
		switch name := fields.Type().Field(index).Name; {
		case fields.Field(index).Kind() == reflect.String:
			fields.Field(index).SetString(name)
		case name == "ProposedAt":
			request.ProposedAt = time.UnixMilli(1_800_000_000_123)
		case !slices.Contains([]string{"Change", "Bundle", "CreatedAt", "IsUniqueToCreatedAt"}, name):
			t.Errorf("the test sets no value for Request.%s", name)
		}
	}
	path := filepath.Join(t.TempDir(), "p.json")
	require.NoError(t, WriteProposalFile(path, request))
	if actual, expected := require.Value(require.Value(ReadProposalFile(path)).BuildProposal("client")), require.Value(request.BuildProposal("client")); !proto.Equal(actual, expected) {
		t.Errorf("the proposal is {%v}, expected {%v}", actual, expected)
	}
}
