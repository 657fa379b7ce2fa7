package terraform_test

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// V5-421: the removed block had name = strrev(data.aws_iam_role.a[0].description), and that description is an unmarked copy of var.a.
func TestEncodedCopyFromADataSourceWithoutValuesIsNotLogged(t *testing.T) {
	const (
		identity      = `"mode":"data","type":"aws_iam_role","provider_name":"registry.terraform.io/hashicorp/aws"`
		instance      = `{"address":"data.aws_iam_role.a[0]",` + identity
		previousState = `{"resources":[{"mode":"data","type":"aws_iam_role","name":"a","instances":[{}]}]}`
		dependent     = `{"address":"aws_sns_topic.a","depends_on":["data.aws_iam_role.a"]}`
	)
	deletion := formatResource("aws_sns_topic.a", "delete", `"name":"tcartnoc"`, "")
	checkPlan := func(t *testing.T, instanceCount, changes, stateResources, previousState string) error {
		text := addMembers(formatResources(changes), `"prior_state":{"values":{"root_module":{"resources":[`+stateResources+`]}}}`)
		text = strings.Replace(addSensitiveVariable(text, "contract"), `"root_module":{"variables"`,
			`"root_module":{"resources":[{"address":"data.aws_iam_role.a",`+identity+`}],"variables"`, 1)
		archive := createArchive(t, text, map[string]string{
			"tfconfig/m-/main.tf": "data \"aws_iam_role\" \"a\" {\ncount = " + instanceCount + "\nname = \"ci\"\n}", "tfstate-prev": previousState,
		})
		return checkTextIsNotLogged(require.Value(archive.ReadPlan(t.Context())), "tcartnoc")
	}
	require.NoError(t, checkPlan(t, "1", deletion, dependent+","+instance+`,"values":{"description":"contract"}}`, previousState))
	t.Run("postponed", func(t *testing.T) {
		changes := deletion + "," + instance + `,"change":{"actions":["read"],"after":{}}}`
		require.NoError(t, checkPlan(t, "1", changes, dependent, previousState))
	})
	t.Run("disabled in an earlier run", func(t *testing.T) {
		require.NoError(t, checkPlan(t, "0", deletion, dependent, "{}"))
	})
}

// V5-421: the removed block had name = data.TYPE.a.name, and that data source had a sensitive argument.
func TestOldNameFromARemovedServicePrincipalIsNotLogged(t *testing.T) {
	checkSourceType := func(sourceType string) error {
		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")),
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":["data.`+sourceType+`.a"]}]}}}`)
		return checkTextIsNotLogged(readSavedPlan(t, text, ""), "contract")
	}
	require.NoError(t, checkSourceType("aws_sqs_queue"))
	require.NoError(t, checkSourceType("aws_service_principal"))
}

// V5-421: the plan has no sensitive value, because the only one is a result of the postponed data source.
func TestOldNameFromAPostponedDataSourceThatCanReturnASecretIsNotLogged(t *testing.T) {
	for sourceType, isLogged := range map[string]bool{"aws_ssm_parameter": false, "aws_secretsmanager_secret_version": false, "vault_generic_secret": false, "aws_vpc": true} {
		identity := `"address":"data.` + sourceType + `.a","mode":"data","type":"` + sourceType + `","provider_name":"registry.terraform.io/hashicorp/aws"`
		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, ""), `{`+identity+`,"change":{"actions":["read"],"after":{}}}`),
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":["data.`+sourceType+`.a"]}]}}},
			"configuration":{"root_module":{"resources":[{`+identity+`}]}}`)
		archive := createArchive(t, text, map[string]string{"tfconfig/m-/main.tf": `data "` + sourceType + `" "a" {}`, "tfstate-prev": "{}"})
		for _, plan := range []*terraform.Plan{parsePlan(text), require.Value(archive.ReadPlan(t.Context()))} {
			if content := require.Value(plan.ListChanges(nil))[0].GetContent(); strings.Contains(content, "contract") != isLogged {
				t.Errorf("with a postponed %s, the content is %s", sourceType, content)
			}
		}
	}
}

// V5-421.
func TestRemovedResourceInAModuleNamedEphemeralCanHaveBeenACopy(t *testing.T) {
	for dependency, isLogged := range map[string]bool{"module.ephemeral.aws_sqs_queue.a": false, "module.m.ephemeral.random_password.a": true} {
		text := addMembers(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")),
			`"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":["`+dependency+`"]}]}}}`)
		if logged := formatLoggedText(readSavedPlan(t, text, "")); strings.Contains(logged, "contract") != isLogged {
			t.Errorf("with the dependency %s, the plan logs %s", dependency, logged)
		}
	}
}

// V5-452: the topic had name = data.TYPE.a.id.
func TestOldNameFromAnAbsentLocationSourceIsLoggedOnlyIfTheLocationIsPublic(t *testing.T) {
	const disabledRegion = "data \"aws_region\" \"a\" {\ncount = 0\nregion = "
	for _, test := range []struct {
		sourceType, source string
		isLogged           bool
	}{
		{"aws_region", "", false}, {"aws_availability_zones", "", false}, {"aws_region", disabledRegion + "var.a\n}", false}, {"aws_region", disabledRegion + "var.public\n}", true},
		{"aws_caller_identity", `provider "aws" { profile = var.a }`, false}, {"aws_caller_identity", "", true},
	} {
		text := addSensitiveVariable(formatResources(formatResource("aws_sns_topic.a", "delete", `"name":"contract"`, "")), "tenant-bravo")
		blocks := ""
		if strings.HasPrefix(test.source, "data") {
			blocks = `{"address":"data.aws_region.a","mode":"data","type":"aws_region"}`
		}
		text = strings.Replace(text, `"root_module":{`, `"provider_config":{"aws":{"name":"aws"}},"root_module":{"resources":[`+blocks+`],`, 1)
		text = addMembers(text, `"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_sns_topic.a","depends_on":["data.`+test.sourceType+`.a"]}]}}}`)
		if logged := formatLoggedText(readSavedPlan(t, text, test.source)); strings.Contains(logged, "contract") != test.isLogged {
			t.Errorf("with %+v, the plan logs %s", test, logged)
		}
	}
}
