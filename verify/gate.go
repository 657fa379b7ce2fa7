package verify

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The reasons why a valid certificate authorizes nothing.
var (
	ErrNotCommitted = errors.New("change is not committed")
	ErrResolution   = errors.New("reviewers or operators approved the change, not the validators")
	ErrSimulation   = errors.New("log is a simulation")
	ErrExpired      = errors.New("execute-by time has passed")
	ErrFutureDated  = errors.New("entry is dated after the local time")
	ErrRetiredEpoch = errors.New("checkpoint is signed by a retired committee")
)

// GateOptions widen what authorizes a change. The zero value accepts only a commit in a log with real judges.
type GateOptions struct {
	// AcceptResolution also accepts the approval of an escalation by the operators or by a team of reviewers.
	AcceptResolution bool
	// AllowSimulation accepts a log that admits simulated judges and injected errors.
	AllowSimulation bool
	// ClaimID lets a retry of client.Client.AuthorizeChange or ClaimChanges pass again. If it is empty, each call has a random one.
	ClaimID string
	// PlanChanges are all changes of a Terraform plan. client.Client.ClaimChanges needs them to claim any of its decisions.
	PlanChanges []*pb.Change
}

// AuthorizeChange returns a nil error only if certificate allows change to be applied at the time now.
// It is the offline check, which knows of no claim or withdrawal; client.Client.AuthorizeChange does.
// The decision is not nil if the certificate is valid and concerns change, even if it authorizes nothing.
func (v *Verifier) AuthorizeChange(certificate *pb.Certificate, change *pb.Change, options GateOptions, now time.Time) (*Decision, error) {
	decision, err := v.VerifyCertificate(certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate is invalid: %w", err)
	}
	if err := decision.CheckChange(change); err != nil {
		return nil, err
	}
	if err := v.CheckCommittee(certificate); err != nil {
		return decision, err
	}
	return decision, decision.CheckExecutable(options, now)
}

// CheckCommittee returns ErrRetiredEpoch unless the certificate's checkpoint is signed by the keys of the latest epoch that
// the verifier knows. A quorum of retired keys can sign any entry with any ledger time.
func (v *Verifier) CheckCommittee(certificate *pb.Certificate) error {
	if epoch, latest := certificate.GetCheckpoint().GetHeader().GetEpoch(), v.GetLatestEpoch(); epoch < latest.GetEpoch() && !latest.HasSameKeys(latest.FindEpoch(max(epoch, genesis.Epoch))) {
		return fmt.Errorf("%w: its epoch is %d, expected %d; fetch the certificate again", ErrRetiredEpoch, epoch, latest.GetEpoch())
	}
	return nil
}

// GetExecuteBy returns the last time at which the decision can authorize its change.
func (d *Decision) GetExecuteBy() time.Time {
	return time.UnixMilli(d.Entry.GetLedgerTimeMs() + d.Configuration.Parameters.GetExecutionWindowMs()).UTC()
}

// CheckExecutable returns nil only if the decision allows its own change to be applied at the time now.
// It is for readers of the log. A caller who brings a change must use AuthorizeChange.
func (d *Decision) CheckExecutable(options GateOptions, now time.Time) error {
	switch isResolution := d.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED; {
	case d.Outcome != pb.Outcome_OUTCOME_COMMITTED && !isResolution:
		return fmt.Errorf("%w: %s", ErrNotCommitted, d.Describe())
	case isResolution && !options.AcceptResolution:
		return ErrResolution
	}
	if err := cmp.Or(d.CheckValidity(options, now), d.CheckWaiverProof()); err != nil || d.client == nil {
		return err
	}
	// VerifyEntry leaves the signature out, and only f+1 validators need have verified it.
	return d.verifyClientSignature(d.Entry.GetDecision().GetSignedProposal())
}

// CheckValidity makes the checks of a gate that do not depend on the kind of the entry.
func (d *Decision) CheckValidity(options GateOptions, now time.Time) error {
	// Clients tolerate the same clock skew when they sign a proposal.
	maxSkew := time.Duration(d.Configuration.Parameters.GetMaxProposalLifetimeMs()/2) * time.Millisecond
	decidedAt := time.UnixMilli(d.Entry.GetLedgerTimeMs()).UTC()
	switch {
	case d.IsSimulation && !options.AllowSimulation:
		return ErrSimulation
	case now.After(d.GetExecuteBy()):
		return fmt.Errorf("%w: it was %s", ErrExpired, d.GetExecuteBy().Format(time.RFC3339))
	case now.Before(decidedAt.Add(-maxSkew)):
		return fmt.Errorf("%w: local time %s is more than %s before the decision at %s", ErrFutureDated, now.UTC().Format(time.RFC3339), maxSkew, decidedAt.Format(time.RFC3339))
	}
	return nil
}
