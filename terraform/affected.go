package terraform

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
)

// nameSource is a listed attribute that identifies a resource, or the object that the resource configures.
type nameSource struct {
	// typePattern selects resource types, as in an exemption.
	typePattern string
	// attributes and prefixes are separated by spaces. Each prefix and each value form a name, except that an ARN is a name by itself.
	attributes, prefixes string
}

const (
	securityGroupPrefixes = "security-group/ arn:{partition}:ec2:{region}:{account}:security-group/"
	volumePrefix          = "arn:{partition}:ec2:{region}:{account}:volume/"
	snapshotPrefix        = "arn:{partition}:ec2:{region}::snapshot/"
	bucketPrefixes        = "bucket/ arn:{partition}:s3:::"
)

// otherProviderNameSources replaces nameSources outside the AWS provider. An attestor reads any store with the S3 API, such as MinIO.
var otherProviderNameSources = []nameSource{{"*", "id", ""}, {"*", "bucket bucket_name", bucketPrefixes}, {"*_bucket", "name", bucketPrefixes}}

var nameSources = []nameSource{
	{"aws_*", "arn resource_arn", "arn:"},
	{"aws_security_group", "id", securityGroupPrefixes},
	{"aws_default_security_group", "id", securityGroupPrefixes},
	{"aws_default_network_acl", "id", "arn:{partition}:ec2:{region}:{account}:network-acl/"},
	{"aws_default_route_table", "id", "arn:{partition}:ec2:{region}:{account}:route-table/"},
	{"aws_default_subnet", "id", "arn:{partition}:ec2:{region}:{account}:subnet/"},
	{"aws_default_vpc", "id", "arn:{partition}:ec2:{region}:{account}:vpc/"},
	{"aws_*", "security_group_id", securityGroupPrefixes},
	{"aws_ec2_tag", "resource_id", securityGroupPrefixes + " " + volumePrefix + " " + snapshotPrefix},
	{"aws_s3_*", "bucket", bucketPrefixes},
	{"aws_iam_*", "role roles", "role/ arn:{partition}:iam::{account}:role/"},
	{"aws_iam_*", "user users", "user/ arn:{partition}:iam::{account}:user/"},
	{"aws_iam_*", "group groups", "group/ arn:{partition}:iam::{account}:group/"},
	{"aws_iam_role*", "role_name", "role/ arn:{partition}:iam::{account}:role/"},
	{"aws_iam_role", "name", "role/"},
	{"aws_iam_user", "name", "user/"},
	{"aws_iam_group", "name", "group/"},
	{"aws_cloudwatch_log_*", "log_group_name", "arn:{partition}:logs:{region}:{account}:log-group:"},
	{"aws_db_*", "db_instance_identifier", "arn:{partition}:rds:{region}:{account}:db:"},
	{"aws_docdb_*", "cluster_identifier", "arn:{partition}:rds:{region}:{account}:cluster:"},
	{"aws_dynamodb_*", "table_name", "arn:{partition}:dynamodb:{region}:{account}:table/"},
	{"aws_ecr_*", "repository", "arn:{partition}:ecr:{region}:{account}:repository/"},
	{"aws_efs_*", "file_system_id", "arn:{partition}:elasticfilesystem:{region}:{account}:file-system/"},
	{"aws_elasticache_replication_group", "member_clusters", "arn:{partition}:elasticache:{region}:{account}:cluster:"},
	{"aws_kinesis_*", "stream_arn", "arn:"},
	{"aws_kms_*", "key_id target_key_id", "arn:{partition}:kms:{region}:{account}:key/"},
	{"aws_lambda_*", "function_name", "arn:{partition}:lambda:{region}:{account}:function:"},
	{"aws_opensearch_*", "domain_name", "arn:{partition}:es:{region}:{account}:domain/"},
	{"aws_rds_*", "cluster_identifier", "arn:{partition}:rds:{region}:{account}:cluster:"},
	{"aws_secretsmanager_*", "secret_arn secret_id", "arn:{partition}:secretsmanager:{region}:{account}:secret:"},
	{"aws_snapshot_*", "snapshot_id", snapshotPrefix},
	{"aws_sns_*", "topic_arn", "arn:{partition}:sns:"},
	{"aws_sqs_*", "queue_url", "arn:{partition}:sqs:{region}:{account}:"},
	{"aws_volume_attachment", "volume_id", volumePrefix},
}

// newStoreNameSources give the ARN of a new data store or topic, which the plan has as unknown. An attestation that the store is absent depends on that name.
var newStoreNameSources = []nameSource{
	{"aws_cloudwatch_log_group", "name", "arn:{partition}:logs:{region}:{account}:log-group:"},
	{"aws_dynamodb_table", "name", "arn:{partition}:dynamodb:{region}:{account}:table/"},
	{"aws_ecr_repository", "name", "arn:{partition}:ecr:{region}:{account}:repository/"},
	{"aws_kinesis_stream", "name", "arn:{partition}:kinesis:{region}:{account}:stream/"},
	{"aws_secretsmanager_secret", "name", "arn:{partition}:secretsmanager:{region}:{account}:secret:"},
	{"aws_sns_topic", "name", "arn:{partition}:sns:{region}:{account}:"},
	{"aws_sqs_queue", "name", "arn:{partition}:sqs:{region}:{account}:"},
}

func (r resourceIdentity) listNameSources() []nameSource {
	if IsAWSProvider(r.ProviderName) {
		return nameSources
	}
	return otherProviderNameSources
}

// isNameSource depends on the type, because an attribute such as secret_id holds a credential in another provider.
func (r resourceIdentity) isNameSource(attribute string) bool {
	return slices.ContainsFunc(r.listNameSources(), func(source nameSource) bool {
		return strings.Contains(source.attributes, attribute) && matchesAny([]string{source.typePattern}, r.Type) && slices.Contains(strings.Fields(source.attributes), attribute)
	})
}

// identifier is one value of a nameSource.
type identifier struct {
	attribute, prefixes string
	// value is a string or unknownValue.
	value any
}

// newIdentifier ends the name of an object whose identifier the provider has yet to choose. A wildcard would match the restriction of each existing object.
const newIdentifier = "(new)"

// findNewIdentifier returns the identifier of a new object, with the prefix that the configuration gives it.
func (m *resourceMapper) findNewIdentifier(attribute, prefixes string) identifier {
	if strings.HasPrefix(m.resource.Type, "aws_default_") { // The creation adopts an existing object, and not even its write shows which.
		return identifier{attribute, prefixes, "*"}
	}
	attribute += "_prefix"
	if slices.Contains(m.unknownPaths, attribute) {
		return identifier{attribute, prefixes, unknownValue}
	}
	prefix, _ := m.after[attribute].(string)
	if !listedAttributes[attribute] {
		prefix = ""
	}
	return identifier{attribute, prefixes, prefix + newIdentifier}
}

// listIdentifiers omits the ID or ARN of a new object if its kind is not known.
func (m *resourceMapper) listIdentifiers() (identifiers []identifier) {
	sources := m.resource.listNameSources()
	if m.after["arn"] == unknownValue && IsAWSProvider(m.resource.ProviderName) {
		sources = slices.Concat(sources, newStoreNameSources)
	}
	for _, source := range sources {
		if !matchesAny([]string{source.typePattern}, m.resource.Type) {
			continue
		}
		for attribute := range strings.FieldsSeq(source.attributes) {
			isConfigured := slices.ContainsFunc(m.unknownPaths, func(unknown string) bool { return strings.HasPrefix(unknown+".", attribute+".") })
			for _, value := range slices.Concat(listElements(m.before[attribute]), listElements(m.after[attribute])) {
				switch {
				case !m.resource.isListed(nil, attribute):
				case isKnownText(value) || value == unknownValue && isConfigured:
					identifiers = append(identifiers, identifier{attribute, source.prefixes, value})
				case value == unknownValue && !m.isUpdate && strings.TrimPrefix(source.prefixes, "arn:") != "":
					identifiers = append(identifiers, m.findNewIdentifier(attribute, source.prefixes))
				}
			}
		}
	}
	return identifiers
}

// listAffectedNames returns the sorted names under which restrictions and attestations can refer to what the resource changes.
// A wildcard replaces each part that is unknown or, with hidesSensitiveValues, sensitive or in a list that is too long to log, so that restrictions cover every value of it.
func (m *resourceMapper) listAffectedNames(hidesSensitiveValues bool) []string {
	names := slices.Concat(m.listGrantedNames(hidesSensitiveValues), m.listKubernetesNames(hidesSensitiveValues), m.listReplicaNames(hidesSensitiveValues), m.listCandidateNames(hidesSensitiveValues))
	region := m.findRegion()
	location := strings.NewReplacer("{partition}", findPartition(region), "{region}", cmp.Or(region, "*"), "{account}", cmp.Or(m.findBoundAccount(), "*"))
	identifiers, attributeBytes := slices.Concat(m.listIdentifiers(), m.listDeviceIdentifiers(), m.listManagedSecrets()), map[string]int{}
	for _, id := range identifiers {
		attributeBytes[id.attribute] += len(id.prefixes) + len(strings.Fields(id.prefixes))*len(fmt.Sprint(id.value))
	}
	for _, id := range identifiers {
		text, isKnown := id.value.(string)
		if !isKnown && m.plan.isProxied && m.resource.write == nil { // Application.BeginWrite gets the final value.
			continue
		}
		prefixes := strings.Split(location.Replace(id.prefixes), " ")
		switch fields := strings.SplitAfterN(text, ":", 4); {
		case len(fields) == 4 && fields[0] == "arn:":
			prefixes, text = []string{strings.Join(fields[:3], "")}, fields[3]
		case id.attribute == "queue_url":
			text = path.Base(text)
		case id.attribute == "secret_id": // The ARN of a secret has a random suffix.
			text += "-??????"
		}
		if !isKnown || hidesSensitiveValues && (attributeBytes[id.attribute] > maxValueBytes/2 || m.isSensitiveIdentifier(id)) {
			if matchesAny(kubernetesTypes, m.resource.Type) { // listKubernetesNames covers every object that the ID can name.
				continue
			}
			text = "*"
		}
		for _, prefix := range prefixes {
			names = append(names, prefix+text)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (m *resourceMapper) isSensitiveIdentifier(id identifier) bool {
	change := m.resource.Change
	text, _ := id.value.(string)
	// A provider can copy a sensitive value into any identifier, except for the ID of a security group, which AWS generates.
	return m.hasSensitiveOldValue && id.prefixes != securityGroupPrefixes || m.checkCopies("", text) != nil || credentialURL().MatchString(text) || isCredentialID(id.attribute, text) ||
		hasMark(selectMarks(change.BeforeSensitive, id.attribute)) || hasMark(selectMarks(change.AfterSensitive, id.attribute))
}

func findPartition(region string) string {
	switch {
	case strings.HasPrefix(region, "cn-"):
		return "aws-cn"
	case strings.HasPrefix(region, "us-gov-"):
		return "aws-us-gov"
	}
	return "aws"
}
