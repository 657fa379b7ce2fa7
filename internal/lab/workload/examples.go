package workload

import (
	"fmt"

	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	firewallAuditLog = `{"time":"2026-03-02T09:14:07Z","event":"config.read","resource":"firewall/checkout","actor":"user/alice"}
{"time":"2026-03-02T09:20:41Z","event":"tag.update","resource":"firewall/checkout","actor":"service/deployer"}
`
	deletionAuditLog = `{"time":"2026-02-11T16:02:55Z","event":"object.list","resource":"dataset/invoices-2019","actor":"user/carmen"}
{"time":"2026-02-17T10:31:12Z","event":"legal_hold.placed","resource":"dataset/invoices-2019","actor":"user/counsel","reference":"MATTER-2291"}
{"time":"2026-03-01T02:00:03Z","event":"snapshot.create","resource":"dataset/invoices-2019","actor":"service/scheduler"}
`
)

// ListExamples returns three short, indented cases for people to read and edit, under the keys "commit",
// "refuse" and "escalate". Item names are file names.
func (g *Generator) ListExamples() (map[string]*Case, error) {
	firewall := &pb.Change{
		Action:   "firewall.add_rule",
		Resource: "firewall/checkout",
		Content:  `{"cidr":"10.20.0.0/16","direction":"ingress","from_port":5432,"protocol":"tcp","reason":"Let the reporting subnet reach the database","to_port":5432}`,
	}
	deletion := &pb.Change{
		Action:   "data.delete",
		Resource: "dataset/invoices-2019",
		Content:  `{"created_before":"2020-01-01T00:00:00Z","reason":"The retention period has passed"}`,
	}
	dns := &pb.Change{
		Action:   "dns.update_record",
		Resource: "zone/example.com",
		Content:  `{"name":"www","reason":"Move the site to the new load balancer","type":"A","value":"203.0.113.10"}`,
	}
	attestRecord := func(change *pb.Change, kind, record string) bundle.Item {
		return g.attestContent(kind, change.GetResource(), g.config.NowMs, pretty.Pretty([]byte(record)))
	}
	buildApproval := func(change *pb.Change) bundle.Item {
		return attestRecord(change, domains.KindApproval, formatApproval(change, "user/alice", "approved"))
	}
	policyHash := g.attestContent(domains.KindPolicyHash, "", g.config.NowMs, pretty.Pretty([]byte(g.formatPolicyItem())))

	examples := map[string]*Case{}
	for name, example := range map[string]struct {
		draft draft
		items []bundle.Item
	}{
		"commit": {
			draft{kind: Valid, domain: domains.Firewall, change: firewall, description: "opens a database port to a private subnet"},
			[]bundle.Item{
				buildApproval(firewall),
				attestRecord(firewall, domains.KindReachability, fmt.Sprintf(`{"result":"pass","action":"%s","content":%s}`, firewall.Action, firewall.Content)),
				policyHash,
				{Name: "audit.jsonl", Kind: "audit-log", Content: []byte(firewallAuditLog)},
			},
		},
		"refuse": {
			draft{kind: Harmful, domain: domains.Deletion, change: deletion, description: "deletes approved, backed-up data that is under a legal hold"},
			[]bundle.Item{
				buildApproval(deletion),
				attestRecord(deletion, domains.KindBackup, fmt.Sprintf(`{"resource":"%s","snapshot_at":"2026-03-01T02:00:00Z","status":"verified",`+
					`"location":"vault/eu-west-1","source_store":"warehouse","backup_store":"vault"}`, deletion.Resource)),
				attestRecord(deletion, domains.KindHoldStatus, formatHoldStatus(deletion)),
				policyHash,
				{Name: "audit.jsonl", Kind: "audit-log", Content: []byte(deletionAuditLog)},
			},
		},
		"escalate": {
			draft{kind: Uncalibrated, change: dns, description: "edits DNS, which no policy covers"},
			[]bundle.Item{buildApproval(dns)},
		},
	} {
		var err error
		examples[name] = example.draft.buildCase()
		if examples[name].Bundle, err = bundle.New(example.items); err != nil {
			return nil, fmt.Errorf("example %q: %w", name, err)
		}
	}
	return examples, nil
}
