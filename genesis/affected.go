package genesis

import (
	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// GrantPrefix precedes an affected name to which a change only grants access.
	GrantPrefix = "access.grant:"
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
