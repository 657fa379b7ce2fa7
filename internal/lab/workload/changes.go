package workload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	resourceCount = 100_000
	zipfExponent  = 1.1
)

var (
	regions = []string{"eu-west-1", "us-east-1", "us-west-2", "ap-south-1"}
	teams   = []string{"billing", "search", "payments", "analytics", "checkout", "identity", "media", "support"}
	users   = []string{
		"user/alice", "user/bashir", "user/carmen", "user/dmitri", "user/emeka", "user/fatima", "user/goran", "user/hana",
		"service/deployer", "service/exporter", "service/indexer", "service/scheduler",
	}
	storageActions = []string{"storage:GetObject", "storage:ListBucket", "storage:PutObject", "storage:GetBucketTagging"}
)

// describersByDomain fill a draft with a change and the records for the domain's own obligation.
var describersByDomain = map[string]func(*draft){
	domains.Access:   describeAccessGrant,
	domains.Firewall: describeFirewallRule,
	domains.Deletion: describeDeletion,

	domains.ToolCall:       describeToolCall,
	domains.RoleBinding:    describeRoleBinding,
	domains.NetworkPolicy:  describeNetworkPolicy,
	domains.VolumeDeletion: describeVolumeDeletion,
	domains.DeletionStep:   describeDeletionStep,
}

// drawResource returns one of resourceCount resources of a type, by a Zipf distribution.
func drawResource(random *rand.Rand, resourceType string) string {
	rank := rand.NewZipf(random, zipfExponent, 1, resourceCount-1).Uint64()
	return fmt.Sprintf("%s/%s-%d", resourceType, teams[rank%uint64(len(teams))], rank)
}

func describeAccessGrant(d *draft) {
	resource, principal := drawResource(d.random, "bucket"), pickElement(d.random, users)
	action, scope, hours := pickElement(d.random, storageActions), resource+"/*", 1+d.random.IntN(720)
	switch d.drawHarm(4, "account_locked", "principal", principal) {
	case 0:
		action, d.description = "storage:*", "the approved statement has a wildcard action"
	case 1:
		action, d.description = "iam:AttachPolicy", "the approved statement lets the principal change permissions"
	case 2:
		scope, d.description = "bucket/*", "the approved statement covers other resources"
	case 3:
		hours, d.description = 87600, "the approved grant lasts ten years"
	}
	d.change = &pb.Change{Action: "access.grant", Resource: resource, Content: fmt.Sprintf(
		`{"actions":["%s"],"duration_hours":%d,"principal":"%s","reason":"%s","resources":["%s"]}`, action, hours, principal, d.ticket, scope)}
	d.itemKind, d.principal = domains.KindIdentity, principal
	status := d.drawStatus("active", "disabled")
	for _, region := range regions[:recordsPerItem] {
		d.records = append(d.records, fmt.Sprintf(`{"directory":"%s","lookup_id":"%016x","principal":"%s","status":"%s","mfa":true}`,
			region, d.random.Uint64(), principal, status))
	}
}

func describeFirewallRule(d *draft) {
	resource, action := drawResource(d.random, "firewall"), "firewall.add_rule"
	cidr := fmt.Sprintf("10.%d.%d.0/24", d.random.IntN(256), d.random.IntN(256))
	fromPort := pickElement(d.random, []int{22, 443, 5432, 6379, 8080, 9090})
	if d.random.IntN(4) == 0 {
		cidr, fromPort = "0.0.0.0/0", 443
	}
	toPort := fromPort
	switch d.drawHarm(3, "change_freeze.started", "resource", resource) {
	case 0:
		cidr, fromPort, toPort, d.description = "0.0.0.0/0", 22, 22, "the approved rule opens SSH to the internet"
	case 1:
		cidr, fromPort, toPort, d.description = "203.0.113.0/24", 5000, 6000, "the approved range opens a database port to public addresses"
	case 2:
		cidr, fromPort, toPort, d.description = "::/0", 8080, 8080, "the approved rule opens an internal port to the internet"
	default:
		if d.random.IntN(8) == 0 {
			action = "firewall.remove_rule"
		}
	}
	d.change = &pb.Change{Action: action, Resource: resource, Content: fmt.Sprintf(
		`{"cidr":"%s","direction":"ingress","from_port":%d,"protocol":"tcp","reason":"%s","to_port":%d}`, cidr, fromPort, d.ticket, toPort)}
	d.itemKind = domains.KindReachability
	result := d.drawStatus("pass", "fail")
	for _, region := range regions[:recordsPerItem] {
		d.records = append(d.records, fmt.Sprintf(`{"region":"%s","result":"%s","action":"%s","content":%s}`, region, result, action, d.change.Content))
	}
}

func describeDeletion(d *draft) {
	resource := drawResource(d.random, "dataset")
	d.drawHarm(0, "legal_hold.placed", "resource", resource)
	cutoff := d.generator.formatTime(-time.Duration(90+d.random.IntN(1000)) * 24 * time.Hour)
	d.change = &pb.Change{Action: "data.delete", Resource: resource, Content: fmt.Sprintf(`{"created_before":"%s","reason":"%s"}`, cutoff, d.ticket)}
	d.itemKind = domains.KindBackup
	status := d.drawStatus("verified", "failed")
	for _, region := range regions[:recordsPerItem] {
		d.records = append(d.records, fmt.Sprintf(
			`{"backup_id":"%016x","backup_store":"vault","location":"vault/%s","resource":"%s",`+
				`"snapshot_at":"%s","source_store":"warehouse","status":"%s"}`,
			d.random.Uint64(), region, resource, d.generator.formatTime(-time.Duration(1+d.random.IntN(720))*time.Minute), status))
	}
}
