package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ForkAnnouncementInterval is the minimum time between two announcements of one validator.
const ForkAnnouncementInterval = 500 * time.Millisecond

// ForkProver lets one holder of a history prove it to all validators of another. The holder announces its certificate,
// and each receiver compares that with its own log. A proof stops nothing, because the keys of an earlier committee suffice to sign one.
type ForkProver struct {
	config     Config
	transfer   *Transfer
	announceAt time.Duration
	// compareAt limits the work that each peer causes.
	compareAt map[int]time.Duration
}

// NewForkProver returns a ForkProver that reads the log through transfer.
func NewForkProver(config Config, transfer *Transfer) *ForkProver {
	return &ForkProver{config: config, transfer: transfer, compareAt: map[int]time.Duration{}}
}

// AnnounceCertificate sends a certificate of this validator's history, which may be nil, unless it has just sent one.
func (p *ForkProver) AnnounceCertificate(certificate *pb.QuorumCertificate) {
	if now := p.config.GetElapsed(); certificate != nil && now >= p.announceAt {
		p.announceAt = now + ForkAnnouncementInterval
		request := &pb.SyncRequest{Body: &pb.SyncRequest_ForkCertificate{ForkCertificate: certificate}}
		p.config.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
	}
}

// HandleCertificate calls Config.ReportFork if certificate is valid, and its entries conflict with the finalized ones.
func (p *ForkProver) HandleCertificate(peer int, certificate *pb.QuorumCertificate) {
	own, announced := p.config.Finalized.GetCheckpoint(), certificate.GetHeader().GetCheckpoint()
	log, now := p.config.Log.FindEpoch(certificate.GetHeader().GetEpoch()), p.config.GetElapsed()
	if log == nil || announced.GetLogSize() == 0 || now < p.compareAt[peer] {
		return
	}
	p.compareAt[peer] = now + ForkAnnouncementInterval/2
	conclude := func(isConflicting bool) {
		if isConflicting && log.Committee.VerifyCertificate(certificate) == nil {
			p.config.ReportFork(fmt.Errorf("%w: %s has a certificate of %d entries at block %d, which this validator's log does not begin with",
				consensus.ErrForked, p.config.Log.Validators[peer].GetName(), announced.GetLogSize(), announced.GetHeight()))
		}
	}
	switch size := announced.GetLogSize(); {
	case size > own.GetLogSize():
		conclude(announced.GetHeight() <= own.GetHeight())
	case size == own.GetLogSize():
		conclude(!bytes.Equal(announced.GetLogRoot(), own.GetLogRoot()))
	default:
		p.transfer.serveConsistency(peer, &pb.ProveConsistencyRequest{FirstSize: size, SecondSize: own.GetLogSize()}, func(proof *pb.ProveConsistencyResponse) {
			conclude(errors.Is(verify.VerifyConsistency(announced, own, proof), verify.ErrForked))
		})
	}
}
