package terraform

import (
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// An exempt write gets no check of tags and no claim, so it cannot outdate the evidence of other changes.
//
// Invariant: an exempt write changes no existing cloud object. A type that this file does not list needs a decision.

const bucketType = "aws_s3_bucket"

var (
	// newObjectTypes have a creation that fails or changes nothing if the object exists. That of a dashboard, an alarm, a topic or an ECS cluster overwrites it.
	newObjectTypes = newNameSet(`aws_alb_target_group aws_backup_vault aws_cloudwatch_event_bus aws_cloudwatch_log_group aws_cloudwatch_log_stream
		aws_cloudwatch_query_definition aws_db_subnet_group aws_docdb_subnet_group aws_dynamodb_table aws_ebs_volume aws_ecr_repository aws_efs_file_system
		aws_eip aws_elasticache_subnet_group aws_iam_policy aws_iam_role aws_kinesis_stream aws_kms_key aws_lambda_function aws_launch_template
		aws_lb_target_group aws_placement_group aws_redshift_subnet_group aws_route53_health_check aws_route_table aws_s3_bucket aws_secretsmanager_secret
		aws_sqs_queue aws_subnet aws_vpc azurerm_application_security_group azurerm_availability_set azurerm_resource_group azurerm_storage_account
		azurerm_subnet azurerm_virtual_network google_compute_network google_kms_key_ring google_pubsub_topic google_storage_bucket`)

	// attachingAttributes make the creation of one of newObjectTypes write to another object.
	attachingAttributes = newNameSet(`force_overwrite_replica_secret instance network_interface`)

	// bucketSettingTypes have a creation that overwrites a setting of their bucket.
	bucketSettingTypes = newNameSet(`aws_s3_bucket_public_access_block aws_s3_bucket_versioning`)
)

// changesNoExistingObject takes the names that readRequestedValues returns.
func (p *Plan) changesNoExistingObject(r *resourceChange, requestedNames []string) bool {
	switch {
	case r.isStateOnly():
		return true
	case !r.isCreation():
		return false
	case bucketSettingTypes[r.Type]:
		return p.configuresNewBucket(r)
	}
	return newObjectTypes[r.Type] && !slices.ContainsFunc(requestedNames, func(name string) bool { return attachingAttributes[name] })
}

func (r *resourceChange) isCreation() bool { return slices.Equal(r.Change.Actions, []string{"create"}) }

// configuresNewBucket reports whether setting is written only after the plan has created its bucket.
// An equal name is not enough: if the bucket exists, its creation fails, and Terraform still writes a setting that does not refer to it.
func (p *Plan) configuresNewBucket(setting *resourceChange) bool {
	name := setting.getNewValues()["bucket"]
	if name == unknownValue {
		return p.selectsNewBucket(setting)
	}
	return isKnownText(name) && slices.ContainsFunc(p.document.ResourceChanges, func(bucket resourceChange) bool {
		return bucket.Type == bucketType && bucket.ProviderName == setting.ProviderName && bucket.isCreation() &&
			findValue(bucket.Change.After, "bucket") == name && (bucket.isApplied || setting.write == nil && p.refersToBucket(setting, &bucket))
	})
}

// refersToBucket reports whether the argument bucket of setting refers to the block of bucket, in the same instance of a module.
func (p *Plan) refersToBucket(setting, bucket *resourceChange) bool {
	configured := p.findConfiguration(setting.Address)
	return configured != nil && setting.getModuleInstance() == bucket.getModuleInstance() &&
		slices.Contains(listElements(findValue(configured.Expressions, "bucket.references")), any(bucketType+"."+bucket.Name))
}

// selectsNewBucket reports whether the argument bucket is the name of an instance of a block, and the plan creates all its instances.
func (p *Plan) selectsNewBucket(setting *resourceChange) bool {
	module := instanceKey().ReplaceAllString(setting.getModuleInstance(), "")
	declared := p.declarations.arguments[blockKey{module, "resource." + setting.Type + "." + setting.Name}]
	if !p.hasDeclarations() || len(declared) != 1 || declared[0]["bucket"] == nil {
		return false
	}
	blockName, isFound := findSelectedBucket(declared[0]["bucket"].Expr), false
	for _, bucket := range slices.Concat(p.document.ResourceChanges, p.unplanned) {
		if bucket.isManaged() && bucket.Type == bucketType && bucket.Name == blockName && bucket.getModuleInstance() == setting.getModuleInstance() {
			if isFound = true; !bucket.isCreation() {
				return false
			}
		}
	}
	return isFound
}

// findSelectedBucket returns NAME if expression is the attribute id or bucket of aws_s3_bucket.NAME or aws_s3_bucket.NAME[KEY], and otherwise "".
func findSelectedBucket(expression hcl.Expression) string {
	var traversal hcl.Traversal
	switch expression := expression.(type) {
	case *hclsyntax.ScopeTraversalExpr:
		traversal = expression.Traversal
	case *hclsyntax.RelativeTraversalExpr:
		if index, isIndex := expression.Source.(*hclsyntax.IndexExpr); isIndex {
			if collection, isReference := index.Collection.(*hclsyntax.ScopeTraversalExpr); isReference {
				traversal = slices.Concat(collection.Traversal, hcl.Traversal{hcl.TraverseIndex{}}, expression.Traversal)
			}
		}
	}
	if len(traversal) == 4 && getReferenceName(traversal, 2) == "" {
		traversal = slices.Delete(slices.Clone(traversal), 2, 3)
	}
	if attribute := getReferenceName(traversal, 2); len(traversal) != 3 || traversal.RootName() != bucketType || attribute != "id" && attribute != "bucket" {
		return ""
	}
	return getReferenceName(traversal, 1)
}

var moduleInstance = compileLazily(`^(module\.[^.\[]+(` + instanceKeyPattern + `)?\.)*`)

// getModuleInstance returns the part of the address that names the module, with its instance keys. It is empty in the root module.
func (r resourceIdentity) getModuleInstance() string {
	return strings.TrimSuffix(moduleInstance().FindString(r.Address), ".")
}
