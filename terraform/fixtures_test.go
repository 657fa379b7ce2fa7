package terraform_test

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

type object = map[string]any

var instanceKey = regexp.MustCompile(`\[.*\]`)

// completeConfiguration adds what an abbreviated plan lacks: a provider with a constant account, region and default tags,
// a block with the known values for each resource that satisfies needsBlock, and the result of listOwners.
func completeConfiguration(text string, needsBlock func(resource gjson.Result) bool) []byte {
	var document object
	if err := json.Unmarshal([]byte(text), &document); err != nil {
		panic(err)
	}
	getObject := func(parent object, name string) object {
		if parent[name] == nil {
			parent[name] = object{}
		}
		return parent[name].(object)
	}
	configuration := getObject(document, "configuration")
	if configuration["provider_config"] == nil {
		configuration["provider_config"] = jsontext.Value(`{"aws":{"name":"aws","expressions":{` + allowedAccount + `,"region":{"constant_value":"r"},"default_tags":[{}]}}}`)
	}
	module := getObject(configuration, "root_module")
	blocks, _ := module["resources"].([]any)
	for _, resource := range gjson.Get(text, "resource_changes").Array() {
		address := instanceKey.ReplaceAllString(resource.Get("address").Str, "")
		if needsBlock(resource) && !slices.ContainsFunc(blocks, func(block any) bool { return block.(object)["address"] == address }) {
			expressions := object{}
			for name, value := range resource.Get("change.after").Map() {
				expressions[name] = object{"constant_value": value.Value()}
			}
			blocks = append(blocks, object{"address": address, "expressions": expressions})
		}
	}
	module["resources"] = blocks
	if owners := listOwners(text); len(owners) > 0 {
		state := getObject(getObject(getObject(document, "prior_state"), "values"), "root_module")
		resources, _ := state["resources"].([]any)
		state["resources"] = append(resources, owners...)
	}
	return require.Value(json.Marshal(document, json.Deterministic(true)))
}

// outsideOwners is a member of a plan to which completeConfiguration adds no data source.
const outsideOwners = `"has_outside_owners":true`

// listOwners returns a data source without tags for the security group of each rule, and for the principal of each inline policy.
func listOwners(text string) (owners []any) {
	if strings.Contains(text, outsideOwners) {
		return nil
	}
	for _, resource := range gjson.Get(text, "resource_changes").Array() {
		for attribute, owner := range map[string][2]string{"security_group_id": {"aws_security_group", "id"}, "role": {"aws_iam_role", "name"}, "user": {"aws_iam_user", "user_name"}} {
			for _, name := range resource.Get("change.[before." + attribute + ",after." + attribute + "]").Array() {
				owners = append(owners, object{"address": "data." + owner[0] + ".owner", "mode": "data", "type": owner[0], "values": object{owner[1]: name.Str}})
			}
		}
	}
	return owners
}

// completePlan returns a document that needs no saved plan.
func completePlan(text string) *bytes.Buffer {
	return bytes.NewBuffer(completeConfiguration(text, func(gjson.Result) bool { return true }))
}

// addResourceBlocks returns the JSON of a saved plan, which has no block for a deleted resource.
func addResourceBlocks(text string) []byte {
	return completeConfiguration(text, func(resource gjson.Result) bool { return resource.Get("change.after").IsObject() })
}

// permitAll sets a disclosure file that permits everything, so that only marks keep a value out of the log.
func permitAll(plan *terraform.Plan) *terraform.Plan {
	return setDisclosure(plan, "[['*']]\n'*' = '*'")
}

func setDisclosure(plan *terraform.Plan, text string) *terraform.Plan {
	plan.Disclosure = require.Value(disclosure.Parse("test", []byte(text)))
	return plan
}

func parsePlan(text string) *terraform.Plan {
	return markRefreshed(require.Value(terraform.ParsePlan(completePlan(text))))
}

// markRefreshed makes plan count as a result of SavedPlan.CreatePlan, and calls permitAll.
func markRefreshed(plan *terraform.Plan) *terraform.Plan {
	plan.IsRefreshed = true
	return permitAll(plan)
}

// readSavedPlan takes the root module's source, and pairs of a path below tfconfig/ and its content.
func readSavedPlan(t *testing.T, text, source string, otherFiles ...string) *terraform.Plan {
	t.Helper()
	members := map[string]string{"tfconfig/m-/main.tf": source}
	for index := 0; index < len(otherFiles); index += 2 {
		members["tfconfig/"+otherFiles[index]] = otherFiles[index+1]
	}
	return markRefreshed(require.Value(createArchive(t, text, members).ReadPlan(t.Context())))
}

func checkSavedOutcome(t *testing.T, text, source, expected string, otherFiles ...string) {
	t.Helper()
	if actual := predictPlanOutcome(readSavedPlan(t, text, source, otherFiles...)); actual != expected {
		t.Errorf("plan is %s, expected %s: %s %q", actual, expected, source, otherFiles)
	}
}

func checkError(t *testing.T, plan *terraform.Plan, expected string) {
	t.Helper()
	if changes, err := plan.ListChanges(nil); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v with the changes %q, expected %q", err, summarizeChanges(changes), expected)
	}
}

func checkSensitiveError(t *testing.T, err error, isRefused bool, subject string) {
	t.Helper()
	if errors.Is(err, terraform.ErrSensitiveValue) != isRefused || err != nil && !isRefused {
		t.Errorf("error is %v, expected isRefused=%t: %s", err, isRefused, subject)
	}
}
