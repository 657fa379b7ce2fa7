package devnet

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CreateReplacement writes the directory of a node on loopback that has the judge and the weight of the given validator.
func (d *Deployment) CreateReplacement(current *genesis.Log, validator int) (*pb.Member, error) {
	members, keys, err := d.generateMembers(current, 1, current.Validators[validator:])
	if err != nil {
		return nil, err
	}
	return members[0], d.writeJoiningNodes(current, members, keys)
}
