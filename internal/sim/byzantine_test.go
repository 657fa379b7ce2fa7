package sim

import (
	"github.com/pilgrim-cloud/declog/internal/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type messageHandler interface {
	HandleMessage(peer int, message *pb.PeerMessage)
}

func (p *process) startReplica(config replica.Config) {
	started, err := replica.Start(config)
	if err != nil {
		p.failf("%v did not start: %v", p, err)
	}
	p.replica, p.handler = started, started
}

// addTwin starts a second node with the key of n. Each of the two runs the honest code.
func (n *node) addTwin() *node {
	twin := n.addNode(n.validator)
	n.isByzantine, twin.isByzantine = true, true
	return twin
}
