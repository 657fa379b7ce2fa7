package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

func checkRestricted(t *testing.T, plan *terraform.Plan, pattern, action string, isExpected bool) {
	t.Helper()
	workspace := require.Value(terraform.CreateWorkspace(t.TempDir(), plan))
	if err := workspace.CheckRestrictions(newRestrictedState(pattern, strings.Fields(action)...)); errors.Is(err, verify.ErrRestricted) != isExpected {
		t.Errorf("restriction %s %s gives error %v for %q, expected restricted = %t", pattern, action, err, summarizeChanges(workspace.Changes), isExpected)
	}
}

// V5-77.
func TestRestrictionOfAReplicaCoversItsDestruction(t *testing.T) {
	for _, test := range []struct{ resourceType, arn, block, replicaRegion string }{
		{"aws_dynamodb_table", "arn:aws:dynamodb:%s:1:table/orders", `"replica":[{"region_name":"us-east-1"}]`, "us-east-1"},
		{"aws_secretsmanager_secret", "arn:aws:secretsmanager:%s:1:secret:db-AbC123", `"replica":[{"region":"us-east-1"}]`, "us-east-1"},
		{"aws_sqs_queue", "arn:aws:sqs:%s:1:jobs", `"future_mirror":[{"site":"a"}]`, ""},
	} {
		store := fmt.Sprintf(`"arn":"`+test.arn+`"`, "r")
		replicated, address := store+","+test.block, test.resourceType+".a"
		for values, isExpected := range map[string]bool{store + `,"server_side_encryption":[{"enabled":true}]`: false, replicated: true} {
			if gaps := mapLastChange(formatResources(formatResource(address, "delete", values, ""))).Gaps; strings.Contains(fmt.Sprint(gaps), "the data of block") != isExpected {
				t.Errorf("the deletion of %s has the gaps %q", values, gaps)
			}
		}
		for resource, destroysReplica := range map[string]bool{
			formatResource(address, "delete", replicated, ""): true, formatResource(address, "update", replicated, store): true,
			formatResource(address, "update", replicated, replicated+`,"tags":{"a":"b"}`): false,
		} {
			change := mapLastChange(formatResources(resource))
			for region, isExpected := range map[string]bool{"us-east-1": destroysReplica, "us-west-2": destroysReplica && test.replicaRegion == ""} {
				if isRestricted(change, fmt.Sprintf(test.arn, region), "data.delete") != isExpected {
					t.Errorf("%s affects %s, expected restricted = %t in %s", resource, getDescription(change, "affects"), isExpected, region)
				}
			}
		}
	}
}

func TestRestrictionOfAMemberClusterCoversTheDeletionOfItsGroup(t *testing.T) {
	const prefix = "arn:aws:elasticache:r:" + otherAccount
	text := formatResources(formatResource("aws_elasticache_replication_group.a", "delete", `"arn":"`+prefix+`:replicationgroup:a","member_clusters":["m-001"]`, ""))
	checkRestricted(t, parsePlan(text), prefix+":cluster:m-001", "data.delete", true)
	checkRestricted(t, parsePlan(text), prefix+":cluster:other", "data.delete", false)
}

// The plan is the one after `terraform state mv module.payments.aws_s3_bucket.a aws_s3_bucket.a`.
func TestRestrictionOfAnAddressPrefixCoversAnObjectThatLeftIt(t *testing.T) {
	deletion := formatResources(formatResource("aws_s3_bucket.a", "delete", `"arn":"arn:aws:s3:::a"`, ""))
	checkRestricted(t, parsePlan(deletion), "terraform/module.payments*", "", true)
	checkRestricted(t, parsePlan(deletion), "terraform/module.payments*", "data.delete", true)
	checkRestricted(t, parsePlan(deletion), "terraform/module.payments*", "access.grant", false)
	checkRestricted(t, parsePlan(formatResources(formatResource("aws_s3_bucket.a", "create", "", `"bucket":"a"`))), "terraform/module.payments*", "", false)
}

// L8: the restriction of an address can be placed, and covers each existing object of the service that can have had that address.
func TestRestrictionOfAnAddressCoversAnObjectThatLeftIt(t *testing.T) {
	deletion := formatResources(formatResource("aws_db_instance.renamed", "delete", `"arn":"arn:aws:rds:r:1:db:a"`, ""))
	for address, isCovered := range map[string]bool{
		"aws_db_instance.a": true, `module.m["a.b"].aws_db_instance.a[0]`: true, "aws_rds_cluster_instance.a": true, "aws_cloudcontrolapi_resource.a": true,
		"module.aws_s3_bucket.*": true, "aws_s*": true, "aws_s3_bucket.a": false, `module.m["a.b"].aws_s3_bucket.*`: false,
	} {
		checkRestricted(t, parsePlan(deletion), "terraform/"+address, "", isCovered)
	}
}

// V5-78.
func TestRestrictionOfAKindCoversItsNewObjects(t *testing.T) {
	group := formatResource("aws_security_group.a", "create", "", `"vpc_id":"vpc-1","ingress":[{`+formatIngress("10.0.0.0/8", 22, 22)+`}]`, `"after_unknown":{"id":true,"arn":true}`)
	bucket := formatResource("aws_s3_bucket.a", "create", "", `"bucket_prefix":"logs-"`, `"after_unknown":{"bucket":true,"arn":true}`)
	role := formatResource("aws_iam_role.a", "create", "", `"name_prefix":"ci-"`, `"after_unknown":{"name":true,"arn":true}`)
	for _, test := range []struct {
		resource, pattern string
		isCovered         bool
	}{
		{group, "security-group/*", true}, {group, "arn:aws:ec2:*", true}, {group, "security-group/sg-1", false}, {group, "arn:aws:ec2:r:" + otherAccount + ":security-group/sg-1", false},
		{bucket, "bucket/*", true}, {bucket, "arn:aws:s3:::logs-*", true}, {bucket, "bucket/invoices*", false}, {role, "role/*", true}, {role, "role/deploy", false},
	} {
		if change := mapLastChange(formatResources(test.resource)); isRestricted(change, test.pattern) != test.isCovered {
			t.Errorf("change affects %s, expected covered = %t by %s", getDescription(change, "affects"), test.isCovered, test.pattern)
		}
	}
}

func TestAllValuesOfAMappedChangeAreComparedWithRestrictions(t *testing.T) {
	const vpc, key = "arn:aws:ec2:r:1:vpc/vpc-1", "arn:aws:kms:r:1:key/k"
	group := formatResources(formatResource("aws_security_group.a", "create", "", `"vpc_id":"vpc-1","ingress":[{`+formatIngress("10.0.0.0/8", 22, 22)+`}]`))
	checkRestricted(t, parsePlan(group), vpc, "", true)
	checkRestricted(t, parsePlan(group), vpc+"0", "", false)
	checkRestricted(t, parsePlan(formatResources(formatResource(ruleType+".a", "create", "", formatIngress("10.0.0.0/8", 22, 22)))), "kubernetes-object/ingress/*", "", false)
	deletion := formatResources(formatResource("aws_ebs_volume.a", "delete", `"arn":"arn:aws:ec2:r:1:volume/a","kms_key_id":"`+key+`"`, ""))
	checkRestricted(t, parsePlan(deletion), key, "data.delete", false)
}

// V5-78: making a value unknown, or adding an exemption, never turns a block into a pass.
func TestUnknownValueOrExemptionEvadesNoRestriction(t *testing.T) {
	for _, test := range []struct{ resourceType, attribute, value, pattern string }{
		{"aws_subnet", "vpc_id", "vpc-1", "arn:aws:ec2:r:1:vpc/vpc-1"},
		{"aws_s3_bucket", "bucket", "logs", "bucket/logs"},
		{"aws_s3_bucket", "bucket_prefix", "logs-", "bucket/logs-*"},
		{"aws_cloudwatch_log_stream", "log_group_name", "audit", "arn:aws:logs:r:" + otherAccount + ":log-group:audit"},
		{"aws_sqs_queue", "kms_master_key_id", "arn:aws:kms:r:1:key/k", "arn:aws:kms:r:1:key/k"},
		{"aws_db_subnet_group", "future_parent", "db-1", "arn:aws:rds:r:1:db:db-1"},
	} {
		values, source := fmt.Sprintf(`"region":"r",%q:%q`, test.attribute, test.value), fmt.Sprintf(`resource %q "a" { %s = local.value }`, test.resourceType, test.attribute)
		for variant := range 4 {
			isUnknown, isExempt := variant&1 != 0, variant&2 != 0
			resource := formatResource(test.resourceType+".a", "create", "", values)
			if isUnknown {
				resource = formatResource(test.resourceType+".a", "create", "", `"region":"r"`, fmt.Sprintf(`"after_unknown":{%q:true}`, test.attribute))
			}
			plan := readSavedPlan(t, formatResources(resource), source)
			if isExempt {
				plan.Exemptions = exemptEverything
			}
			if workspace, err := terraform.CreateWorkspace(t.TempDir(), plan); !errors.Is(err, terraform.ErrUnknownValue) && workspace.CheckRestrictions(newRestrictedState(test.pattern)) == nil {
				t.Errorf("%+v passes the gate with unknown = %t and exempt = %t", test, isUnknown, isExempt)
			}
			application := require.Value(terraform.CreateApplication(t.TempDir(), plan))
			step := require.Value(application.BeginWrite(newWrite(test.resourceType, "", values)))
			for pattern, isExpected := range map[string]bool{test.pattern: true, "arn:aws:kinesis:r:1:stream/other": false} {
				err := application.Workspace.CheckRestrictions(newRestrictedState(pattern))
				if err == nil && step.Workspace != nil {
					err = step.Workspace.CheckRestrictions(newRestrictedState(pattern))
				}
				if (err != nil) != isExpected {
					t.Errorf("%+v with unknown = %t and exempt = %t: apply gives error %v under %s", test, isUnknown, isExempt, err, pattern)
				}
			}
		}
	}
}

// L7.
func TestEnvironmentThatHidesTagsIsRefused(t *testing.T) {
	directory, text := t.TempDir(), formatResources(formatResource("aws_s3_bucket.a", "delete", `"arn":"arn:aws:s3:::a"`, ""))
	for _, name := range []string{"TF_AWS_IGNORE_TAGS_KEYS", "TF_AWS_IGNORE_TAGS_KEY_PREFIXES"} {
		t.Setenv(name, "legal")
		_, gateErr := terraform.CreateWorkspace(directory, parsePlan(text))
		_, applyErr := terraform.CreateApplication(directory, readSavedPlan(t, text, ""))
		if !strings.Contains(fmt.Sprint(gateErr), name) || !strings.Contains(fmt.Sprint(applyErr), name) {
			t.Errorf("errors are %v and %v, expected both to name %s", gateErr, applyErr, name)
		}
		recorded := parsePlan(text)
		recorded.AllowsAnyAge = true
		require.Value(terraform.OpenWorkspace(directory, recorded))
		t.Setenv(name, "")
		require.Value(terraform.CreateWorkspace(directory, parsePlan(text)))
	}
}

// V5-149.
func TestConnectionOfAProvisionerMustBeConstant(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"description":"a"`), "", `{"address":"aws_security_group_rule.a","provisioners":[{"type":"remote-exec"}]}`)
	checkOutcome(t, text, "blocked")
	for connection, expected := range map[string]string{
		`host = "db"`: "escalated", "host = \"db\"\nprivate_key = var.key": "escalated", "host = self.id": "blocked", "host = \"db\"\nscript_path = local.path": "blocked",
	} {
		block := "connection {\n" + connection + "\n}\n"
		for _, body := range []string{block + `provisioner "remote-exec" { on_failure = continue }`, "provisioner \"remote-exec\" {\n" + block + "}"} {
			checkSavedOutcome(t, text, "resource \"aws_security_group_rule\" \"a\" {\n"+body+"\n}", expected)
		}
	}
	checkSavedOutcome(t, text, "", "blocked", "m-/a.tf.json", `{"resource":{"aws_security_group_rule":{"a":{"provisioner":{"remote-exec":{"connection":{"host":"${self.id}"}}}}}}}`)
}

// V5-180.
func TestCreationThatAdoptsAnObjectIsCoveredByTheRestrictionOfEachOne(t *testing.T) {
	const prefix = "arn:aws:ec2:r:" + otherAccount + ":"
	for resourceType, name := range map[string]string{
		"security_group": "security-group/sg-1", "vpc": prefix + "vpc/vpc-1", "subnet": prefix + "subnet/subnet-1",
		"route_table": prefix + "route-table/rtb-1", "network_acl": prefix + "network-acl/acl-1",
	} {
		for typePrefix, isCovered := range map[string]bool{"aws_default_": true, "aws_": false} {
			resource := formatResource(typePrefix+resourceType+".a", "create", "", `"region":"r"`, `"after_unknown":{"id":true,"arn":true}`)
			var workspace *terraform.Workspace
			if typePrefix+resourceType == defaultGroupType {
				workspace = require.Value(beginAdoption(t, "vpc-new")).Workspace
			} else {
				workspace = createApplication(t, "", resource).Workspace
			}
			err := workspace.CheckRestrictions(newRestrictedState(name))
			if change := workspace.Changes[0]; (err != nil) != isCovered || isRestricted(change, name) != isCovered || isRestricted(change, "bucket/a") {
				t.Errorf("%s%s affects %s with error %v under %s, expected covered = %t", typePrefix, resourceType, getDescription(change, "affects"), err, name, isCovered)
			}
		}
	}
}

// V5-302.
func TestHoldOnAVolumeOrSnapshotCoversTheObjectThatOwnsIt(t *testing.T) {
	const volume, snapshot = "arn:aws:ec2:r:" + otherAccount + ":volume/vol-1", "arn:aws:ec2:r::snapshot/snap-1"
	formatDevice := func(name string, isDeleted bool) string {
		return fmt.Sprintf(`"arn":"arn:aws:ec2:r:1:instance/i-1",%q:[{"volume_id":"vol-1","snapshot_id":"snap-1","delete_on_termination":%t}]`, name, isDeleted)
	}
	const secret = "arn:aws:secretsmanager:r:1:secret:rds"
	const image = `"arn":"arn:aws:ec2:r::image/ami-1","ebs_block_device":[{"snapshot_id":"snap-1","delete_on_termination":false}]`
	root, retained := formatDevice("root_block_device", true), formatDevice("ebs_block_device", false)
	for resource, covered := range map[string]string{
		formatResource("aws_instance.a", "delete", root, ""):                                                                                 volume,
		formatResource("aws_instance.a", "create,delete", root, `"ami":"a"`):                                                                 volume,
		formatResource("aws_spot_instance_request.a", "delete", formatDevice("ebs_block_device", true), ""):                                  volume,
		formatResource("aws_instance.a", "update", retained, formatDevice("ebs_block_device", true)):                                         volume,
		formatResource("aws_instance.a", "update", root, root+`,"instance_type":"a"`):                                                        "",
		formatResource("aws_instance.a", "delete", retained, ""):                                                                             "",
		formatResource("aws_ami_copy.a", "delete", image+`,"manage_ebs_snapshots":true`, ""):                                                 snapshot,
		formatResource("aws_db_instance.a", "delete", `"arn":"arn:aws:rds:r:1:db:a","master_user_secret":[{"secret_arn":"`+secret+`"}]`, ""): secret,
		formatResource("aws_ami.a", "delete", image+`,"manage_ebs_snapshots":false`, ""):                                                     "",
	} {
		for _, name := range []string{volume, snapshot, secret} {
			checkRestricted(t, parsePlan(formatResources(resource)), name, "data.delete", name == covered)
			if change := mapLastChange(formatResources(resource)); isRestricted(change, name, "data.delete") != (name == covered) {
				t.Errorf("%s affects %s, expected only %q", resource, getDescription(change, "affects"), covered)
			}
		}
	}
}

// V5-302.
func TestHoldCoversOnlyTheChangesThatCanDeleteItsSecretOrSnapshot(t *testing.T) {
	const secret, snapshot, arn = "arn:aws:secretsmanager:r:1:secret:managed", "arn:aws:ec2:r::snapshot/snap-1", `"arn":"arn:aws:service:r:1:a",`
	const database, warehouse = arn + `"master_user_secret":[{"secret_arn":"` + secret + `"}]`, arn + `"master_password_secret_arn":"` + secret + `"`
	const managedDatabase, managedWarehouse = database + `,"manage_master_user_password":true`, warehouse + `,"manage_master_password":true`
	for resource, covered := range map[string]string{
		formatResource("aws_db_instance.a", "update", managedDatabase, database):                                        secret,
		formatResource("aws_db_instance.a", "update", managedDatabase, managedDatabase+`,"port":1`):                     "",
		formatResource("aws_redshift_cluster.a", "delete", managedWarehouse, ""):                                        secret,
		formatResource("aws_redshift_cluster.a", "update", managedWarehouse, warehouse):                                 secret,
		formatResource("aws_redshift_cluster.a", "update", managedWarehouse, managedWarehouse+`,"port":1`):              "",
		formatResource("aws_cloudwatch_event_connection.a", "delete", arn+`"secret_arn":"`+secret+`"`, ""):              secret,
		formatResource("aws_db_instance.a", "delete", arn+`"domain_auth_secret_arn":"`+secret+`"`, ""):                  "",
		formatResource("aws_launch_configuration.a", "delete", arn+`"ebs_block_device":[{"snapshot_id":"snap-1"}]`, ""): "",
	} {
		for _, name := range []string{secret, snapshot} {
			if change := mapLastChange(formatResources(resource)); isRestricted(change, name, "data.delete") != (name == covered) {
				t.Errorf("%s affects %s, expected only %q", resource, getDescription(change, "affects"), covered)
			}
		}
	}
}
