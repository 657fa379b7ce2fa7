package signing

import (
	"encoding/binary"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// HashAction returns the action ID.
func HashAction(action *pb.Action) Digest { return Hash("action", Marshal(action)) }

// HashActionKey returns the counterpart of HashIdempotencyKey for an action: of all actions with one key,
// the log holds at most one.
func HashActionKey(action *pb.Action) Digest {
	switch body := action.GetBody().(type) {
	case *pb.Action_Suspension:
		return Hash("suspension-key", binary.BigEndian.AppendUint64(nil, body.Suspension.GetSequence()), []byte(body.Suspension.GetDomain()))
	case *pb.Action_Resolution:
		return HashResolutionKey(body.Resolution.GetEscalationIndex())
	case *pb.Action_Outage, *pb.Action_Waiver:
		return Hash("outage-key", Marshal(action))
	case *pb.Action_Redaction:
		return Hash("redaction-key", Marshal(body.Redaction))
	case *pb.Action_Restriction, *pb.Action_RestrictionRelease:
		return Hash("restriction-key", Marshal(action))
	case *pb.Action_Emergency:
		return Hash("emergency-key", Marshal(action))
	case *pb.Action_Withdrawal:
		return Hash("withdrawal-key", binary.BigEndian.AppendUint64(nil, body.Withdrawal.GetEntryIndex()))
	case *pb.Action_Label:
		return Hash("label-key", binary.BigEndian.AppendUint64(nil, body.Label.GetEntryIndex()))
	default:
		return Hash("change-key", binary.BigEndian.AppendUint64(nil, action.GetChange().GetSequence()))
	}
}

// HashResolutionKey returns the key of every resolution of the escalation at the given index.
func HashResolutionKey(escalationIndex uint64) Digest {
	return Hash("resolution-key", binary.BigEndian.AppendUint64(nil, escalationIndex))
}

// IdentifyEntry returns the ID and the key digest of the entry's proposal or action.
func IdentifyEntry(entry *pb.Entry) (id, keyID Digest) {
	if action := entry.GetGovernance().GetAction(); action != nil {
		return HashAction(action), HashActionKey(action)
	}
	if record := entry.GetClaim(); record != nil {
		return IdentifyClaimRecord(record)
	}
	proposal := entry.GetDecision().GetSignedProposal().GetProposal()
	return HashProposal(proposal), HashIdempotencyKey(proposal)
}

// BuildActionMessage returns what an operator signs. It is the same for all resolutions of a group.
func BuildActionMessage(logID Digest, action *pb.Action) Digest {
	if IsGroupMember(action) {
		return Scope{LogID: logID}.BuildMessage("resolution-group", computeGroupRoot(action))
	}
	actionID := HashAction(action)
	return BuildApprovalMessage(logID, actionID[:], action.GetChange().GetConfigurationDigest())
}

// BuildExecutorMessage returns what the client of an emergency authorization signs in order to append it.
func BuildExecutorMessage(logID Digest, action *pb.Action) Digest {
	actionID := HashAction(action)
	return Scope{LogID: logID}.BuildMessage("emergency-executor", actionID[:])
}

// BuildApprovalMessage is BuildActionMessage for a verifier that has the digest of a configuration,
// but not the operations that led to it. configurationDigest is empty for the other kinds of action.
func BuildApprovalMessage(logID Digest, actionID, configurationDigest []byte) Digest {
	return Scope{LogID: logID}.BuildMessage("action", actionID, configurationDigest)
}
