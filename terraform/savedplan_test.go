package terraform_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func writeTemporaryFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// createSavedPlan returns an archive with the configuration source, and a mock of `show -json` that prints text.
func createSavedPlan(t *testing.T, text, source string) terraform.SavedPlan {
	t.Helper()
	return createArchive(t, text, map[string]string{"tfconfig/m-/main.tf": source})
}

// createArchive is createSavedPlan for any members.
func createArchive(t *testing.T, text string, members map[string]string) terraform.SavedPlan {
	t.Helper()
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for name, content := range members {
		require.Value(require.Value(archive.Create(name)).Write([]byte(content)))
	}
	require.NoError(t, archive.Close())
	return terraform.SavedPlan{Path: writeTemporaryFile(t, buffer.Bytes()), Command: []string{"sh", "-c", `cat "$0"`, writeTemporaryFile(t, addResourceBlocks(text))}}
}

func TestSavedPlanMustMatchItsJSON(t *testing.T) {
	text := formatCreation("aws_security_group_rule", sshRule+`,"cidr_blocks":["10.0.0.0/8"]`, "")
	jsonPath := writeTemporaryFile(t, append([]byte("\ufeff"), pretty.Pretty(addResourceBlocks(text))...))
	readChange := func(source string) terraform.Change {
		return require.Value(permitAll(require.Value(createSavedPlan(t, text, source).ReadMatchingPlan(t.Context(),
			jsonPath))).ListChanges(nil))[0]
	}
	if first := readChange("# first").GetDigest(); first != readChange("# first").GetDigest() || first == readChange("# second").GetDigest() {
		t.Error("changes must be equal exactly if the saved plans are")
	}
	_, err := createSavedPlan(t, strings.Replace(text, "10.0.0.0/8", "0.0.0.0/0", 1), "# first").ReadMatchingPlan(t.Context(), jsonPath)
	if err == nil || !strings.Contains(err.Error(), "is not the output") {
		t.Errorf("error for another saved plan is %v, expected a mismatch", err)
	}
}

func TestOnlyTheProvisionersOfAResourceEscalateIt(t *testing.T) {
	const values = `{` + sshRule + `,"cidr_blocks":["10.0.0.0/8"]}`
	deletion := formatPlan("aws_security_group_rule", `"actions":["delete"],"before":`+values)
	creation := addMembers(formatPlan("aws_security_group_rule", `"actions":["create"],"after":`+values),
		`"configuration":{"root_module":{"resources":[{"address":"aws_security_group_rule.a"}],"module_calls":{"other":{"module":{"resources":[
		{"address":"aws_security_group_rule.a","type":"aws_security_group_rule","name":"a","provisioners":[{}]}]}}}}}`)
	for _, test := range []struct {
		text, source string
		changeCount  int
	}{
		{deletion, `removed { from = aws_security_group_rule.a }`, 1},
		{creation, "", 1},
	} {
		changes := require.Value(readSavedPlan(t, test.text, test.source).ListChanges(nil))
		if len(changes) != test.changeCount {
			t.Errorf("source %q gives the changes %q, expected %d", test.source, summarizeChanges(changes), test.changeCount)
		}
	}
}

func TestDigestIgnoresOnlyTheOrderOfSets(t *testing.T) {
	const expression = `"configuration":{"root_module":{"module_calls":{"a":{"module":{"resources":[{"expressions":{"ingress":%s}}]}}}}}`
	for members, isSet := range map[string]bool{
		fmt.Sprintf(expression, `{"references":[%s]}`):                    true,
		`"relevant_attributes":[%s]`:                                      true,
		fmt.Sprintf(expression, `{"constant_value":{"references":[%s]}}`): false,
		`"variables":{"a":{"value":{"references":[%s]}}}`:                 false,
	} {
		formatOrder := func(elements string) string {
			return addMembers(formatCreation("aws_example", "", ""), fmt.Sprintf(members, elements))
		}
		first, second := formatOrder(`"var.a","var.bb"`), formatOrder(`"var.bb","var.a"`)
		_, err := createSavedPlan(t, first, "").ReadMatchingPlan(t.Context(), writeTemporaryFile(t, addResourceBlocks(second)))
		if isEqual := listChanges(t, first)[0].GetDigest() == listChanges(t, second)[0].GetDigest(); isEqual != isSet || (err == nil) != isSet {
			t.Errorf("two orders of %s give equal digests: %t, and the error %v", members, isEqual, err)
		}
	}
}

func TestOnlyASavedPlanMayOmitAPendingDeletion(t *testing.T) {
	text := addMembers(formatCreation("aws_example", "", ""), `"prior_state":{"values":{"root_module":{"resources":[{"address":"aws_example.legacy"}]}}}`)
	if _, err := terraform.ParsePlan(strings.NewReader(text)); err == nil {
		t.Error("ParsePlan accepts JSON that omits a deletion")
	}
	_, err := createSavedPlan(t, text, "").ReadMatchingPlan(t.Context(), writeTemporaryFile(t, addResourceBlocks(text)))
	require.NoError(t, err)
}

func TestSavedPlanMustNotChangeDuringShow(t *testing.T) {
	saved := createSavedPlan(t, formatCreation("aws_example", "", ""), "")
	saved.Command[2] += `; echo other > "$4"`
	if _, err := saved.ReadPlan(t.Context()); err == nil || !strings.Contains(err.Error(), "changed during") {
		t.Errorf("error is %v, expected a changed file", err)
	}
}

func TestEphemeralResourceWithAnEffectEscalates(t *testing.T) {
	const text = `{"format_version":"1.2","planned_values":{}}`
	for resourceType, isExpected := range map[string]bool{"aws_lambda_invocation": true, "aws_ssm_parameter": false} {
		fromSource := listSavedChanges(t, createSavedPlan(t, text, fmt.Sprintf(`ephemeral %q "a" {}`, resourceType)))
		fromJSON := listChanges(t, addMembers(text, fmt.Sprintf(`"configuration":{"root_module":{"resources":[{"address":"ephemeral.%s.a","mode":"ephemeral","type":%[1]q}]}}`, resourceType)))
		if hasEscalation(fromSource) != isExpected || hasEscalation(fromJSON) != isExpected {
			t.Errorf("%s gives the changes %q from the source and %q from the JSON", resourceType, summarizeChanges(fromSource), summarizeChanges(fromJSON))
		}
	}
}
