package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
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

// forceAttributes has the types whose deletion AWS refuses while they hold data, unless the provider empties them because of that attribute.
var forceAttributes = map[string]string{"aws_ecr_repository": "force_delete", "aws_s3_bucket": "force_destroy"}

// copyAttributes name the data store that another is a copy of, or is copied to.
var copyAttributes = []string{"replicate_source_db", "replication_configuration", "replication_source_identifier", "snapshot_id", "volume_id"}

// settingBlocks are the blocks of data stores that describe only the store itself. Any other, such as replica, can be data that is destroyed with it.
var settingBlocks = newNameSet(`advanced_security_options aiml_options attribute auto_tune_options blue_green_update cache_nodes cluster_config cluster_mode
	cluster_nodes cognito_options cors_rule deployment_strategy_options domain_endpoint_options ebs_options encrypt_at_rest encryption_configuration
	global_secondary_index grant identity_center_options image_scanning_configuration image_tag_mutability_exclusion_filter import_table lifecycle_policy
	lifecycle_rule listener_endpoint local_secondary_index log_delivery_configuration log_publishing_options logging master_user_secret node_group_configuration
	node_to_node_encryption object_lock_configuration off_peak_window_options on_demand_throughput point_in_time_recovery protection replication_configuration
	restore_to_point_in_time s3_import scaling_configuration server_side_encryption server_side_encryption_configuration serverless_v2_scaling_configuration
	serverlessv2_scaling_configuration size_in_bytes snapshot_options software_update_options stream_mode_details ttl versioning vpc_options warm_throughput website`)

var regionName = compileLazily(`^[a-z]+(-[a-z]+)+-\d$`)

// listRemovedBlocks returns, by attribute, the top-level blocks that the change removes or alters.
func (m *resourceMapper) listRemovedBlocks() map[string][]attributes {
	blocks := map[string][]attributes{}
	for name, value := range m.before {
		elements, _ := value.([]any)
		for _, element := range elements {
			block, isBlock := element.(attributes)
			isKept := m.isUpdate && slices.ContainsFunc(listElements(m.after[name]), func(other any) bool { return reflect.DeepEqual(other, element) })
			if isBlock && !isKept {
				blocks[name] = append(blocks[name], block)
			}
		}
	}
	return blocks
}

// listDestroyedBlocks is listRemovedBlocks for a data store, without settingBlocks.
func (m *resourceMapper) listDestroyedBlocks() map[string][]attributes {
	if !slices.Contains(dataStoreTypes, m.resource.Type) {
		return nil
	}
	blocks := m.listRemovedBlocks()
	maps.DeleteFunc(blocks, func(name string, _ []attributes) bool { return settingBlocks[name] })
	return blocks
}

// listDeviceIdentifiers returns the volume of each result of listRemovedBlocks, or else its snapshot, unless the state shows that a deletion retains it.
// An instance owns its volumes and an image its snapshots, although each has an ARN of its own.
func (m *resourceMapper) listDeviceIdentifiers() (identifiers []identifier) {
	if !IsAWSProvider(m.resource.ProviderName) {
		return nil
	}
	for name, blocks := range m.listRemovedBlocks() {
		for _, block := range blocks {
			switch {
			case !strings.HasSuffix(name, "_block_device"):
			case isKnownText(block["volume_id"]):
				if m.isUpdate || block["delete_on_termination"] != false {
					identifiers = append(identifiers, identifier{name, volumePrefix, block["volume_id"]})
				}
			case isKnownText(block["snapshot_id"]) && strings.HasPrefix(m.resource.Type, "aws_ami") && m.before["manage_ebs_snapshots"] != false:
				identifiers = append(identifiers, identifier{name, snapshotPrefix, block["snapshot_id"]})
			}
		}
	}
	return identifiers
}

// listReplicaNames returns the store's ARN in the region of each result of listDestroyedBlocks. A region that is absent or sensitive is a wildcard.
func (m *resourceMapper) listReplicaNames(hidesSensitiveValues bool) (names []string) {
	const regionField = 3
	arn, _ := m.before["arn"].(string)
	fields := strings.SplitN(arn, ":", regionField+2)
	if len(fields) < regionField+2 {
		return nil
	}
	isSensitive := func(attribute, value string) bool {
		return hidesSensitiveValues && m.isSensitiveIdentifier(identifier{attribute: attribute, value: value})
	}
	if isSensitive("arn", arn) { // listAffectedNames has a wildcard for the whole service.
		return nil
	}
	for name, blocks := range m.listDestroyedBlocks() {
		for _, block := range blocks {
			region, _ := cmp.Or(block["region_name"], block["region"]).(string)
			if fields[regionField] = region; !regionName().MatchString(region) || isSensitive(name, region) {
				fields[regionField] = "*"
			}
			names = append(names, strings.Join(fields, ":"))
		}
	}
	return names
}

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
	for _, name := range slices.Sorted(maps.Keys(m.listDestroyedBlocks())) {
		m.addGap("the deletion can also destroy the data of block %s", name)
	}
	checkDeletedCopies(m)
	m.checkUnseenData()
	if name := m.resource.findSensitiveName(); name != "" {
		m.err = fmt.Errorf("attribute %s in the ARN of the deleted data store is %w; first apply a plan that removes the mark", name, ErrSensitiveValue)
	} else if arn := readIdentifier(m, m.before, "arn"); arn != "" {
		m.checkRegion(arn)
		content := attributes{"created_before": m.plan.ReferenceTime.UTC().Format(time.RFC3339), "reason": m.formatReason()}
		m.addChange("data.delete", arn, content, changeTraits{})
	}
}

// checkUnseenData reports a gap unless data.delete covers all that the deletion destroys: data from before the reference time, under no protecting tag.
func (m *resourceMapper) checkUnseenData() {
	if name := forceAttributes[m.resource.Type]; name != "" && isEmpty(m.before[name]) {
		return
	}
	hasFinalSnapshot := isKnownText(m.before["final_snapshot_identifier"]) && isEmpty(m.before["skip_final_snapshot"])
	if !hasFinalSnapshot && m.resource.Type != "aws_ebs_snapshot" {
		m.addGap("the deletion also destroys data that is newer than its backup: stop the writers, and check that the backup has their last data")
	}
	if !m.plan.isProxied { // A tag can be newer than the plan, and the deletion is irreversible.
		m.addGap("the plan can lack a tag that protects the data: check its tags, or use 'declog apply'")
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
