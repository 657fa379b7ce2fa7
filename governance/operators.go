package governance

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// EditOperators returns the operators of log without the removed ones and with the given members, under the same threshold.
// A member with a current name replaces that operator's key.
func EditOperators(log *genesis.Log, members []*pb.ProvenOperator, removed []string) (change *pb.OperatorChange, err error) {
	getName := func(member *pb.ProvenOperator) string { return member.GetOperator().GetName() }
	current := log.Configuration.GetOperators()
	change = &pb.OperatorChange{Threshold: current.GetThreshold()}
	for _, operator := range current.GetMembers() {
		change.Members = append(change.Members, &pb.ProvenOperator{Operator: operator})
	}
	for _, name := range removed {
		if change.Members, err = removeNamed(change.Members, "operator", name, getName); err != nil {
			return nil, err
		}
	}
	for index, member := range members {
		if findNamed(members, getName(member), getName) != index {
			return nil, fmt.Errorf("operator %q is named twice", getName(member))
		}
		change.Members = setNamed(change.Members, member, getName)
	}
	return change, nil
}
