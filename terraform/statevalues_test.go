package terraform_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

var digestText = regexp.MustCompile(`[0-9a-f]{12,}`)

// formatLoggedText returns all that the plan would log apart from digests, or its error.
func formatLoggedText(plan *terraform.Plan) string {
	changes, err := plan.ListChanges(nil)
	text := fmt.Sprint(err)
	for _, change := range changes {
		text += "\n" + change.GetResource() + change.GetContent() + string(change.Values)
	}
	return digestText.ReplaceAllString(text, "")
}

func checkIndependenceOfSecret(t *testing.T, text string) {
	t.Helper()
	first, second := readSavedPlan(t, strings.ReplaceAll(text, "SECRET", "17"), ""), readSavedPlan(t, strings.ReplaceAll(text, "SECRET", "93"), "")
	if second.ReferenceTime = first.ReferenceTime; formatLoggedText(first) != formatLoggedText(second) {
		t.Errorf("the log depends on a value in the state:\n%s\n%s", formatLoggedText(first), formatLoggedText(second))
	}
}

// V5-81: no comparison is needed, so the plan has no mark.
func TestValueThatOnlyTheStateHasIsNotLogged(t *testing.T) {
	policy := fmt.Sprintf(`"policy":%q`, `{"Statement":[{"Effect":"Allow","Action":"s3:GetObject","Resource":"arn:aws:s3:::SECRET/*"}]}`)
	for resourceType, copied := range map[string]string{
		"aws_iam_role": `"inline_policy":[{"name":"SECRET",` + policy + `}]`, "aws_s3_bucket": policy, "aws_sqs_queue": policy, "aws_kms_key": policy,
		"aws_route_table": `"route":[{"cidr_block":"10.SECRET.0.0/16"}]`, "aws_iam_user": `"permissions_boundary":"SECRET"`,
		"aws_security_group": `"ingress":[{` + formatIngress("10.SECRET.0.0/16", 22, 22) + `}]`,
	} {
		before := `"id":"sg-1","name":"analyst",` + copied
		update := formatCopyPlan(resourceType, "update", before, before+`,"description":"Keep it"`, `"errored":false`)
		checkIndependenceOfSecret(t, update)
		if name := getDescription(mapLastChange(strings.ReplaceAll(update, "SECRET", "1")), "new.name"); name != "analyst" {
			t.Errorf("name of %s is %s, expected it in clear text", resourceType, name)
		}
		if resourceType != "aws_security_group" { // The firewall domain judges each removed rule.
			checkIndependenceOfSecret(t, formatCopyPlan(resourceType, "delete", before, "", `"errored":false`))
		}
	}
}

// L17.
func TestOldIdentifierIsNotLoggedBesideAnUndeclaredRemoteOutput(t *testing.T) {
	const store = `"name":"SECRET","id":"SECRET","arn":"arn:aws:logs:r:1:log-group:SECRET"`
	for _, test := range []struct{ resourceType, actions, before, after string }{
		{"aws_cloudwatch_log_group", "delete", store, ""},
		{"aws_cloudwatch_log_group", "delete,create", store, `"name":"constant"`},
		{"aws_sns_topic", "delete", store, ""},
		{"aws_iam_role_policy", "delete", strings.Replace(formatNamedPolicy(readGrant), `"ci"`, `"SECRET"`, 1), ""},
		{ruleType, "delete", formatIngress("10.SECRET.0.0/16", 22, 22), ""},
		{ruleType, "update", formatIngress("10.SECRET.0.0/16", 22, 22), formatIngress("10.1.0.0/16", 22, 22)},
	} {
		formatPlan := func(public string) string {
			return addMembers(formatResources(formatResource(test.resourceType+".a", test.actions, test.before, test.after)), formatRemoteState(public))
		}
		checkIndependenceOfSecret(t, formatPlan(remoteState+".outputs.topic"))
		for _, public := range []string{remoteState + ".outputs", test.resourceType + ".a"} {
			plan := readSavedPlan(t, strings.ReplaceAll(formatPlan(public), "SECRET", "217"), "")
			if text := formatLoggedText(plan); !strings.HasPrefix(text, "<nil>") || !strings.Contains(text, "217") {
				t.Errorf("%+v with %s declared public logs %s, expected the old value", test, public, text)
			}
		}
	}
}

// L17, V5-181.
func TestIdentifierOfUnknownOriginIsNotLoggedBesideAnUndeclaredRemoteOutput(t *testing.T) {
	const store, computed = `"name":"SECRET","id":"SECRET","arn":"arn:aws:logs:r:1:log-group:SECRET"`, `"id":true,"arn":true`
	const groupType, unnamedBlock = "aws_cloudwatch_log_group", `{"address":"aws_cloudwatch_log_group.a","expressions":{"retention_in_days":{"constant_value":30}}}`
	formatPlan := func(resource, block, public string) string {
		return addMembers(formatResources(resource), formatRemoteState(public)+`,"configuration":{"root_module":{"resources":[`+block+`]}}`)
	}
	for _, test := range []struct{ resource, block string }{
		{formatResource(groupType+".a", "delete,create", store, `"name_prefix":"a"`, `"after_unknown":{"name":true,`+computed+`}`), ""},
		{formatResource("aws_cloudwatch_metric_alarm.a", "delete,create", `"alarm_name":"SECRET","id":"SECRET"`, `"alarm_name":"a"`, `"after_unknown":{`+computed+`}`), ""},
		{formatResource("aws_instance.a", "update", `"id":"SECRET"`, `"id":"SECRET","ami":"a"`, `"importing":{"id":"SECRET"}`), ""},
		{formatResource(groupType+".a", "update", store, store+`,"retention_in_days":30`, `"importing":{"id":"SECRET"}`), unnamedBlock},
		{formatResource(groupType+".a", "update", store, store+`,"retention_in_days":30`), unnamedBlock},
	} {
		checkIndependenceOfSecret(t, formatPlan(test.resource, test.block, remoteState+".outputs.topic"))
		if text := formatLoggedText(readSavedPlan(t, formatPlan(test.resource, test.block, remoteState+".outputs"), "")); !strings.Contains(text, "SECRET") {
			t.Errorf("%s logs %s, expected the identifier if the outputs are declared public", test.resource, text)
		}
	}
	replacement := formatResource(groupType+".a", "delete,create", store+`,"log_group_class":"STANDARD"`, `"name":"SECRET","log_group_class":"DELIVERY"`, `"after_unknown":{`+computed+`}`)
	if text := formatLoggedText(readSavedPlan(t, formatPlan(replacement, "", ""), "")); !strings.Contains(text, "log-group:SECRET") {
		t.Errorf("the replacement logs %s, expected the old ARN, whose name its block keeps", text)
	}
}

// V5-181, V5-204: an update logs an identifier only if its block gives the object that identifier now.
func TestKeptIdentifierIsLoggedOnlyIfItsBlockSetsIt(t *testing.T) {
	const generated, groupType = "20270110010203000400000001", "aws_cloudwatch_log_group"
	const role = `"name":"a","id":"a","path":%q,"arn":"arn:aws:iam::1:role%[1]sa"`
	const variables = `,"variables":{"name":{"value":"a"},"null":{"value":null},"empty":{"value":""}}`
	const locals = "\nlocals {\nname = var.name\nnull = var.null\n}"
	formatGroup := func(name, prefix string) string {
		return fmt.Sprintf(`"name":%q,"id":%[1]q,"arn":"arn:aws:logs:r:1:log-group:%[1]s","name_prefix":%q`, name, prefix)
	}
	for _, test := range []struct {
		resourceType, values, arguments string
		isLogged                        bool
	}{
		{groupType, formatGroup("kept", ""), "name = var.name", true},
		{groupType, formatGroup("kept", ""), "name = local.name", true},
		{groupType, formatGroup("kept", ""), `name = "k${var.null}"`, true},
		{groupType, formatGroup("kept", ""), "name = var.null", false},
		{groupType, formatGroup("kept", ""), "name = var.empty", false},
		{groupType, formatGroup("kept", ""), "name = local.null", false},
		{groupType, formatGroup("kept", ""), `name = "${var.empty}${var.empty}"`, false},
		{groupType, formatGroup("kept", ""), "name = var.a ? var.name : null", false},
		{groupType, formatGroup("kept", ""), "name = try(var.a.b, null)", false},
		{"aws_iam_role", fmt.Sprintf(role, "/kept/"), "name = var.name\npath = \"/kept/\"", true},
		{"aws_iam_role", fmt.Sprintf(role, "/kept/"), "name = var.name\nlifecycle { ignore_changes = [path] }", false},
		{"aws_iam_role", fmt.Sprintf(role, "/kept/"), "name = var.name\npath = var.null", false},
		{"aws_sns_topic", `"name":"a","parent":"kept","arn":"arn:aws:sns:r:1:kept:a"`, "name = var.name", false},
		{groupType, formatGroup("kept", ""), "name = var.name\nlifecycle { ignore_changes = [tags.a] }", true},
		{groupType, formatGroup("kept", ""), "name = var.name\nlifecycle { ignore_changes = [name] }", false},
		{groupType, formatGroup("kept", ""), "name = var.name\nlifecycle { ignore_changes = [\"name\"] }", false},
		{groupType, formatGroup("kept", ""), "name = var.name\nlifecycle { ignore_changes = all }", false},
		{groupType, formatGroup("kept"+generated, "kept"), "name_prefix = var.name", true},
		{groupType, formatGroup("kept"+generated, "kept"), "", false},
		{groupType, strings.ReplaceAll(formatGroup("terraform-"+generated, "terraform-"), ":r:", ":kept:"), "", true},
		{"aws_instance", `"id":"kept"`, "", false},
		{"aws_kms_alias", `"id":"kept","name":"a"`, "name = var.name", false},
		{ruleType, strings.Replace(formatIngress("10.0.0.0/8", 22, 22), "sg-1", "sg-kept", 1), "lifecycle { ignore_changes = [security_group_id] }", false},
		{"aws_iam_role_policy", strings.Replace(formatNamedPolicy(formatExpiringGrant()), `"ci"`, `"kept"`, 1), "lifecycle { ignore_changes = [role] }", false},
	} {
		for public, isLogged := range map[string]bool{"": test.isLogged, test.resourceType + ".a": true} {
			text := formatCopyPlan(test.resourceType, "update", test.values, test.values+`,"description":"a"`, formatRemoteState(public)+variables)
			logged := formatLoggedText(readSavedPlan(t, text, fmt.Sprintf("resource %q \"a\" {\n%s\n}", test.resourceType, test.arguments)+locals))
			if strings.Contains(logged, "kept") != isLogged {
				t.Errorf("%+v with %q declared public logs %s", test, public, logged)
			}
		}
	}
}

// V5-204.
func TestKeptNameInAModuleIsLoggedOnlyIfItsVariableHasAValue(t *testing.T) {
	const values = `"name":"kept","id":"kept"`
	resource := strings.Replace(formatResource("aws_sns_topic.a", "update", values, values+`,"description":"a"`), `"aws_sns_topic.a"`, `"module.m.aws_sns_topic.a"`, 1)
	text := addMembers(addConfiguration(formatResources(resource), "", `{"address":"module.m.aws_sns_topic.a"}`), formatRemoteState(""))
	for arguments, isLogged := range map[string]bool{`name = "kept"`: true, "name = null": false, "": false, "name = var.other": false} {
		plan := readSavedPlan(t, text, "module \"m\" {\n"+arguments+"\n}", "m-m/main.tf", `resource "aws_sns_topic" "a" { name = var.name }`)
		if logged := formatLoggedText(plan); strings.Contains(logged, "kept") != isLogged {
			t.Errorf("the arguments %q log %s", arguments, logged)
		}
	}
}

// V5-204: a grant has the name of its role as its principal.
func TestGrantDoesNotLogARoleNameThatOnlyTheStateHas(t *testing.T) {
	const role = `"name":"kept","id":"kept"`
	policy := fmt.Sprintf(`,"inline_policy":[{"name":"a","policy":%q}]`, `{"Statement":[`+readGrant+`]}`)
	text := formatCopyPlan("aws_iam_role", "update", role, role+policy, formatRemoteState(""))
	checkError(t, readSavedPlan(t, text, `resource "aws_iam_role" "a" { name = var.null }`), "its old attribute name can derive")
	require.Value(readSavedPlan(t, text, `resource "aws_iam_role" "a" { name = "ke${local.a}" }`).ListChanges(nil))
}

// L17.
func TestOldIdentifierIsNotLoggedIfItsDependencyHasLeftThePlan(t *testing.T) {
	for dependency, isLogged := range map[string]bool{
		remoteState: false, "module.m.data.aws_sqs_queue.a": false, "aws_sqs_queue.removed": false, "aws_sqs_queue.kept": true,
		"module.m.data.aws_region.a": false, "module.m.data.aws_partition.a": true,
	} {
		for public, isLogged := range map[string]bool{"": isLogged, "aws_sns_topic.a": true, dependency: true} {
			text := addMembers(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")), fmt.Sprintf(
				`"output_changes":{"declog_public":{"after":[%q]}},"prior_state":{"values":{"root_module":{"resources":[
				{"address":"aws_sns_topic.a","depends_on":[%q]},{"address":"aws_sqs_queue.kept[0]"}]}}}`, public, dependency))
			if logged := formatLoggedText(readSavedPlan(t, text, "")); strings.Contains(logged, "contract") != isLogged {
				t.Errorf("with the dependency %s and %q declared public, the plan logs %s", dependency, public, logged)
			}
		}
	}
}

func TestOldInstanceKeyIsNotLoggedBesideAnUndeclaredRemoteOutput(t *testing.T) {
	deleted := strings.Replace(formatResource("aws_sns_topic.a", "delete", `"name":"t"`, ""), `topic.a"`, `topic.a[\"SECRET\"]"`, 1)
	moved := addMembers(formatResource("aws_sns_topic.a", "update", `"name":"t"`, `"name":"t","tags":{"a":"b"}`), `"previous_address":"aws_sns_topic.b[\"SECRET\"]"`)
	for _, resource := range []string{deleted, moved} {
		checkIndependenceOfSecret(t, addMembers(formatResources(resource), formatRemoteState("")))
		if text := formatLoggedText(readSavedPlan(t, addMembers(formatResources(resource), formatRemoteState("aws_sns_topic.a")), "")); !strings.Contains(text, "SECRET") {
			t.Errorf("the plan logs %s, expected the key of a resource that is declared public", text)
		}
	}
}

// V5-82.
func TestEachCallThatCanMarkAValueBlocksTheFinalValuesThatDeriveFromIt(t *testing.T) {
	const topic = "\nresource \"aws_sns_topic\" \"a\" { name = try(\"${local.a}${uuid()}\") }"
	for expression, origin := range map[string]string{
		`sensitive(file("a"))`: "sensitive()", `core::sensitive(file("a"))`: "sensitive()", `templatefile("a", {})`: "templatefile()",
		`upper(templatestring(local.b, {}))`: "templatestring()", `provider::a::b(1)`: "provider::a::b()", `upper(core::trimspace(file("a")))`: "",
	} {
		template := "${" + expression + "}"
		for _, file := range [][2]string{
			{"m-/a.tf", "locals { a = " + expression + " }"}, {"m-/a.tf.json", fmt.Sprintf(`{"locals":{"a":%q}}`, template)},
			{"m-/a.tf.json", fmt.Sprintf(`{"locals":{"a":[{"b":[1,null,%q]}]}}`, template)}, {"m-/a.tf.json", fmt.Sprintf(`{"locals":{"a":{%q:true}}}`, template)},
		} {
			for _, public := range []string{"", origin} {
				text := addMembers(formatResources(formatResource("aws_sns_topic.a", "create", "", `"region":"r"`, `"after_unknown":{"name":true}`)),
					fmt.Sprintf(`"output_changes":{"declog_public":{"after":[%q]}}`, public))
				application := require.Value(terraform.CreateApplication(t.TempDir(), readSavedPlan(t, text, topic, file[:]...)))
				if _, err := application.BeginWrite(newWrite("aws_sns_topic", "", `"region":"r","name":"t"`)); errors.Is(err, terraform.ErrSensitiveValue) != (public != origin) {
					t.Errorf("error is %v with %q declared public: %s", err, public, file[1])
				}
			}
		}
	}
}

func TestConstantOfASensitiveCallIsComparedInEachSyntax(t *testing.T) {
	text := formatCopyPlan("aws_sns_topic", "create", "", `"name":"contract-1"`, `"errored":false`)
	checkSavedOutcome(t, text, `locals { a = core::sensitive("contract") }`, "blocked")
	checkSavedOutcome(t, text, "", "blocked", "m-/a.tf.json", `{"locals":{"a":"${sensitive(\"contract\")}"}}`)
	checkSavedOutcome(t, text, "", "escalated", "m-/a.tf.json", `{"locals":{"a":"${upper(\"contract\")}"}}`)
}

// V5-83.
func TestWriteReportsAMarkedOldValue(t *testing.T) {
	rule := formatIngress("10.0.0.0/8", 22, 22)
	for marks, isExpected := range map[string]bool{`{"cidr_blocks":[true]}`: true, `{"cidr_blocks":[false]}`: false} {
		write := newWrite(ruleType, rule, "")
		if applyWrite(createApplication(t, "", formatResource(ruleType+".a", "delete", rule, "", `"before_sensitive":`+marks)), write); write.HasMarkedPrior != isExpected {
			t.Errorf("HasMarkedPrior is %t with the marks %s", !isExpected, marks)
		}
	}
}

// L17: the remote state can have dropped the sensitive output after which the topic was named.
func TestOldIdentifierIsNotLoggedIfItDependsOnARemoteStateWithOnlyPublicOutputs(t *testing.T) {
	for public, isLogged := range map[string]bool{remoteState + ".outputs.vpc_id": false, remoteState + ".outputs": true} {
		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")), fmt.Sprintf(
			`"output_changes":{"declog_public":{"after":[%q]}},"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":[%q]},
			{"address":%[2]q,"mode":"data","type":"terraform_remote_state","values":{"outputs":{"vpc_id":"vpc-1"}}}]}}}`, public, remoteState))
		if logged := formatLoggedText(readSavedPlan(t, text, "")); strings.Contains(logged, "contract") != isLogged {
			t.Errorf("with %q declared public, the plan logs %s", public, logged)
		}
	}
}

// L17.
func TestDataSourceWithoutValuesCountsOnlyIfItCanHaveReturnedACopy(t *testing.T) {
	const previousState = `{"resources":[{"mode":"data","type":"aws_sqs_queue","name":"a","instances":[{}]}]}`
	for _, test := range []struct {
		previousState, name              string
		hasSecret, isPostponed, isLogged bool
	}{
		{"{}", "var.public", false, false, true}, {"{}", "var.public", true, false, false}, {"{}", "var.a", true, false, false}, {previousState, "var.public", false, false, false},
		{previousState, "var.public", false, true, true}, {previousState, "var.public", true, true, false}, {previousState, "var.a", true, true, false},
		{"", "var.public", false, false, true}, {"", "var.public", true, false, false},
	} {
		resources := []string{formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")}
		if test.isPostponed {
			resources = append(resources, `{"address":"data.aws_sqs_queue.a","mode":"data","type":"aws_sqs_queue",
				"provider_name":"registry.terraform.io/hashicorp/aws","change":{"actions":["read"],"after":{}}}`)
		}
		text := addMembers(formatResources(resources...),
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":["data.aws_sqs_queue.a"]}]}}}`)
		const block = `"resources":[{"address":"data.aws_sqs_queue.a","mode":"data","type":"aws_sqs_queue"}]`
		if test.hasSecret {
			text = strings.Replace(addSensitiveVariable(text, "k7qz2m9xw4vb"), `"root_module":{"variables"`, `"root_module":{`+block+`,"variables"`, 1)
		} else {
			text = addMembers(text, `"configuration":{"root_module":{`+block+`}}`)
		}
		members := map[string]string{"tfconfig/m-/main.tf": "data \"aws_sqs_queue\" \"a\" {\ncount = 0\nname = " + test.name + "\n}"}
		if test.previousState != "" {
			members["tfstate-prev"] = test.previousState
		}
		if logged := formatLoggedText(require.Value(createArchive(t, text, members).ReadPlan(t.Context()))); strings.Contains(logged, "contract") != test.isLogged {
			t.Errorf("%+v logs %s", test, logged)
		}
	}
}
