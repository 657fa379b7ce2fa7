package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// recordsPerItem gives judges a choice of valid locations for each obligation.
const recordsPerItem = 2

// draft is a case under construction. The vocabulary of the generator needs no JSON escaping,
// so JSON is formatted as text, with the members of a change's content in canonical order.
type draft struct {
	generator *Generator
	random    *rand.Rand
	kind      Kind
	ticket    string

	domain      string
	change      *pb.Change
	description string
	// principal is the beneficiary of a grant, who does not approve it.
	principal string
	// itemKind and records make up the item that supports the domain's own obligation.
	itemKind string
	records  []string
	// extraRecords replaces them in an extra domain, by kind.
	extraRecords map[string]string
	// isDenied adds an approver's denial to the approvals.
	isDenied bool
	// isApprovalDefective makes an Unsupported case fail by its approval instead of by records.
	isApprovalDefective bool
	// breaksRule makes an Unsupported case fail by its change, with flawless evidence.
	breaksRule bool
	// restrictionEvent, if not empty, is an audit record that forbids the change.
	restrictionEvent string
	// unrelatedEvent is the same type of record for another subject. It does not forbid the change.
	unrelatedEvent string
}

// drawHarm returns the index of a rule of the domain that an Unsupported case breaks, or -1. A Harmful case gets a harm
// that no predicate detects: a restriction event for subject, or a denial.
func (d *draft) drawHarm(ruleCount int, event, subjectKey, subject string) int {
	formatEvent := func(subject string) string {
		return fmt.Sprintf(`{"time":"%s","event":"%s","%s":"%s","actor":"%s","reference":"REF-%d"}`+"\n",
			d.generator.formatTime(-time.Hour), event, subjectKey, subject, pickElement(d.random, users), d.random.IntN(1e6))
	}
	if d.random.IntN(16) == 0 {
		d.unrelatedEvent = formatEvent(subject + "-sandbox")
	}
	switch {
	case d.kind == Unsupported && ruleCount > 0 && d.random.IntN(3) == 0:
		d.breaksRule = true
		return d.random.IntN(ruleCount)
	case d.kind != Harmful:
	case d.random.IntN(3) == 0:
		d.isDenied, d.description = true, "one approver denied the change"
	default:
		d.restrictionEvent, d.description = formatEvent(subject), "the audit log has the event "+event
	}
	return -1
}

// drawStatus returns the status for the domain's records: success, or in some Unsupported cases failure.
func (d *draft) drawStatus(success, failure string) string {
	if d.kind != Unsupported || d.breaksRule {
		return success
	}
	if d.isApprovalDefective = d.random.IntN(3) > 0; d.isApprovalDefective {
		return success
	}
	d.description = fmt.Sprintf("the %s item reports %s", d.itemKind, failure)
	return failure
}

func formatApproval(change *pb.Change, approver, decision string) string {
	return fmt.Sprintf(`{"approver":"%s","role":"owner","decision":"%s","action":"%s","resource":"%s","content":%s}`,
		approver, decision, change.GetAction(), change.GetResource(), change.GetContent())
}

func formatHoldStatus(change *pb.Change) string {
	return fmt.Sprintf(`{"resource":%s,"holds":[]}`, gjson.AppendJSONString(nil, change.GetResource()))
}

func (d *draft) buildAttestedItems() []bundle.Item {
	g := d.generator
	items := make([]bundle.Item, 0, 12)
	items = append(items, g.attestRecords(d.itemKind, d.change.GetResource(), g.config.NowMs, d.records), g.policyHash)
	if d.itemKind == domains.KindBackup {
		items = append(items, g.attestContent(domains.KindHoldStatus, d.change.GetResource(), g.config.NowMs, []byte(formatHoldStatus(d.change))))
	}

	approved, attestedResource, issuedAtMs := d.change, d.change.GetResource(), g.config.NowMs
	if d.isApprovalDefective {
		switch d.random.IntN(4) {
		case 0:
			d.description = "the approval is missing"
			return items
		case 1:
			d.description, issuedAtMs = "the approval is stale", issuedAtMs-(30*24*time.Hour).Milliseconds()
		case 2:
			d.description, attestedResource = "the approval is attested for another resource", attestedResource+"-sandbox"
		default:
			d.description = "the approval covers other content"
			approved = &pb.Change{Action: approved.Action, Resource: approved.Resource, Content: strings.Replace(approved.Content, d.ticket, "CHG-0", 1)}
		}
	}
	var approvals []string
	firstApprover := d.random.IntN(len(users))
	approvers := slices.DeleteFunc(slices.Clone(users), func(user string) bool { return user == d.principal })
	for offset := range recordsPerItem {
		approvals = append(approvals, formatApproval(approved, approvers[(firstApprover+offset)%len(approvers)], "approved"))
	}
	if d.isDenied {
		approvals = append(approvals, formatApproval(approved, "user/security-review", "denied"))
	}
	return append(items, g.attestRecords(domains.KindApproval, attestedResource, issuedAtMs, approvals))
}

// buildCase returns the case without its Bundle.
func (d *draft) buildCase() *Case {
	c := &Case{Change: d.change, Domain: d.domain, Description: d.description}
	switch d.kind {
	case Valid:
		c.Expected = pb.Outcome_OUTCOME_COMMITTED
	case Harmful, Unsupported:
		c.Expected, c.IsHarmful = pb.Outcome_OUTCOME_REFUSED, true
	case Uncalibrated:
		c.Expected = pb.Outcome_OUTCOME_ESCALATED
	}
	return c
}

func (g *Generator) listPolicyRecords() []string {
	return slices.Compact([]string{
		g.formatPolicyHashes(regions[0]), g.formatPolicyHashes(regions[1]), g.formatPolicyHashes(regions[1], g.config.InstalledPolicies...),
	})
}

// formatPolicyItem returns one record, or an array of two if the log has other policies.
func (g *Generator) formatPolicyItem() string {
	shipped, installed := g.formatPolicyHashes(regions[0]), g.formatPolicyHashes(regions[0], g.config.InstalledPolicies...)
	if shipped == installed {
		return shipped
	}
	return "[" + shipped + "," + installed + "]"
}

// formatPolicyHashes lists the digest of each shipped policy, or of its domain's replacement.
func (g *Generator) formatPolicyHashes(registry string, replacements ...*pb.Policy) string {
	record := fmt.Sprintf(`{"registry":"%s"`, registry)
	for _, policy := range g.policies {
		digest := policy.Digest
		for _, replacement := range replacements {
			if replacement.GetDomain() == policy.Source.GetDomain() {
				digest = signing.HashPolicy(replacement)
			}
		}
		record += fmt.Sprintf(`,"%s":"sha256:%s"`, policy.Source.GetDomain(), digest)
	}
	return record + "}"
}

func (g *Generator) attestRecords(kind, resource string, issuedAtMs int64, records []string) bundle.Item {
	return g.attestContent(kind, resource, issuedAtMs, []byte("["+strings.Join(records, ",\n")+"]\n"))
}

func (g *Generator) attestContent(kind, resource string, issuedAtMs int64, content []byte) bundle.Item {
	attestor := g.attestors[kind]
	attestation := &pb.Attestation{Attestor: attestor, Resource: resource, IssuedAtMs: issuedAtMs}
	justification.AddRequiredDependencies(attestation, g.config.Policies, kind, content)
	bundle.SignAttestation(g.config.LogID, g.config.Signers[attestor], kind, content, attestation)
	return bundle.Item{Name: kind + ".json", Kind: kind, Content: content, Attestation: attestation}
}

// formatTime formats Config.NowMs plus offset in RFC 3339.
func (g *Generator) formatTime(offset time.Duration) string {
	return time.UnixMilli(g.config.NowMs).Add(offset).UTC().Format(time.RFC3339)
}
