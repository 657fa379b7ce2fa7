package terraform

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Only a claimed decision outdates the evidence of other changes. So a change is exempt only if no policy's evidence can depend on it.
// The tables list what is independent of the shipped policies' backups, roles and public rules. A missing type needs a decision.
var (
	// independentTypes can hold no backup, and configure no role, data store or security group.
	independentTypes = strings.Fields(`aws_acm_* aws_alb* aws_appautoscaling_* aws_cloudfront_* aws_cloudwatch_composite_alarm aws_cloudwatch_dashboard
		aws_cloudwatch_event_bus aws_cloudwatch_metric_alarm aws_cloudwatch_query_definition aws_db_subnet_group aws_docdb_subnet_group aws_ecs_* aws_eip
		aws_elasticache_subnet_group aws_lb* aws_placement_group aws_redshift_subnet_group aws_route53_health_check aws_route53_record aws_route53_zone
		aws_route_table aws_s3_bucket_public_access_block aws_subnet aws_wafv2_* azurerm_application_security_group azurerm_availability_set
		azurerm_dns_* azurerm_subnet azurerm_virtual_network google_compute_network google_dns_record_set google_monitoring_*`)

	// newObjectTypes are independent only in their creation, which neither overwrites nor expires existing data.
	newObjectTypes = strings.Fields(`aws_backup_vault aws_cloudwatch_log_group aws_cloudwatch_log_stream aws_db_instance aws_dynamodb_table aws_ebs_volume
		aws_ecr_repository aws_efs_file_system aws_iam_policy aws_iam_role aws_instance aws_kinesis_stream aws_kms_key aws_lambda_function aws_launch_template
		aws_rds_cluster aws_s3_bucket aws_secretsmanager_secret aws_sns_topic aws_sqs_queue aws_vpc azurerm_resource_group
		azurerm_storage_account google_kms_key_ring google_pubsub_topic google_storage_bucket`)

	// storedObjectTypes have tags that a lifecycle rule can select, so that a new tag can delete a backup.
	storedObjectTypes = []string{"aws_s3_bucket_object", "aws_s3_object*"}

	// shippedDependencies has the depends_on of each domain that the tables account for.
	shippedDependencies = map[string]string{domains.Access: "{role}", domains.Deletion: "{location}/..", domains.Firewall: "{resource}#public"}
)

// ErrExemptDependency means that a policy requires evidence that an exempt change can outdate.
var ErrExemptDependency = errors.New("an exempt change cannot outdate evidence")

// mayOutdateEvidence reports whether the evidence of a shipped policy can depend on the change.
func (p *Plan) mayOutdateEvidence(r *resourceChange) bool {
	actions := strings.Join(r.Change.Actions, ",")
	changesOnlyMetadata := actions == "update" && !r.mayHaveAttestedTags() && !slices.ContainsFunc(r.listChangedAttributes(), func(name string) bool {
		return !slices.Contains(metadataAttributes, name) && !strings.HasSuffix(name, "labels")
	})
	if changesOnlyMetadata || r.isStateOnly() || matchesAny(independentTypes, r.Type) || actions == "create" && matchesAny(newObjectTypes, r.Type) {
		return false
	}
	if r.Type == "aws_s3_bucket_versioning" && actions == "create" { // It overwrites the setting of an existing bucket.
		status := findValue(r.getNewValues(), "versioning_configuration.0.status")
		return status != nil && status != "Enabled"
	}
	mapping, isMapped := findResourceType(r)
	_, isFirewall := firewallTypes[r.Type]
	return !isFirewall || !isMapped || r.Change.After != nil && p.mayAddPublicRule(r, mapping)
}

// mayHaveAttestedTags reports whether evidence can depend on a tag of the resource, whatever its key. An attestor's hold_keys,
// which the gate does not know, can name any tag of a bucket with the S3 API, and any label of a Kubernetes object.
func (r *resourceChange) mayHaveAttestedTags() bool {
	return matchesAny(storedObjectTypes, r.Type) || strings.HasSuffix(r.Type, "_bucket") || strings.HasPrefix(r.Type, "kubernetes_")
}

func (p *Plan) mayAddPublicRule(r *resourceChange, mapping resourceType) bool {
	m := &resourceMapper{plan: &planMapper{Plan: p}, resource: r}
	isPublic := slices.ContainsFunc(mapping.readEffects(m, r.getNewValues()).rules, firewallRule.isPublicIngress)
	hasUnknownRule := slices.ContainsFunc(slices.Concat(cidrAttributes, []string{"ingress", "type", "protocol", "ip_protocol", "from_port", "to_port"}),
		func(name string) bool { return hasUnknown(r.getNewValues()[name]) && p.mayConfigure(r, name) })
	hasPrefixList := slices.ContainsFunc(slices.Concat(listElements(r.getNewValues()["ingress"]), []any{r.getNewValues()}), func(element any) bool {
		rule, _ := element.(attributes)
		return !isEmpty(rule["prefix_list_id"]) || !isEmpty(rule["prefix_list_ids"])
	})
	return isPublic || hasUnknownRule || hasPrefixList
}

// checkDependencies returns ErrExemptDependency if a dependency that one of policies requires, other than a shipped one, can name an exempt resource.
func (w *Workspace) checkDependencies(policies []*pb.Policy) error {
	for _, policy := range policies {
		for _, obligation := range policy.GetObligations() {
			for _, template := range obligation.GetDependsOn() {
				if shippedDependencies[policy.GetDomain()] == template {
					continue
				}
				for _, references := range w.references {
					if references.isExempt && !references.resource.isStateOnly() && references.mayMatchDependency(template) {
						return references.resource.wrapError(fmt.Errorf("%w, but obligation %s of domain %s depends on %q, which can name the resource; "+
							"remove its exemption, or begin the dependency with a constant that excludes it", ErrExemptDependency, obligation.GetName(), policy.GetDomain(), template))
					}
				}
			}
		}
	}
	return nil
}

// mayMatchDependency compares the resource with the constant prefix of template, as it would be compared with a restriction.
func (r *resourceReferences) mayMatchDependency(template string) bool {
	pattern, _, _ := strings.Cut(template, "#")
	if strings.HasSuffix(pattern, "/..") { // It also depends on each enclosing resource.
		pattern = pattern[:strings.IndexByte(pattern, '/')] + "{"
	}
	if prefix, _, hasMember := strings.Cut(pattern, "{"); hasMember {
		pattern = prefix + "*"
	}
	return r.findRestrictedReference(&pb.RestrictionRecord{Restriction: &pb.Restriction{Resource: pattern}}) != ""
}

func listPolicies(state governance.State) []*pb.Policy {
	if state.Log == nil {
		return nil
	}
	return state.Log.Configuration.GetPolicies()
}
