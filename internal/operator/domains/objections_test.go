package domains_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func formatJSON(value any) string { return string(require.Value(json.Marshal(value))) }

// listObjectedItems returns the names of the items that a completed rejection cites under an obligation, each after the name of that.
func listObjectedItems(t *testing.T, c *justification.Case, citation *pb.Citation) string {
	t.Helper()
	citations := justification.CompleteRejection(c, []*pb.Citation{citation})
	require.NoError(t, justification.CheckVote(c, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: citations}))
	var names []string
	for _, cited := range citations {
		if cited.GetObligation() != 0 && cited.GetItem() != 0 {
			names = append(names, c.Policy.Source.GetObligations()[cited.GetObligation()-1].GetName()+":"+c.Bundle.Manifest.GetItems()[cited.GetItem()-1].GetName())
		}
	}
	return strings.Join(names, " ")
}

func listSupportedProposals() []proposal {
	volume := proposeKubernetesChange("delete", "PersistentVolumeClaim", "team", "persistentvolumeclaims", "")
	volume.records["volume-backup"] = fmt.Sprintf(`{"resource":%q,"uid":"1","path":"p","status":"verified"}`, volume.resource)
	volume.records["volume-holds"] = fmt.Sprintf(`{"resource":%q,"uid":"1","holds":[]}`, volume.resource)
	isolation := proposeKubernetesChange("delete", "NetworkPolicy", "team", "networkpolicies.networking.k8s.io", "")
	isolation.records["pod-isolation"] = fmt.Sprintf(`{"resource":%q,"uid":"1","path":"p","sole_policy_types":[]}`, isolation.resource)
	role := proposeRole("roles/browser", "storage.objects.get")
	role.records[domains.KindIdentity] = `{"principal":"user/bob","status":"active","mfa":true}`
	return []proposal{
		role, proposeRule(formatRule("198.18.0.0/24", 8080, 8080)), proposeDeletion("orders", "vault"), volume, isolation,
		proposeBinding("team", "reader", `{"kind":"User","name":"bob"}`, `{"apiGroups":[""],"resources":["pods"],"verbs":["get"]}`),
		{action: "tool.call", content: `{"server":"files","tool":"write_file","arguments":{}}`},
	}
}

// Another value of such a member makes a record one about another change.
var subjectMembersByKind = map[string][]string{
	"approval": {"action", "resource", "content"}, "identity": {"principal"}, "role": {"role"}, "reachability": {"action", "content"},
	"rule-set": {"resource"}, "backup": {"resource"}, "hold-status": {"resource"}, "volume-backup": {"resource", "uid"}, "volume-holds": {"resource", "uid"},
	"pod-isolation": {"resource", "uid"}, "role-rules": {"resource", "kind", "name"},
}

func TestEachDefectOfARecordAboutTheChangeIsAnObjection(t *testing.T) {
	objectionCount := 0
	for _, p := range listSupportedProposals() {
		p.assertUnmet(t, supported)
		for index, item := range p.buildCase(nil).Bundle.Manifest.GetItems() {
			var valid map[string]any
			require.NoError(t, json.Unmarshal(p.buildCase(nil).Bundle.Contents[index], &valid))
			for member := range valid {
				for _, isDeleted := range []bool{false, true} {
					record := maps.Clone(valid)
					if record[member] = "other"; isDeleted {
						delete(record, member)
					}
					c := p.buildCase(func(items []bundle.Item) []bundle.Item {
						items[slices.IndexFunc(items, func(other bundle.Item) bool { return other.Name == item.GetName() })].Content = []byte(formatJSON(record))
						return items
					})
					_, unmet := justification.FindSupport(c)
					// A proposer can cause a missing dependency, and rules that are no list show no change.
					if unmet == nil || member == "path" || !isDeleted && (member == "location" || item.GetKind() == domains.KindRuleSet && member == "rules") {
						continue
					}
					objected := listObjectedItems(t, c, &pb.Citation{Obligation: uint32(unmet.Number)})
					if isOtherChange := !isDeleted && slices.Contains(subjectMembersByKind[item.GetKind()], member); isOtherChange != (objected == "") ||
						!isOtherChange && !strings.HasSuffix(objected, ":"+item.GetName()) {
						t.Errorf("the %s record %s gives the objections %q", item.GetKind(), formatJSON(record), objected)
					} else if !isOtherChange {
						objectionCount++
					}
				}
			}
		}
	}
	if objectionCount < 80 {
		t.Errorf("%d defects are objections, expected at least 80", objectionCount)
	}
}

// addRecords returns the case of p with an item for each record, named by its 1-based position and attested in that order. They replace those of the kind.
func addRecords(p proposal, kind string, records ...string) *justification.Case {
	return p.buildCase(func(items []bundle.Item) []bundle.Item {
		index := slices.IndexFunc(items, func(item bundle.Item) bool { return item.Kind == kind })
		for offset, record := range records {
			attestation := proto.CloneOf(items[index].Attestation)
			attestation.IssuedAtMs = int64(offset + 1 - len(records))
			items = append(items, bundle.Item{Name: fmt.Sprint(offset + 1), Kind: kind, Content: []byte(record), Attestation: attestation})
		}
		return slices.Delete(items, index, index+1)
	})
}

func TestRejectionObjectsOnlyToRecordsAboutItsChange(t *testing.T) {
	formatReport := func(status, snapshotYear, members string) string {
		return fmt.Sprintf(`{"resource":"r","status":%q,"snapshot_at":"%s-01-01T00:00:00Z","location":"vault",`+storeMembers+`%s}`, status, snapshotYear, members)
	}
	formatRequested := func(status, year string) string {
		return formatReport(status, year, `,"created_before":"`+year+`-01-01T00:00:00Z"`)
	}
	added, other := formatRule("198.18.0.0/24", 8080, 8080), formatRule("198.18.1.0/24", 8080, 8080)
	deletion, rule := proposeDeletion("r", "vault"), proposeRule(added)
	for name, test := range map[string]struct {
		c        *justification.Case
		expected string
	}{
		"latest backup is attested first": {addRecords(deletion, "backup", formatReport("corrupt", "2026", ""), formatReport("verified", "2025", "")), "backup_verified:1"},
		"latest and newest are corrupt": {
			addRecords(deletion, "backup", formatReport("corrupt", "2026", ""), formatReport("verified", "2025", ""), formatReport("corrupt", "2024", "")), "backup_verified:3 backup_verified:1",
		},
		"corrupt backup is superseded": {addRecords(deletion, "backup", formatReport("verified", "2026", ""), formatReport("corrupt", "2025", "")), ""},
		"earlier cutoff is verified":   {addRecords(deletion, "backup", formatRequested("verified", "2010")), ""},
		"earlier cutoff is incomplete": {addRecords(deletion, "backup", formatRequested("incomplete", "2010")), "backup_verified:1"},
		"own cutoff is incomplete":     {addRecords(deletion, "backup", formatRequested("incomplete", "2020")), "backup_verified:1"},
		"later cutoff is incomplete":   {addRecords(deletion, "backup", formatRequested("incomplete", "2025")), ""},
		"rule set with a second range": {addRecords(rule, "rule-set", `{"resource":"r","rules":[`+added+","+other+"]}"), "total_exposure:1"},
		"rule set of another change":   {addRecords(rule, "rule-set", `{"resource":"r","rules":[`+other+"]}"), ""},
	} {
		if actual := listObjectedItems(t, test.c, &pb.Citation{Obligation: 1}); actual != test.expected {
			t.Errorf("%s: the objections are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestJudgeCitesNoObjectionInAnApprovalOfAnotherChange(t *testing.T) {
	own := `{"role":"owner","decision":"approved","approver":"ann","action":"data.delete","resource":"r","content":` + deletionContent + "}"
	c := addRecords(proposeDeletion("r", "vault"), "approval", own, "["+strings.Replace(own, `"reason":""`, `"reason":"legal hold"`, 1)+","+own+"]")
	item := uint32(slices.IndexFunc(c.Bundle.Manifest.GetItems(), func(item *pb.Item) bool { return item.GetName() == "2" }) + 1)
	for location, expected := range map[string]string{"/0/content/reason": "", "/0": "", "/1/approver": "owner_approval:2", "": "owner_approval:2"} {
		for obligation := range uint32(2) {
			if actual := listObjectedItems(t, c, &pb.Citation{Obligation: obligation, Item: item, Location: location}); actual != expected {
				t.Errorf("a citation of %q under obligation %d gives the objections %q, expected %q", location, obligation, actual, expected)
			}
		}
	}
}

// The ledger applies an objection to every change of the resource if its predicate reads nothing else of the change.
func TestHoldOnAVolumeIsAnObjectionToItsResource(t *testing.T) {
	volume := listSupportedProposals()[3]
	c := addRecords(volume, "volume-holds", strings.Replace(volume.records["volume-holds"], "[]", `["label"]`, 1))
	_, unmet := justification.FindSupport(c)
	predicate := c.Policy.Source.GetObligations()[unmet.Number-1].GetPredicate()
	if objected := listObjectedItems(t, c, &pb.Citation{Obligation: uint32(unmet.Number)}); !strings.HasPrefix(objected, unmet.Name+":1") || strings.Contains(predicate, "change.content") {
		t.Errorf("the objections are %q, and the predicate of %s is %q", objected, unmet.Name, predicate)
	}
}

func TestHeaderOfAnApprovalIsNoObjection(t *testing.T) {
	own := `{"role":"owner","decision":"approved","approver":"ann","action":"data.delete","resource":"r","content":` + deletionContent + "}"
	other := strings.Replace(own, `"reason":""`, `"reason":"other"`, 1)
	for content, expected := range map[string]string{
		`{"ticket":"OPS-7"}`:                                                      "",
		`{"ticket":"OPS-7"}` + "\n" + other:                                       "",
		`{"resource":"r"}` + "\n" + other:                                         "",
		`{"resource":"r"}` + "\n" + own:                                           "",
		`{"resource":"r","decision":"denied"}`:                                    "owner_approval:1",
		`{"resource":"r"}` + "\n" + strings.Replace(own, "approved", "denied", 1): "owner_approval:1",
	} {
		if actual := listObjectedItems(t, addRecords(proposeDeletion("r", "vault"), "approval", content), &pb.Citation{Obligation: 2}); actual != expected {
			t.Errorf("%s: the objections are %q, expected %q", content, actual, expected)
		}
	}
}

func TestBackupDependsOnTheAncestorsOfItsARN(t *testing.T) {
	const group = "arn:aws:logs:eu-west-1:1:log-group:archive"
	for _, isDecided := range []bool{false, true} {
		c := proposeDeletion("r", group+":log-stream:copy").buildCase(func(items []bundle.Item) []bundle.Item {
			attestation := items[slices.IndexFunc(items, func(item bundle.Item) bool { return item.Kind == domains.KindBackup })].Attestation
			if !slices.Contains(attestation.GetDependsOn(), bundle.ListSpellings(group).Normalized) {
				t.Fatalf("the dependencies are %q, expected the log group", attestation.GetDependsOn())
			}
			attestation.DependsOn = attestation.GetDependsOn()[:2] // Release 0.4 required no others.
			return items
		})
		c.IsDecided = isDecided
		if _, unmet := justification.FindSupport(c); (unmet == nil) != isDecided {
			t.Errorf("with IsDecided %t, the unmet obligation is %v", isDecided, unmet)
		}
	}
}

func TestRecordWithoutSubjectBesideOthersIsAnObjection(t *testing.T) {
	const earlier = `{"resource":"r","holds":[],"checked_at":"2025-01-01T00:00:00Z"}`
	const approval = `{"role":"owner","decision":"approved","approver":"ann","action":"data.delete","resource":"r","content":{"reason":"other"}}`
	for _, test := range []struct{ kind, first, second, expected string }{
		{"hold-status", earlier, `{"holds":["case 114"],"checked_at":"2026-01-01T00:00:00Z"}`, "no_hold:1"},
		{"hold-status", earlier, `{"holds":["case 114"]}`, "no_hold:1"},
		{"hold-status", earlier, `{"legal_hold":true,"checked_at":"2026-01-01T00:00:00Z"}`, "no_hold:1"},
		{"hold-status", earlier, `{"holds":["case 114"],"checked_at":"2024-01-01T00:00:00Z"}`, ""},
		{"approval", approval, `{"role":"owner","decision":"denied"}`, "owner_approval:1"},
		{"approval", approval, `{"action":"data.delete","resource":"r"}`, ""},
	} {
		c := addRecords(proposeDeletion("r", "vault"), test.kind, "["+test.first+","+test.second+"]")
		if actual := listObjectedItems(t, c, &pb.Citation{Obligation: 2}); actual != test.expected {
			t.Errorf("%s: the objections are %q, expected %q", test.second, actual, test.expected)
		}
	}
}
