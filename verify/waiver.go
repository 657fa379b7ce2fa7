package verify

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrUnprovenWaiver means that a commit names a waived lineage without the operators' signatures, as those of blocks before version 5 do.
// Its receipt is valid in a log that began before that version, but authorizes nothing.
var ErrUnprovenWaiver = errors.New("commit does not prove that operators waived its lineage")

func (d *Decision) needsWaiver() bool {
	return d.Outcome == pb.Outcome_OUTCOME_COMMITTED && d.Entry.GetDecision().GetWaivedLineage() != ""
}

// CheckWaiverProof returns ErrUnprovenWaiver for a commit that names a waived lineage without the operators' signatures.
// A true receipt of a release before 0.5 has that form, and so has a forgery by an ordering quorum.
func (d *Decision) CheckWaiverProof() error {
	if record := d.Entry.GetDecision(); d.needsWaiver() && record.GetWaiver() == nil {
		return fmt.Errorf("%w %.64q", ErrUnprovenWaiver, record.GetWaivedLineage())
	}
	return nil
}

// verifyWaiver checks that the operators signed a waiver that covers the decision. Only the checkpoint vouches that they had not ended it.
func verifyWaiver(d *Decision) error {
	record, log := d.Entry.GetDecision(), d.Configuration
	proof := record.GetWaiver()
	action, waiver := proof.GetAction(), proof.GetAction().GetWaiver()
	switch {
	case proof == nil && log.Genesis.GetProvesWaivers():
		return d.CheckWaiverProof()
	case proof == nil:
		return nil
	case !d.needsWaiver() || waiver == nil || action.GetVersion() != signing.FormatVersion || proof.GetInstalled() != nil:
		return errors.New("waiver is malformed, or the entry is no commit with a waived lineage")
	case waiver.GetLineage() != record.GetWaivedLineage() || waiver.GetExpiresAtMs() <= d.Entry.GetLedgerTimeMs() ||
		len(waiver.GetDomains()) > 0 && !slices.Contains(waiver.GetDomains(), record.GetDomain()):
		return fmt.Errorf("the waiver of %.200s does not cover lineage %.64q in domain %q at ledger time %d ms",
			DescribeWaiver(waiver), record.GetWaivedLineage(), record.GetDomain(), d.Entry.GetLedgerTimeMs())
	}
	if err := log.VerifyActionSignatures(action, proof.GetSignatures()); err != nil {
		return fmt.Errorf("waiver: %w", err)
	}
	return nil
}
