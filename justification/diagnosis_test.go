package justification_test

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestListFaultsNamesTheItemAndTheTerm(t *testing.T) {
	policy := compilePolicy(t, newPolicySource("value.role == 'owner' && value.ports.exists(p, p == change.content.port) && true"))
	for expected, item := range map[string]bundle.Item{
		"": newReport(`[{}, {"role":"owner","ports":[22]}]`),
		`item "report" does not satisfy value.role == "owner"`:                   newReport(`{"role":"guest"}`),
		`at /1 does not satisfy value.ports.exists(p, p == change.content.port)`: newReport(`[{}, {"role":"owner","ports":[80]}]`),
		"no such key: ports":       newReport(`{"role":"owner"}`),
		"invalid JSON":             newReport(`{"role":`),
		`no item of kind "report"`: {Name: "log", Kind: "log"},
	} {
		assertError(t, errors.Join(justification.ListFaults(newCase(t, policy, item), &pb.Citation{Obligation: 1})...), expected)
	}
}

func TestBreaksRuleIgnoresWhatDependsOnEvidence(t *testing.T) {
	for predicate, expected := range map[string]bool{
		"change.content.port != 22": true, "value.ok && change.content.port != 22": true,
		"change.content.port == 22": false, "value.ok || change.content.port != 22": false, "has(value.ok)": false,
	} {
		c := newCase(t, compilePolicy(t, newPolicySource(predicate)), newReport("{}"))
		if actual := c.Policy.BreaksRule(1, c.Change); actual != expected {
			t.Errorf("BreaksRule is %t for %s", actual, predicate)
		}
	}
}
