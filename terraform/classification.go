package terraform

import "strings"

// An attribute is in one of three classes. The names apply to every resource type, and within the blocks of a listed attribute.
//
//	class         in the log    configured as unknown   marked as sensitive
//	listed        clear text    error                   error
//	inert         keyed digest  permitted               permitted
//	unclassified  keyed digest  error                   permitted
//
// A change of an unclassified attribute never commits without operators: no resourceType accounts for one.
var (
	// listedAttributes decide access, exposure or deletion, or identify the resource. Booleans are listed too.
	listedAttributes = newNameSet(`
		account_id arn availability_zone bucket bucket_prefix cluster_identifier engine engine_version function_name id identifier
		instance_class instance_type location name name_prefix owner_id project region resource_arn resource_group_name runtime type

		access_control_policy acl action actions authorization authorization_type effect grant grantee grantee_principal group groups
		iam_instance_profile identifiers inline_policy managed_policy_arns member members not_actions not_principals not_resources
		object_ownership operations permission permissions permissions_boundary policy_arn policy_arns principal principal_arn
		principal_id principals resources role role_arn role_definition_name roles scope source_account source_arn statement uri user users
		condition override_policy_documents source_policy_documents

		access allow cidr_block cidr_blocks cidr_ipv4 cidr_ipv6 destination_cidr_block destination_ipv6_cidr_block destination_port_range
		destination_port_ranges direction egress from_port gateway_id ingress ip_protocol ipv6_cidr_block ipv6_cidr_blocks nat_gateway_id
		network_acl_id port ports prefix_list_id prefix_list_ids protocol public_access_cidrs referenced_security_group_id route
		route_table_id rule_action rule_no rule_number security_group_id security_group_ids security_group_rule_id security_groups
		source_address_prefix source_address_prefixes source_ranges source_security_group_id subnet_id subnet_ids to_port vpc_config vpc_id
		vpc_security_group_ids cidr entry

		backup_retention_period days deletion_window_in_days expiration kms_key_arn kms_key_id noncurrent_days noncurrent_version_expiration
		recovery_window_in_days retention_in_days retention_period rule snapshot_id status versioning_configuration volume_id`)

	// policyAttributes are listed attributes whose text is an IAM policy document.
	policyAttributes = newNameSet(`access_policies access_policy assume_role_policy inline_policy policy policy_document resource_policy`)

	// inertAttributes are labels and credentials, which by themselves grant, expose and delete nothing.
	// checkProtection reads the restrictions in tags and descriptions.
	inertAttributes = newNameSet(`comment description effective_labels labels tags tags_all terraform_labels timeouts
		auth_token master_password password private_key secret_binary secret_string`)

	// stateOnlyProviders have resources that exist only in the state, so all their attributes are inert.
	stateOnlyProviders = newNameSet(`terraform.io/builtin/terraform hashicorp/null hashicorp/random hashicorp/time hashicorp/tls`)
)

// listedConditionKey matches the keys of an IAM condition whose values are listed. Others, such as sts:ExternalId, can be secrets.
var listedConditionKey = compileLazily(`(?i)^(aws:(CurrentTime|EpochTime|MultiFactorAuth(Age|Present)|(Principal|Resource|Source)(Account|Arn|OrgID|OrgPaths|Owner)|` +
	`RequestedRegion|SecureTransport|(Vpc)?SourceIp|SourceVpce?)|iam:PassedToService|kms:(CallerAccount|ViaService)|s3:(prefix|x-amz-acl)|[^:]+\.[^:]+:(aud|sub))$`)

func newNameSet(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}

// isListed reports whether the attribute name of block, which is the resource's values or a nested block, is listed.
func (r resourceIdentity) isListed(block attributes, name string) bool {
	_, isBoolean := block[name].(bool)
	conditionKey, _ := block["variable"].(string)
	return !r.isInert(name) &&
		(isBoolean || listedAttributes[name] || policyAttributes[name] || r.isNameSource(name) || name == "values" && listedConditionKey().MatchString(conditionKey))
}

func (r resourceIdentity) isInert(name string) bool {
	return inertAttributes[name] || r.isStateOnly() || r.Type == "aws_ssm_parameter" && name == "value"
}

func (r resourceIdentity) isStateOnly() bool {
	return stateOnlyProviders[normalizeProvider(r.ProviderName)]
}
