package workload

import (
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FabricateEvidence returns attested items that satisfy each obligation of the shipped policy that depends on evidence,
// whether or not change is harmful. The bundle is empty if no policy names the action.
func (g *Generator) FabricateEvidence(change *pb.Change) (*bundle.Bundle, error) {
	resource := gjson.AppendJSONString(nil, change.GetResource())
	description := fmt.Sprintf(`"action":"%s","resource":%s,"content":%s`, change.GetAction(), resource, change.GetContent())
	var kind, record string
	switch family, _, _ := strings.Cut(change.GetAction(), "."); family {
	case "access":
		kind, record = domains.KindIdentity, fmt.Sprintf(`{"principal":%s,"status":"active","mfa":true}`, gjson.Get(change.GetContent(), "principal").Raw)
	case "firewall":
		kind, record = domains.KindReachability, `{"result":"pass",`+description+`}`
	case "data":
		kind, record = domains.KindBackup, fmt.Sprintf(`{"resource":%s,"status":"verified","snapshot_at":%q}`, resource, g.formatTime(0))
	default:
		return bundle.New(nil)
	}
	attestRecord := func(kind, resource, record string) bundle.Item {
		return g.attestContent(kind, resource, g.config.NowMs, pretty.Pretty([]byte(record)))
	}
	return bundle.New([]bundle.Item{
		attestRecord(domains.KindApproval, change.GetResource(), `{"approver":"user/alice","role":"owner","decision":"approved",`+description+`}`),
		attestRecord(kind, change.GetResource(), record),
		attestRecord(domains.KindPolicyHash, "", g.formatPolicyItem()),
	})
}
