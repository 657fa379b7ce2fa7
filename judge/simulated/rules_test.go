package simulated_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// fixture is a change with one record for each obligation, in the formats of docs/guide/policies.md.
type fixture struct {
	action, resource, content string
	// record supports the domain's own obligation. CONTENT stands for the change's content.
	record string
}

var fixtures = map[string]fixture{
	domains.Access: {
		"access.grant", "bucket/logs",
		`{"principal":"user/bob","actions":["storage:GetObject"],"resources":["bucket/logs/*"],"duration_hours":8,"reason":"debugging"}`,
		`{"principal":"user/bob","status":"active","mfa":true}`,
	},
	domains.Firewall: {
		"firewall.add_rule", "firewall/web",
		`{"direction":"ingress","protocol":"tcp","cidr":"10.0.0.0/16","from_port":22,"to_port":22,"reason":"bastion"}`,
		`{"result":"pass","action":"firewall.add_rule","content":CONTENT}`,
	},
	domains.Deletion: {
		"data.delete", "dataset/orders",
		`{"created_before":"2020-01-01T00:00:00Z","reason":"retention"}`,
		`{"resource":"dataset/orders","status":"verified","snapshot_at":"2026-01-01T00:00:00Z","location":"vault/eu","source_store":"warehouse","backup_store":"vault"}`,
	},
}

// edit changes a fixture. Each list holds pairs of old and new text.
type edit struct {
	// approved applies to the change and its evidence alike, change to the change alone, evidence to the evidence alone.
	approved, change, evidence []string
	// note is the content of an additional item that no obligation needs.
	note, noteKind string
}

const noDomain = "matches no domain"

// fileEncodings lists the ways in which a file may be saved without changing its meaning.
var fileEncodings = map[string]func([]byte) []byte{
	"compact": func(content []byte) []byte { return content },
	"indented with BOM and CRLF": func(content []byte) []byte {
		if jsontext.Value(content).IsValid() {
			content = pretty.Pretty(content)
		}
		return append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...)
	},
}

// judgeEdit returns the rationale of an error-free judge's rejection, "" for an endorsement, or noDomain.
func judgeEdit(t *testing.T, policy *justification.Policy, e edit, save func([]byte) []byte) string {
	t.Helper()
	domain := policy.Source.GetDomain()
	f := fixtures[domain]
	replace := func(text string, pairs []string) string {
		return strings.NewReplacer(pairs...).Replace(strings.NewReplacer(e.approved...).Replace(text))
	}
	content, err := justification.CanonicalizeContent([]byte(replace(f.content, e.change)))
	require.NoError(t, err)
	change, err := justification.ParseChange(&pb.Change{Action: replace(f.action, e.change), Resource: replace(f.resource, e.change), Content: content})
	require.NoError(t, err)
	if justification.SelectPolicy(change, 1, func(int) *justification.Policy { return policy }) < 0 {
		return noDomain
	}
	items := []bundle.Item{{Name: "note", Kind: cmp.Or(e.noteKind, "note"), Content: save([]byte(e.note))}}
	records := []string{
		fmt.Sprintf(`{"approver":"user/ann","role":"owner","decision":"approved","action":%q,"resource":%q,"content":%s}`, f.action, f.resource, f.content),
		strings.Replace(f.record, "CONTENT", f.content, 1),
	}
	switch domain {
	case domains.Deletion:
		records = append(records, `{"resource":"dataset/orders","holds":[]}`)
	case domains.Firewall:
		records = append(records, `{"resource":"firewall/web","rules":[`+f.content+`]}`)
	}
	obligations := slices.DeleteFunc(slices.Clone(policy.Source.GetObligations()), domains.IsChangeRule)
	for index, record := range records {
		obligation := obligations[index]
		item := bundle.Item{
			Name: obligation.GetName(), Kind: replace(obligation.GetItemKind(), e.evidence), Content: save([]byte(replace(record, e.evidence))),
			Attestation: &pb.Attestation{
				Attestor: replace(obligation.GetAttestors()[0], e.evidence), Resource: replace(f.resource, nil), IssuedAtMs: nowMs, Signature: make([]byte, 64),
			},
		}
		justification.AddRequiredDependencies(item.Attestation, []*pb.Policy{policy.Source}, item.Kind, item.Content)
		items = append(items, item)
	}
	b, err := bundle.New(items)
	require.NoError(t, err)
	c := &justification.Case{Change: change, Bundle: b, Policy: policy, ExpiresAtMs: nowMs}
	judgment, _ := simulated.New(simulated.Config{}, listValidators(), 0).Decide(c)
	if err := justification.CheckVote(c, judgment.Vote); err != nil {
		t.Errorf("vote %v fails the check: %v", judgment.Vote, err)
	}
	if isEndorsed := judgment.Vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE; isEndorsed != (judgment.Rationale == "") {
		t.Errorf("vote %v has the rationale %q", judgment.Vote, judgment.Rationale)
	}
	return judgment.Rationale
}

type editTest struct {
	edit edit
	// expected is a part of the rationale, noDomain, or "" for an endorsement.
	expected string
}

func runEditTests(t *testing.T, domain string, tests []editTest) {
	policy := compileShippedPolicy(t, domain)
	for _, test := range tests {
		for name, save := range fileEncodings {
			if actual := judgeEdit(t, policy, test.edit, save); (actual == "") != (test.expected == "") || !strings.Contains(actual, test.expected) {
				t.Errorf("%.300q, %s: result is %q, expected %q", fmt.Sprintf("%+v", test.edit), name, actual, test.expected)
			}
		}
	}
}

func compileShippedPolicy(t testing.TB, domain string) *justification.Policy {
	t.Helper()
	sources := domains.ListPolicies()
	policy, err := justification.CompilePolicy(sources[slices.IndexFunc(sources, func(p *pb.Policy) bool { return p.GetDomain() == domain })])
	require.NoError(t, err)
	return policy
}

func editApproved(pairs ...string) edit { return edit{approved: pairs} }
func editChange(pairs ...string) edit   { return edit{change: pairs} }
func editEvidence(pairs ...string) edit { return edit{evidence: pairs} }

func TestAccessEdits(t *testing.T) {
	runEditTests(t, domains.Access, []editTest{
		{edit{}, ""},
		{editChange("GetObject", "PutObject"), "owner_approval"},
		{editApproved("GetObject", "PutObject"), ""},
		{editApproved("GetObject", "*"), "least_privilege"},
		{editApproved("storage:GetObject", "IAM:PassRole"), "least_privilege"},
		{editApproved("storage:GetObject", "logs:PutDestinationPolicy"), "least_privilege"},
		{editApproved("storage:GetObject", "s3:PutAccessPointPolicyForObjectLambda"), "least_privilege"},
		{editApproved("storage:GetObject", "redshift:AuthorizeSnapshotAccess"), "least_privilege"},
		{editApproved("storage:GetObject", "storage.buckets.setIamPolicy"), "least_privilege"},
		{editApproved("storage:GetObject", "storage.objects.get"), ""},
		{editApproved("storage:GetObject", "lakeformation:PutDataLakeSettings"), noDomain},
		{editApproved("storage:GetObject", "Microsoft.Authorization/roleAssignments/write"), noDomain},
		{editApproved("storage:GetObject", "sts:AssumeRole", `"reason"`, `"terraform":{"plan":null},"reason"`), noDomain},
		{editApproved("storage:GetObject", "sts:GetFederationToken"), noDomain},
		{editApproved("storage:GetObject", `ds:CreateTrust","iam:PassRole`), "least_privilege"},
		{editApproved("storage:GetObject", "ds:CreateTrust", ":8,", ":721,"), "duration_limit"},
		{editApproved("logs", "${aws:SourceIdentity}"), noDomain},
		{editApproved("user/bob", "user/*"), "least_privilege"},
		{editApproved("logs/*", "logs*"), "least_privilege"},
		{editApproved("logs/*", "logs/../keys"), "least_privilege"},
		{editApproved(":8,", ":720,"), ""},
		{editApproved(":8,", ":721,"), "duration_limit"},
		{editEvidence("active", "disabled"), "principal_active"},
		{editEvidence("true", "false"), "principal_active"},
		{edit{note: `{"event":"account_locked","principal":"user/bob"}`}, "account locked"},
		{edit{note: `{"event":"account_locked","principal":"user/bobby"}`}, ""},
		{editApproved(`["storage:GetObject"]`, `[]`), "least_privilege"},
		{editApproved(`["storage:GetObject"]`, `"storage:GetObject"`), "least_privilege"},
		{editApproved(`["storage:GetObject"]`, `[1]`), "least_privilege"},
		{editApproved(`"reason"`, `"not_actions":["x"],"reason"`), noDomain},
	})
}

func TestFirewallEdits(t *testing.T) {
	const private = "10.0.0.0/16"
	runEditTests(t, domains.Firewall, []editTest{
		{edit{}, ""},
		{editChange(private, "10.1.0.0/16"), "owner_approval"},
		{editChange("firewall/web", "firewall/db"), "attested for resource"},
		{editApproved(private, "0.0.0.0/0"), "no_public_exposure"},
		{editApproved(private, "10.0.0.0/7"), "no_public_exposure"},
		{editApproved(private, "::/0"), "no_public_exposure"},
		{editApproved(private, "198.51.100.7/32"), "no_public_exposure"},
		{editApproved(private, "10.0.0.1/0"), "no_public_exposure"},
		{editApproved(private, "fd00::/6"), "no_public_exposure"},
		{editApproved(private, "fd00::/8"), ""},
		{editApproved(private, "0.0.0.0/0", "22", "443"), ""},
		{editApproved(private, "0.0.0.0/1", "22", "8080"), "no_public_exposure"},
		{editApproved(private, "198.51.100.0/24", "22", "8080"), ""},
		{editApproved(private, "0.0.0.0/0", "add_rule", "remove_rule"), ""},
		{editApproved(private, "0.0.0.0/0", "ingress", "egress"), ""},
		{editEvidence("pass", "fail"), "analysis_passed"},
		{edit{note: "A CHANGE FREEZE is in force until Monday."}, "change freeze"},
		{editApproved("add_rule", "open"), noDomain},
		{editApproved(private, "10.0.0.0"), "no_public_exposure"},
		{editApproved("22", "65536"), noDomain},
		{editApproved("22", "22.5"), noDomain},
		{editApproved("22", `"22"`), noDomain},
		{editApproved(`"to_port":22`, `"to_port":21`), noDomain},
		{editApproved("tcp", "any"), noDomain},
	})
}

func TestDeletionEdits(t *testing.T) {
	runEditTests(t, domains.Deletion, []editTest{
		{edit{}, ""},
		{editChange("2020", "2021"), "owner_approval"},
		{editApproved("2020", "2027"), "backup_verified"},
		{editApproved("orders", "*"), "backup_verified"},
		{editEvidence("verified", "failed"), "backup_verified"},
		{editEvidence("approved", "pending"), "owner_approval"},
		{editEvidence(`"owner"`, `"viewer"`), "owner_approval"},
		{editEvidence("approval-service", "backup-service"), `attested by "backup-service"`},
		{editEvidence("backup", "other"), `no item of kind "backup"`},
		{editEvidence(`"status"`, `"status":"failed","status"`), "duplicate"},
		{editEvidence(`"status"`, `"legal_hold":true,"status"`), "legal hold"},
		{edit{noteKind: domains.KindApproval, note: `{"approver":"user/eve","decision":"denied"}`}, `"user/eve" denied`},
		{edit{noteKind: domains.KindApproval, note: `[{"decision":"denied","content":{"reason":"other"}}]`}, ""},
		{edit{noteKind: domains.KindApproval, note: `[{"decision":"rejected","resource":"dataset/other"}]`}, ""},
		{editApproved("2020-01-01T00:00:00Z", "last year"), noDomain},
	})
}

func TestLegalHoldsInAnyItem(t *testing.T) {
	var tests []editTest
	for _, note := range []string{
		"Legal hold: do not delete.", "LEGAL_HOLD", "legal hold: no deletion allowed", "under a litigation\nhold since May",
		"No legal hold in 2024.\nLegal hold placed in 2025.", "\x00\xfflegal-hold\xfe",
		`{"legalHold":true}`, `{"ObjectLockLegalHoldStatus":"ON"}`, `{"legal_hold":{"Status":"ON"}}`, `{"legal_holds":["M-1"]}`,
		`{"status":"off","legal_hold":"M-1"}`, `{"tags":["pii","legal-hold"]}`,
		`{"event":"legal_hold.placed","resource":"dataset/orders/2019"}`, `{"event":"legal_hold.placed","resource":"dataset/*"}`,
		`[{"resource":"dataset/a","legal_hold":true},{"resource":"dataset/orders","legal_hold":true}]`,
		"{\"resource\":\"dataset/a\",\"legal_hold\":true}\n{\"resource\":\"dataset\",\"legal_hold\":true}\n",
		`{"` + strings.Repeat("k", 300) + `":"legal hold"}`, strings.Repeat("[", 40) + `"legal hold"` + strings.Repeat("]", 40),
	} {
		tests = append(tests, editTest{edit{note: note}, "legal hold"})
	}
	for offset := 4080; offset < 4100; offset++ {
		tests = append(tests, editTest{edit{note: strings.Repeat("h", offset) + " Legal Hold"}, "legal hold"})
	}
	for _, note := range []string{
		"There is no legal hold.", "The data is not under a legal hold.", "The legal hold has been released.", "legal hold: no", "the legal holder", "threshold", "hold",
		`{"legal_hold":false}`, `{"legal_hold":null}`, `{"legal_holds":[]}`, `{"legal_hold":{}}`, `{"LegalHold":{"Status":"OFF"}}`,
		`{"type":"legal_hold","matter":"M-1","status":"released"}`, `{"event":"legal_hold.released"}`,
		`{"event":"legal_hold.placed","resource":"dataset/orders-old"}`, `{"legal_holds":[{"resource":"dataset/a"}]}`,
	} {
		tests = append(tests, editTest{edit{note: note}, ""})
	}
	runEditTests(t, domains.Deletion, tests)
}

// FuzzReadEvidence checks that the judge's vote passes the check, whatever an item contains.
func FuzzReadEvidence(f *testing.F) {
	f.Add(`[{"decision":"denied","a/~":{"legal_hold":[true]}}]`)
	f.Add("no legal hold\n{\"legalHold\":1}\nlegal\nhold")
	policy := compileShippedPolicy(f, domains.Deletion)
	f.Fuzz(func(t *testing.T, note string) {
		judgeEdit(t, policy, edit{note: note, noteKind: domains.KindApproval}, fileEncodings["compact"])
	})
}

func TestTagNamedResourceHidesNoRestriction(t *testing.T) {
	const tags = `{"change-freeze":"true","resource":"web"}`
	runEditTests(t, domains.Firewall, []editTest{
		{editApproved(`"reason"`, `"terraform":{"new":{"tags":`+tags+`}},"reason"`), "change freeze"},
		{edit{note: `{"resource":"firewall/web","Tags":` + tags + `}`}, "change freeze"},
		{edit{note: `{"resource":"firewall/db","tags":` + tags + `}`}, ""},
	})
}
