package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The state of version 4 does not say which changes the operators have denied. An honest ingress searches the log for such a denial
// before it orders a team's approval. While one may be in its window, the approval therefore needs more than f ingresses.

// errUnconfirmedApproval is retryable, so the client turns to another validator.
var errUnconfirmedApproval = errors.New("a team's approval needs further validators, because the log has resolutions from before release 0.5")

// inheritedResolutionsKey is in l.resolutions for as long as any key from before version 5.
var inheritedResolutionsKey = signing.Hash("inherited-resolutions")

// markInheritedResolutions precedes all other additions to l.resolutions in the first block of version 5.
func (l *Ledger) markInheritedResolutions() {
	if l.authorizations.FirstVersion5Index != nil || len(l.resolutions.buckets) == 0 {
		return
	}
	var latestMs int64
	for _, b := range l.resolutions.buckets {
		latestMs = max(latestMs, b.usedAtMs)
	}
	l.resolutions.addDigest(inheritedResolutionsKey, latestMs)
}

// hashApprovalIngress returns the key in l.resolutions which states that the validator has ordered a valid approval of the escalation.
func (l *Ledger) hashApprovalIngress(escalationIndex uint64, validator int) signing.Digest {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, escalationIndex), l.log.GetEpoch())
	return signing.Hash("approval-ingress", binary.BigEndian.AppendUint32(encoded, uint32(validator)))
}

// confirmTeamApproval follows all other checks of the action. It counts the ingress, and returns nil if the resolution, which may be nil, needs no further one.
func (l *Ledger) confirmTeamApproval(resolution *pb.Resolution, ingress int) error {
	if resolution.GetTeam() == "" || !resolution.GetApproved() || l.resolutions.getCount(inheritedResolutionsKey) == 0 {
		return nil
	}
	if key := l.hashApprovalIngress(resolution.GetEscalationIndex(), ingress); l.resolutions.getCount(key) == 0 {
		l.resolutions.addDigest(key, l.timeMs)
	}
	ingressCount := 0
	for validator := range l.validators {
		if l.resolutions.getCount(l.hashApprovalIngress(resolution.GetEscalationIndex(), validator)) > 0 {
			ingressCount++
		}
	}
	if ingressCount <= l.log.ByzantineCount {
		return fmt.Errorf("%w: %d have ordered it, expected %d", errUnconfirmedApproval, ingressCount, l.log.ByzantineCount+1)
	}
	return nil
}
