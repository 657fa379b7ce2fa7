package terraform

import (
	"fmt"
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
	checkDeletedCopies(m)
	if name := m.resource.findSensitiveName(); name != "" {
		m.err = fmt.Errorf("attribute %s in the ARN of the deleted data store is %w; first apply a plan that removes the mark", name, ErrSensitiveValue)
	} else if arn := readIdentifier(m, m.before, "arn"); arn != "" {
		m.checkRegion(arn)
		content := attributes{"created_before": m.plan.ReferenceTime.UTC().Format(time.RFC3339), "reason": m.formatReason()}
		m.addChange("data.delete", arn, content, changeTraits{})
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
