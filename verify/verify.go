// Package verify checks certificates and log entries offline, trusting only genesis.
// docs/reference/certificates.md lists the checks.
package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// checkpointCacheSize covers several seconds of blocks. All receipts of one block share a checkpoint.
const checkpointCacheSize = 256

const (
	configurationCacheSize = 16
	// excerptCacheSize covers the pairs of a client and an action that are busy at one time.
	excerptCacheSize = 512
)

// Verifier verifies the certificates of one log. It is safe for concurrent use.
type Verifier struct {
	log *genesis.Log
	// latest is the start of the latest epoch that a proof has established.
	latest atomic.Pointer[genesis.Log]
	// checkpoints maps the digest of a whole quorum certificate, signatures included, to its verification.
	checkpoints *lru.Cache[signing.Digest, func() error]
	// configurations holds complete configurations by digest, and excerpts the results of OpenExcerpt.
	configurations *lru.Cache[string, *genesis.Log]
	excerpts       *lru.Cache[signing.Digest, *genesis.Log]
}

// New returns a verifier that trusts the genesis of log, and knows the epochs that log knows.
func New(log *genesis.Log) *Verifier {
	v := &Verifier{log: log.GetRoot()}
	v.latest.Store(log.GetLatestEpoch())
	// lru.New fails only for a size below 1.
	v.checkpoints, _ = lru.New[signing.Digest, func() error](checkpointCacheSize)
	v.configurations, _ = lru.New[string, *genesis.Log](configurationCacheSize)
	v.excerpts, _ = lru.New[signing.Digest, *genesis.Log](excerptCacheSize)
	return v
}

// VerifyCertificate verifies a receipt, or a full certificate if it has evidence, ballots or attempts.
// Success proves the returned outcome, which may be a refusal, for some proposal: the caller must also
// check Decision.Outcome and call Decision.CheckProposal or Decision.CheckChange.
func (v *Verifier) VerifyCertificate(certificate *pb.Certificate) (*Decision, error) {
	if certificate.GetVersion() != signing.FormatVersion {
		return nil, fmt.Errorf("certificate has version %d, expected %d", certificate.GetVersion(), signing.FormatVersion)
	}
	if !bytes.Equal(certificate.GetLogId(), v.log.ID[:]) {
		return nil, fmt.Errorf("certificate is for log %.32x, expected log %s", certificate.GetLogId(), v.log.ID)
	}
	if err := v.verifyEpochs(certificate); err != nil {
		return nil, err
	}
	decision, err := v.verifyCertifiedEntry(certificate)
	if err != nil {
		return nil, err
	}
	if err := verifyProfile(certificate.GetProfile(), decision); err != nil {
		return nil, err
	}
	decision.Certificate = certificate
	decision.IsFull = certificate.GetEvidence() != nil || len(certificate.GetBallots()) > 0 || len(certificate.GetAttempts()) > 0
	if decision.Entry.GetDecision() == nil {
		if decision.IsFull {
			return nil, errors.New("certificate of a claim or governance entry has evidence, ballots or attempts")
		}
		return decision, nil
	}
	if err := decision.verifyClientSignature(decision.Entry.GetDecision().GetSignedProposal()); err != nil {
		return nil, err
	}
	if decision.IsFull {
		if err := v.verifyFull(certificate, decision); err != nil {
			return nil, fmt.Errorf("full certificate: %w", err)
		}
	}
	return decision, nil
}

// VerifyInclusion checks only that the committee of a known epoch signed a log with the certificate's entry, and so trusts that quorum
// for the entry's content. The result has only Index, ProposalID, Outcome and Entry. It must not be used to authorize a change.
func (v *Verifier) VerifyInclusion(certificate *pb.Certificate) (*Decision, error) {
	if err := cmp.Or(v.verifyEpochs(certificate), v.VerifyCheckpoint(certificate.GetCheckpoint()), verifyInclusion(certificate)); err != nil {
		return nil, err
	}
	entry := certificate.GetEntry()
	id, _ := signing.IdentifyEntry(entry)
	return &Decision{Index: entry.GetIndex(), ProposalID: id, Outcome: GetOutcome(entry), Entry: entry}, nil
}

// verifyCertifiedEntry checks that the entry is in the log, and is VerifyEntry under the configuration that the certificate proves.
func (v *Verifier) verifyCertifiedEntry(certificate *pb.Certificate) (*Decision, error) {
	verifySignatures, isCached, err := v.prepareCheckpoint(certificate.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	// Opening a new excerpt takes as long as the signatures, and trusts only the operators' own.
	if !isCached && certificate.GetConfiguration() != nil {
		go verifySignatures() //nolint:errcheck // The call below returns the result.
	}
	log, excerptErr := v.openExcerpt(certificate)
	if err := cmp.Or(verifySignatures(), verifyInclusion(certificate), excerptErr); err != nil {
		return nil, err
	}
	return v.verifyEntryUnder(log, certificate.GetEntry())
}

// VerifyCheckpoint checks that an ordering quorum signed the checkpoint in the certificate's header.
// Repeated and concurrent calls with an equal certificate verify its signatures once.
func (v *Verifier) VerifyCheckpoint(certificate *pb.QuorumCertificate) error {
	verifySignatures, _, err := v.prepareCheckpoint(certificate)
	if err != nil {
		return err
	}
	return verifySignatures()
}

// prepareCheckpoint returns the verification of the certificate's signatures, which runs at most once.
func (v *Verifier) prepareCheckpoint(certificate *pb.QuorumCertificate) (verifySignatures func() error, isCached bool, err error) {
	committee, err := v.findCommittee(certificate.GetHeader())
	if err != nil {
		return nil, false, err
	}
	key := signing.Hash("checkpoint-cache", signing.Marshal(certificate))
	if verifySignatures, isCached = v.checkpoints.Get(key); isCached {
		return verifySignatures, true, nil
	}
	verifySignatures = sync.OnceValue(func() error { return committee.VerifyCertificate(certificate) })
	if concurrent, isPresent, _ := v.checkpoints.PeekOrAdd(key, verifySignatures); isPresent {
		return concurrent, true, nil
	}
	return verifySignatures, false, nil
}

// verifyProfile checks that the certificate carries exactly the profile under which the entry was verified.
func verifyProfile(profile *pb.Profile, decision *Decision) error {
	switch {
	case decision.Rule == nil && profile != nil:
		return errors.New("certificate has a profile, but its entry names none")
	case decision.Rule != nil && signing.HashProfile(profile) != decision.Rule.Digest:
		return fmt.Errorf("certificate does not carry profile %s, which its entry names", decision.Rule.Digest)
	}
	return nil
}

// verifyClientSignature checks that signed is the decision's proposal, signed by its client.
func (d *Decision) verifyClientSignature(signed *pb.SignedProposal) error {
	if err := d.CheckProposal(signed.GetProposal()); err != nil {
		return err
	}
	claim := signing.Claim{
		Key:       d.client.Key,
		Message:   signing.BuildSignedProposalMessage(d.Configuration.ID, d.ProposalID, signed),
		Signature: signed.GetSignature(),
	}
	if !d.Configuration.Committee.Verifier.Verify(claim)[0] {
		return fmt.Errorf("signature of client %q on proposal %s is invalid", d.client.Name, d.ProposalID)
	}
	return nil
}

// ReadCertificateFile loads a certificate in JSON. It does not verify it.
func ReadCertificateFile(path string) (*pb.Certificate, error) {
	certificate := &pb.Certificate{}
	if err := textfile.ReadMessage(path, certificate); err != nil {
		return nil, fmt.Errorf("read certificate: %w", err)
	}
	return certificate, nil
}

// WriteCertificateFile stores a certificate as JSON. Only the owner can read a new file, because it holds the change
// and possibly the evidence.
func WriteCertificateFile(path string, certificate *pb.Certificate) error {
	return textfile.WriteMessage(path, certificate, 0o600)
}
