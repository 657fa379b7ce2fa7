package governance

import (
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
)

const (
	// ActionUnmapped stands for whatever a Terraform resource does outside the shipped domains.
	// It can have the effect of any action, so a restriction of some actions covers it too.
	ActionUnmapped = "terraform.unmapped"
	// TerraformAddressPrefix precedes the address of a Terraform resource in a name.
	TerraformAddressPrefix = "terraform/"
	// GrantPrefix precedes an affected name to which a change only grants access. Only restrictions that cover actionGrant apply to it.
	GrantPrefix = genesis.GrantPrefix
	actionGrant = "access.grant"
)

// IsUnidentifiedWrite reports whether a result of genesis.ListAffectedNames has a wildcard instead of the identifier of a written resource.
func IsUnidentifiedWrite(name string) bool {
	return strings.HasSuffix(name, "*") && !strings.HasPrefix(name, GrantPrefix)
}
