package terraform

import "reflect"

// managedSecret describes a secret that AWS creates for a resource, and deletes with it.
type managedSecret struct {
	// typePattern selects resource types, as in an exemption.
	typePattern string
	// attribute has the secret's ARN, or blocks with the member secret_arn.
	attribute string
	// flag, if not empty, is the boolean argument with which an update can delete the secret.
	flag string
}

var managedSecrets = []managedSecret{
	{"aws_*", "master_user_secret", "manage_master_user_password"},
	{"aws_bedrockagentcore_api_key_credential_provider", "api_key_secret_arn", ""},
	{"aws_bedrockagentcore_oauth2_credential_provider", "client_secret_arn", ""},
	{"aws_cloudwatch_event_connection", "secret_arn", ""},
	{"aws_redshift_cluster", "master_password_secret_arn", "manage_master_password"},
	{"aws_redshiftserverless_namespace", "admin_password_secret_arn", "manage_admin_password"},
	{"aws_timestreaminfluxdb_*", "influx_auth_parameters_secret_arn", ""},
}

// listManagedSecrets returns the ARN of each managed secret that the change can delete.
// The plan of an update that clears the flag keeps the old value of the computed attribute.
func (m *resourceMapper) listManagedSecrets() (identifiers []identifier) {
	if !IsAWSProvider(m.resource.ProviderName) {
		return nil
	}
	isKept := func(name string) bool { return m.isUpdate && reflect.DeepEqual(m.before[name], m.after[name]) }
	for _, secret := range managedSecrets {
		if !matchesAny([]string{secret.typePattern}, m.resource.Type) || isKept(secret.attribute) && (isKept(secret.flag) || m.after[secret.flag] == true) {
			continue
		}
		for _, arn := range listElements(m.before[secret.attribute]) {
			if block, isBlock := arn.(attributes); isBlock {
				arn = block["secret_arn"]
			}
			if isKnownText(arn) {
				identifiers = append(identifiers, identifier{secret.attribute, "arn:", arn})
			}
		}
	}
	return identifiers
}
