package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/schema"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// GetUpgraded returns the responsive validators whose latest ordered ballot reports a later version than the epoch's.
// One that has stopped may restart with an earlier release, so its report does not count.
func (l *Ledger) GetUpgraded() (upgraded validatorset.Set) {
	for validator := range l.responsive.All() {
		if l.validators[validator].maxVersion > l.log.Committee.GetVersion() {
			upgraded.Add(validator)
		}
	}
	return upgraded
}

// decodeOrdered decodes a message that a ballot carries as bytes.
func (l *Ledger) decodeOrdered(encoded []byte, message proto.Message) error {
	return schema.Unmarshal(l.log.Committee.GetVersion(), encoded, message)
}
