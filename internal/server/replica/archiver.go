package replica

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/mempool"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// archiver connects the archive to the ledger.
type archiver struct {
	config  archiverConfig
	service *archive.Service
	// sentSequence is the latest ballot that carried an acknowledgement, or 0.
	sentSequence uint64
	// The next four fields are as of the last finalized block.
	unconverted   []string
	oldHistory    ledger.OldHistory
	sealedSize    uint64
	steadyClockMs int64
	*settler
}

type archiverConfig struct {
	*environment.Environment
	Speculative     *execution.SpeculativeLedger
	Finalized       *execution.FinalizedLedger
	Outbox          *mempool.Outbox
	Rationales      *durableRationales
	IsParticipating func() bool
}

func newArchiveConfig(config Config) archive.Config {
	var seed signing.Digest
	if config.Signer != nil { // A departed validator has none, and verifies nothing. Peers know the nonce, but never see this signature.
		seed = signing.Hash("archive-seed", config.Signer.Sign(signing.Hash("archive-seed", config.Nonce[:])))
	}
	return archive.Config{
		Options: config.ArchiveOptions, Log: config.Log, Self: config.Self, Scheduler: config.Scheduler,
		Network: config.Network, Store: config.Store, Bucket: config.Bucket, Nonce: config.Nonce, Logger: config.Logger,
		SecretSeed: seed, Signer: config.Signer, IsReadOnly: config.IsReadOnly,
	}
}

func newArchiver(config archiverConfig, service *archive.Service) *archiver {
	a := &archiver{config: config, service: service, settler: newSettler(config)}
	a.publishCatalog()
	service.SuspendEviction() // With the catalog, it can also pause a replica whose window has overflowed.
	service.SetUploadHandler(a.requestAcknowledgement)
	return a
}

func (a *archiver) publishCatalog() {
	catalog := archive.Catalog(a.config.Speculative.GetCatalog())
	a.service.SetCatalog(catalog)
	unsealed := a.config.Speculative.ListUnsealedRationaleBundles()
	a.service.SetUnsealedRationales(unsealed, a.config.Speculative.GetCheckpoint().GetHeight()+1)
	a.config.Rationales.repairer.HandleFinalized(unsealed, a.config.Finalized.GetHeight(), a.config.IsParticipating())
	a.oldHistory, a.unconverted = a.config.Speculative.GetOldHistory(), a.config.Speculative.ListUnconvertedValidators()
	a.service.CheckSeal()
	if a.config.Store.AdoptRedactions(a.config.Finalized.GetGovernance()) || catalog.GetEnd().Index != a.sealedSize {
		a.service.LocateRedactions()
		a.service.ScanRetention(a.getCertificate())
	}
	a.service.SetTimeOriginMs(a.config.Speculative.GetTimeOriginMs())
	a.service.SetMisdatedKeys(a.config.Speculative.GetMisdatedKeys())
	a.service.SetCorrectionIndexes(a.config.Speculative.ListCorrectionIndexes())
	a.sealedSize, a.steadyClockMs = catalog.GetEnd().Index, a.config.Speculative.GetSteadyClockMs()
}

func (a *archiver) getCertificate() *pb.QuorumCertificate {
	if view := a.config.Finalized.GetView(); view != nil {
		return view.Certificate
	}
	return nil
}

func (a *archiver) getSealedSize() uint64 { return a.sealedSize }

func (a *archiver) runMaintenance(missingEntries *pb.IndexRange) {
	a.service.LocateRedactions()
	a.service.ScanRetention(a.getCertificate())
	a.config.Rationales.handover.RunMaintenance(a.config.IsParticipating())
	if !a.config.IsParticipating() {
		a.service.SuspendEviction()
		a.service.LoadIndex()
		return
	}
	checkpoint := a.config.Finalized.GetCheckpoint()
	state := archive.State{
		Finalized:     storage.Position{Index: checkpoint.GetLogSize(), Height: checkpoint.GetHeight() + 1},
		SteadyClockMs: a.steadyClockMs, MissingEntries: missingEntries, Certificate: a.getCertificate(), OldHistory: a.oldHistory,
	}
	a.service.Advance(state)
	a.config.Rationales.repairer.StartRepairs()
	a.config.Rationales.conversion.ReportConversion(a.service.HasConvertedRationales())
	a.requestAcknowledgement()
}

func (a *archiver) requestAcknowledgement() {
	if a.config.IsParticipating() && a.findUnsent() != nil {
		a.config.Outbox.RequestBallot()
	}
}

// findUnsent returns the encoded acknowledgement that neither the ledger nor a ballot in flight has, or nil.
func (a *archiver) findUnsent() []byte {
	segment := a.service.GetAcknowledgement()
	if segment == nil || !a.config.Outbox.IsSettled(a.sentSequence) {
		return nil
	}
	if encoded := signing.Marshal(segment); !a.config.Speculative.HasAcknowledgement(a.config.Self, encoded) {
		return encoded
	}
	return nil
}

// takeUnsent returns the value of Ballot.segment for the ballot with this sequence, or nil.
func (a *archiver) takeUnsent(sequence uint64) []byte {
	encoded := a.findUnsent()
	if encoded == nil {
		return a.config.Rationales.conversion.TakeUnsent(sequence)
	}
	a.sentSequence = sequence
	return encoded
}
