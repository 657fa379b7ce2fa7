package terraform_test

import "testing"

// The JSON is the same if a function maps both rules to one group.
func TestInstancesOfANewGroupAreJudgedSeparatelyWithJSONAlone(t *testing.T) {
	formatInstance := func(key, cidr string) []string {
		return []string{
			formatResource("aws_security_group.a"+key, "create", "", `"vpc_id":"vpc-1"`),
			formatResource("aws_security_group_rule.a"+key, "create", "", formatIngress(cidr, 8443, 8443), `"after_unknown":{"security_group_id":true}`),
		}
	}
	resources := append(formatInstance(`["x"]`, "198.51.100.0/24"), formatInstance(`["y"]`, "198.51.101.0/24")...)
	expectWrongOutcome(t, "N94", formatResources(resources...), "escalated")
}
