package governance

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// EditMembership returns the committee of log without the departing validators and with the given members.
// A member with a current name updates the fields that it sets. The others take the indexes of the departing
// validators in order, and with them their shards. The last validators move to any index that stays vacant.
func EditMembership(log *genesis.Log, members []*pb.Member, departing []string) (*pb.MembershipChange, error) {
	change := &pb.MembershipChange{ByzantineCount: uint32(log.ByzantineCount)}
	for _, validator := range log.Validators {
		change.Members = append(change.Members, &pb.Member{Validator: validator})
	}
	var vacancies []int
	for _, name := range departing {
		index, isFound := log.FindValidatorByName(name)
		if !isFound || slices.Contains(vacancies, index) {
			return nil, fmt.Errorf("departing validator %q is not in the committee, or is named twice", name)
		}
		change.Members[index], vacancies = nil, append(vacancies, index)
	}
	isNamed := map[string]bool{}
	for _, member := range members {
		name := member.GetValidator().GetName()
		if isNamed[name] || slices.Contains(departing, name) {
			return nil, fmt.Errorf("validator %q is named twice", name)
		}
		isNamed[name] = true
		switch index, isCurrent := log.FindValidatorByName(name); {
		case isCurrent:
			change.Members[index] = &pb.Member{Validator: UpdateValidator(log.Validators[index], member.GetValidator()), KeyProof: member.GetKeyProof()}
		case len(vacancies) > 0:
			change.Members[vacancies[0]], vacancies = member, vacancies[1:]
		default:
			change.Members = append(change.Members, member)
		}
	}
	for index := slices.Index(change.Members, nil); index >= 0; index = slices.Index(change.Members, nil) {
		lastIndex := len(change.Members) - 1
		change.Members[index] = change.Members[lastIndex]
		change.Members = change.Members[:lastIndex]
	}
	return change, nil
}

// UpdateValidator returns a copy of current with the fields that are set in update. A quarantine therefore stays.
func UpdateValidator(current, update *pb.Validator) *pb.Validator {
	updated := proto.CloneOf(current)
	if len(update.GetSources()) > 0 {
		updated.Sources = nil
	}
	proto.Merge(updated, update)
	return updated
}

// OmitEpochs returns the action without the epoch proofs in its receipt. Validators have them, and they grow with the log.
func OmitEpochs(signed *pb.SignedAction) *pb.SignedAction {
	if len(signed.GetReceipt().GetEpochs()) > 0 {
		signed = proto.CloneOf(signed)
		signed.Receipt.Epochs = nil
	}
	return signed
}

func describeMembership(change *pb.MembershipChange) []string {
	lines := []string{fmt.Sprintf("End the epoch. The next has these %d validators and no others, of which %d may lie:", len(change.GetMembers()), change.GetByzantineCount())}
	for _, member := range change.GetMembers() {
		v := member.GetValidator()
		line := fmt.Sprintf("  %q: lineage %q, judge %q, weight %d, sources %q, key %s, at %s and %s", v.GetName(), v.GetLineage(), v.GetJudgeVersion(),
			v.GetWeight(), v.GetSources(), formatKey(v.GetPublicKey()), v.GetPeerAddress(), v.GetApiAddress())
		if v.GetZone() != "" {
			line += fmt.Sprintf(" in zone %q", v.GetZone())
		}
		if v.GetQuarantined() {
			line += ", quarantined"
		}
		if len(member.GetKeyProof()) > 0 {
			line += " (new or updated)"
		}
		lines = append(lines, line)
	}
	return lines
}
