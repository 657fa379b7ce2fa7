package governance

import (
	"strings"

	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// ActionUnmapped stands for whatever a Terraform resource does outside the shipped domains.
	// It can have the effect of any action, so a restriction of some actions covers it too.
	ActionUnmapped = "terraform.unmapped"
	// GrantPrefix precedes an affected name to which a change only grants access. Only restrictions that cover actionGrant apply to it.
	GrantPrefix = actionGrant + ":"
	actionGrant = "access.grant"
	// maxAffectedBytes bounds what the ledger keeps for one authorization.
	maxAffectedBytes = 8 << 10
)

// ListAffectedNames returns the member terraform.affects of the change's content: further names of what the change writes.
// A list above maxAffectedBytes becomes a wildcard, which every restriction's resource matches.
func ListAffectedNames(change *pb.Change) (names []string) {
	list := gjson.Get(change.GetContent(), "terraform.affects")
	if len(list.Raw) > maxAffectedBytes {
		return []string{"*"}
	}
	for _, name := range list.Array() {
		names = append(names, name.Str)
	}
	return names
}

// IsUnidentifiedWrite reports whether a result of ListAffectedNames has a wildcard instead of the identifier of a written resource.
func IsUnidentifiedWrite(name string) bool {
	return strings.HasSuffix(name, "*") && !strings.HasPrefix(name, GrantPrefix)
}
