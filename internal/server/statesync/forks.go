package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// ForkAnnouncementInterval is the minimum time between two announcements of one validator.
const ForkAnnouncementInterval = 500 * time.Millisecond

// ForkProof is the error of a valid certificate that conflicts with this validator's log, and that more than f keys of the current
// committee have signed. One of those signers is honest, so the keys of an earlier committee cannot forge it.
type ForkProof struct {
	Cause       error
	Certificate *pb.QuorumCertificate
}

func (p *ForkProof) Error() string { return p.Cause.Error() }

func (p *ForkProof) Unwrap() error { return p.Cause }

// ForkProver lets one holder of a history prove it to all validators of another. The holder announces its certificate,
// and each receiver compares that with its own log. A conflict that is no ForkProof is only reported.
type ForkProver struct {
	config     Config
	transfer   *Transfer
	announceAt time.Duration
	// compareAt limits the work that each peer causes.
	compareAt map[int]time.Duration
	proof     *ForkProof
}

// NewForkProver returns a ForkProver that reads the log through transfer. stored is the certificate of an earlier run's ForkProof, or nil.
func NewForkProver(config Config, transfer *Transfer, stored *pb.QuorumCertificate) *ForkProver {
	p := &ForkProver{config: config, transfer: transfer, compareAt: map[int]time.Duration{}}
	if stored != nil {
		p.reportConflict(stored, "the data directory")
	}
	return p
}

// GetProof returns the first ForkProof, or nil.
func (p *ForkProver) GetProof() *ForkProof { return p.proof }

// AnnounceCertificate sends a certificate of this validator's history, which may be nil, unless it has just sent one.
func (p *ForkProver) AnnounceCertificate(certificate *pb.QuorumCertificate) {
	if now := p.config.GetElapsed(); certificate != nil && now >= p.announceAt {
		p.announceAt = now + ForkAnnouncementInterval
		request := &pb.SyncRequest{Body: &pb.SyncRequest_ForkCertificate{ForkCertificate: certificate}}
		p.config.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
	}
}

// HandleEpochEnd takes the certificate of an epoch proof that conflicts with a known one.
func (p *ForkProver) HandleEpochEnd(certificate *pb.QuorumCertificate) {
	if p.proof == nil && p.contradictsEpochEnd(certificate) {
		p.reportConflict(certificate, "a second epoch proof")
	}
}

// contradictsEpochEnd reports whether certificate gives an epoch that has ended another end, or entries after its end.
func (p *ForkProver) contradictsEpochEnd(certificate *pb.QuorumCertificate) bool {
	announced, next := certificate.GetHeader().GetCheckpoint(), p.config.Log.FindEpoch(certificate.GetHeader().GetEpoch()+1)
	if next == nil {
		return false
	}
	end := next.Committee.Origin
	return announced.GetLogSize() > end.GetLogSize() || announced.GetEpochEnd() != nil && !proto.Equal(announced, end)
}

// reportConflict calls Config.ReportFork if certificate, which conflicts with the log, is valid.
func (p *ForkProver) reportConflict(certificate *pb.QuorumCertificate, source string) {
	announced, log := certificate.GetHeader().GetCheckpoint(), p.config.Log.FindEpoch(certificate.GetHeader().GetEpoch())
	if p.proof != nil || log == nil || log.Committee.VerifyCertificate(certificate) != nil {
		return
	}
	err := fmt.Errorf("%w: %s has a certificate of %d entries at block %d, which this validator's log does not begin with",
		consensus.ErrForked, source, announced.GetLogSize(), announced.GetHeight())
	signers, _ := validatorset.Decode(certificate.GetSigners(), len(log.Validators)) // VerifyCertificate has decoded them.
	currentSignerCount := 0
	for signer := range signers.All() {
		if _, isCurrent := p.config.Log.FindValidatorByKey(log.Validators[signer].GetPublicKey()); isCurrent {
			currentSignerCount++
		}
	}
	if currentSignerCount > p.config.Log.ByzantineCount {
		p.proof = &ForkProof{Cause: err, Certificate: certificate}
		err = p.proof
	}
	p.config.ReportFork(err)
}

// HandleCertificate calls Config.ReportFork if certificate is valid, and its entries conflict with the finalized ones.
func (p *ForkProver) HandleCertificate(peer int, certificate *pb.QuorumCertificate) {
	own, announced, now := p.config.Finalized.GetCheckpoint(), certificate.GetHeader().GetCheckpoint(), p.config.GetElapsed()
	if p.proof != nil || announced.GetLogSize() == 0 || now < p.compareAt[peer] {
		return
	}
	p.compareAt[peer] = now + ForkAnnouncementInterval/2
	conclude := func(isConflicting bool) {
		if isConflicting {
			p.reportConflict(certificate, p.config.Log.Validators[peer].GetName())
		}
	}
	switch size := announced.GetLogSize(); {
	case p.contradictsEpochEnd(certificate):
		conclude(true)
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
