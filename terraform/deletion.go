package terraform

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// dataStoreTypes hold data that their deletion destroys or makes unreadable. Each has the attribute arn.
var dataStoreTypes = []string{
	"aws_cloudwatch_log_group", "aws_db_instance", "aws_docdb_cluster", "aws_dynamodb_table", "aws_ebs_snapshot",
	"aws_ebs_volume", "aws_ecr_repository", "aws_efs_file_system", "aws_elasticache_cluster",
	"aws_elasticache_replication_group", "aws_kinesis_stream", "aws_opensearch_domain", "aws_rds_cluster",
	"aws_redshift_cluster", "aws_s3_bucket", "aws_secretsmanager_secret", "aws_sqs_queue",
}

// protectionAttributes show that someone meant to keep the data. The provider can override some, as with force_destroy.
var protectionAttributes = []string{"deletion_protection", "deletion_protection_enabled", "object_lock_configuration", "object_lock_enabled"}

// copyAttributes name the data store that another is a copy of, or is copied to.
var copyAttributes = []string{"replicate_source_db", "replication_configuration", "replication_source_identifier", "snapshot_id", "volume_id"}

var tagAttributes = []string{"tags", "tags_all"}

// addDeletionChange requires a backup that is no older than the reference time.
func addDeletionChange(m *resourceMapper) {
	if m.after != nil {
		m.addGap("no domain covers the creation or update of a data store")
	}
	if m.before == nil || m.isUpdate {
		return
	}
	for _, name := range protectionAttributes {
		if !isEmpty(m.before[name]) {
			m.addGap("attribute %s protects the data", name)
		}
	}
	for _, name := range tagAttributes {
		for key, value := range readAttribute[attributes](m, m.before, name) {
			if isProtectionTag(key, value) {
				m.addGap("a tag may protect the data")
			}
		}
	}
	checkDeletedCopies(m)
	loggableARN := readIdentifier(m, m.before, "arn")
	if loggableARN != "" {
		m.checkRegion(loggableARN)
	}
	if arn, _ := findValue(m.resource.Change.Before, "arn").(string); arn != "" {
		content := attributes{"created_before": m.plan.ReferenceTime.UTC().Format(time.RFC3339), "reason": m.formatReason()}
		m.addChange("data.delete", arn, content, changeTraits{isSensitive: loggableARN == ""})
	}
}

// checkDeletedCopies reports a gap if the plan also deletes the source or the replica of a data store.
func checkDeletedCopies(m *resourceMapper) {
	for _, name := range copyAttributes {
		if isEmpty(m.before[name]) {
			continue
		}
		references := string(m.encodeJSON(findValue(m.resource.Change.Before, name)))
		for _, other := range m.plan.document.ResourceChanges {
			if other.Address == m.resource.Address || !deletesData(other) {
				continue
			}
			for _, key := range []string{"arn", "id", "identifier"} {
				if id, _ := findValue(other.Change.Before, key).(string); id != "" && strings.Contains(references, strconv.Quote(id)) {
					m.addGap("the plan also deletes %s, and one may be the backup of the other", other.Address)
				}
			}
		}
	}
}

func deletesData(r resourceChange) bool {
	return slices.Contains(dataStoreTypes, r.Type) && slices.Contains(r.Change.Actions, "delete")
}
