package genesis

import (
	"strings"

	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// GrantPrefix precedes an affected name to which a change only grants access.
	GrantPrefix = "access.grant:"
	// ActionKubernetesDelete is the action of a request that deletes a Kubernetes object.
	ActionKubernetesDelete = "kubernetes.delete"
	// DeletionPrefix precedes an affected name whose object a change can destroy. Restrictions of ActionKubernetesDelete apply to it under any action.
	DeletionPrefix = ActionKubernetesDelete + ":"
	// maxAffectedBytes bounds what the ledger keeps for one authorization.
	maxAffectedBytes = 8 << 10
)

// ListAffectedNames returns the member terraform.affects of the change's content: further names of what the change writes.
// A list above maxAffectedBytes becomes a wildcard, which every restriction's resource matches.
func ListAffectedNames(change *pb.Change) []string { return listNames(change, "terraform.affects") }

// ListKubernetesNames is ListAffectedNames for the member kubernetes.affects, which the ledger reads from version 5 on.
func ListKubernetesNames(change *pb.Change) []string {
	if !strings.HasPrefix(change.GetAction(), "kubernetes.") {
		return nil
	}
	return listNames(change, "kubernetes.affects")
}

// MayCreateName reports whether the member terraform.operations of the change's content has "create" or "update".
// An update can rename its object or add an inline one, and its plan has only the old identifier.
func MayCreateName(change *pb.Change) bool {
	operations := gjson.Get(change.GetContent(), "terraform.operations")
	return operations.Get(`#(=="create")`).Exists() || operations.Get(`#(=="update")`).Exists()
}

func listNames(change *pb.Change, path string) (names []string) {
	list := gjson.Get(change.GetContent(), path)
	if len(list.Raw) > maxAffectedBytes {
		return []string{"*"}
	}
	for _, name := range list.Array() {
		names = append(names, name.Str)
	}
	return names
}
