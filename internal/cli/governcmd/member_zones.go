package governcmd

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const zoneFlagUsage = "`ZONE=VALIDATOR,...`: assign the validators to the zone; repeat it for each zone, and add --retained-votes to derive the zone stages"

// assignZones applies the values of --zone to the members of change.
func assignZones(change *pb.MembershipChange, assignments []string) error {
	var assigned validatorset.Set
	for _, assignment := range assignments {
		zone, names, _ := strings.Cut(assignment, "=")
		if zone == "" || names == "" {
			return console.NewUsageError("--zone is %q, expected ZONE=VALIDATOR,VALIDATOR,...", assignment)
		}
		for name := range strings.SplitSeq(names, ",") {
			name = strings.TrimSpace(name)
			index := slices.IndexFunc(change.GetMembers(), func(member *pb.Member) bool { return member.GetValidator().GetName() == name })
			if index < 0 || index >= validatorset.MaxValidators || assigned.Contains(index) {
				return console.NewUsageError("--zone: validator %q is not in the next committee, or is named twice", name)
			}
			assigned.Add(index)
			change.Members[index] = proto.CloneOf(change.Members[index])
			change.Members[index].Validator.Zone = zone
		}
	}
	return nil
}
