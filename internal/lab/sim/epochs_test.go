package sim

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// epochPollInterval is the minimum interval of package node.
const epochPollInterval = 200 * time.Millisecond

// getMemberNumber returns the node.validator of the nodes that act as validator.
func getMemberNumber(validator *pb.Validator) int {
	return require.Value(strconv.Atoi(strings.TrimPrefix(validator.GetName(), "validator-")))
}

func (n *node) getRunning() *process { return cmp.Or(n.process, n.standby) }

func (n *node) findPeerIndex(peers []*pb.Validator) int {
	return slices.IndexFunc(peers, func(peer *pb.Validator) bool { return getMemberNumber(peer) == n.validator })
}

func (n *node) isInLatestCommittee() bool {
	return n.findPeerIndex(n.checker.verifier.GetLatestEpoch().Validators) >= 0
}

// isConnectedTo reports whether the transport would connect the two processes. target may be nil.
func (p *process) isConnectedTo(target *process) bool {
	return target != nil && target.handler != nil && target.epoch.GetEpoch() == p.epoch.GetEpoch()
}

// loadEpoch makes p the node's process or its standby, as the proofs on the disk say.
func (p *process) loadEpoch() {
	p.epoch = require.Value(p.log.OpenEpochs(require.Value(storage.ReadEpochs(p.disk.files, dataDirectory))...))
	p.peers = p.epoch.ListPeers()
	if p.self = p.findPeerIndex(p.peers); p.self >= 0 && p.self < len(p.epoch.Validators) {
		p.process = p
	} else {
		p.standby = p
	}
	if p.changesMembership {
		p.RunAfter(epochPollInterval, p.pollEpochs)
	}
}

func (p *process) handleEpochProof(proof *pb.EpochProof) {
	p.enterEpoch(require.Value(p.epoch.OpenEpochs(proof)))
}

// pollEpochs asks a random node, unless the replica admits proposals.
func (p *process) pollEpochs() {
	p.RunAfter(epochPollInterval, p.pollEpochs)
	if p.replica != nil && p.replica.GetIngress().CheckCapacity() == nil {
		return
	}
	source := drawElement(p.simulation, p.nodes).getRunning()
	if source == nil || source.isPaused || source.isByzantine {
		return
	}
	links := p.network.links
	if links[p.index][source.index].blockCount+links[source.index][p.index].blockCount == 0 && source.epoch.GetEpoch() > p.epoch.GetEpoch() {
		p.enterEpoch(source.epoch)
	}
}

// enterEpoch saves the proofs and restarts the node. The checker fails if two committees succeed one.
func (p *process) enterEpoch(next *genesis.Log) {
	if err := p.checker.verifier.AddEpochs(next.ListEpochProofs()...); err != nil {
		p.failf("%v has a conflicting epoch: %v", p, err)
	}
	if err := storage.WriteEpochs(p.getFiles(), dataDirectory, next.ListEpochProofs()); err != nil {
		p.RunAfter(reopenInterval, func() { p.enterEpoch(next) })
		return
	}
	if !p.isStopped {
		p.tracef("%v: enter epoch %d", p, next.GetEpoch())
		p.kill()
		p.startSession(p.memory)
	}
}
