package terraform_test

import (
	"slices"
	"testing"
)

const (
	newerDataGap = "the deletion also destroys data that is newer than its backup: stop the writers, and check that the backup has their last data"
	unseenTagGap = "the plan can lack a tag that protects the data: check its tags, or use 'declog apply'"
)

// L13, L7.
func TestDeletionCommitsOnlyIfItDestroysNoUnseenData(t *testing.T) {
	for _, test := range []struct {
		resourceType, values          string
		keepsNewerData, isOnlyIfEmpty bool
	}{
		{"aws_s3_bucket", `"force_destroy":false`, true, true},
		{"aws_s3_bucket", `"force_destroy":true`, false, false},
		{"aws_ecr_repository", `"force_delete":null`, true, true},
		{"aws_ecr_repository", `"force_delete":true`, false, false},
		{"aws_db_instance", `"final_snapshot_identifier":"a","skip_final_snapshot":false`, true, false},
		{"aws_db_instance", `"final_snapshot_identifier":"a","skip_final_snapshot":true`, false, false},
		{"aws_elasticache_cluster", `"final_snapshot_identifier":""`, false, false},
		{"aws_ebs_snapshot", `"id":"a"`, true, false},
		{"aws_cloudwatch_log_group", `"id":"a"`, false, false},
	} {
		resource := formatResource(test.resourceType+".a", "delete", `"arn":"arn:aws:service:r:`+otherAccount+`:a",`+test.values, "")
		gated, applied := listChanges(t, formatResources(resource)), createApplication(t, "", resource).Workspace.Changes
		gaps := gated[len(gated)-1].Gaps
		if gated[0].GetAction() != "data.delete" || slices.Contains(gaps, newerDataGap) == test.keepsNewerData || hasEscalation(gated) == test.isOnlyIfEmpty {
			t.Errorf("%+v gives the gate the changes %q", test, summarizeChanges(gated))
		}
		if applied[0].GetAction() != "data.delete" || hasEscalation(applied) == test.keepsNewerData {
			t.Errorf("%+v gives an application the changes %q", test, summarizeChanges(applied))
		}
	}
}

// L13: the file system has grown after the plan, so the approved backup lacks data.
func TestDeletionIsBlockedIfItsStoreHasGainedData(t *testing.T) {
	const arn = `"arn":"arn:aws:elasticfilesystem:r:1:file-system/fs-1"`
	const prior = arn + `,"size_in_bytes":[{"value":1}]`
	resource, write := formatResource("aws_efs_file_system.a", "delete", prior, ""), newWrite("aws_efs_file_system", prior, "")
	applyWrite(createApplication(t, "", resource), write)
	write.ReadObject = func(string) (object, error) { return parseObject(arn + `,"size_in_bytes":[{"value":2}]`), nil }
	checkBlockedWrite(t, createApplication(t, "", resource), write, "size_in_bytes changed")
}
