package terraform

import "time"

// dataStoreTypes hold data that their deletion destroys or makes unreadable. Each has the attribute arn.
var dataStoreTypes = []string{
	"aws_cloudwatch_log_group", "aws_db_instance", "aws_docdb_cluster", "aws_dynamodb_table", "aws_ebs_snapshot",
	"aws_ebs_volume", "aws_ecr_repository", "aws_efs_file_system", "aws_elasticache_cluster",
	"aws_elasticache_replication_group", "aws_kinesis_stream", "aws_opensearch_domain", "aws_rds_cluster",
	"aws_redshift_cluster", "aws_s3_bucket", "aws_secretsmanager_secret", "aws_sqs_queue",
}

// mapDataStore requires a backup that is no older than the plan.
func mapDataStore(m *resourceMapper, before, after attributes) {
	if after != nil {
		m.addGap("no domain covers the creation or update of a data store")
		return
	}
	if m.planTime.IsZero() {
		m.addGap("the plan has no timestamp, which a deletion needs")
	} else if arn := readIdentifier(m, before, "arn"); arn != "" {
		m.addChange("data.delete", arn, attributes{"created_before": m.planTime.UTC().Format(time.RFC3339), "reason": m.formatReason()})
	}
}
