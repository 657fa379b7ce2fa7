package verify

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The reasons why the ledger denies a claim, beside ErrNotCommitted and ErrExpired.
var (
	ErrClaimed      = errors.New("authorization is already claimed")
	ErrWithdrawn    = errors.New("authorization is withdrawn")
	ErrNotPermitted = errors.New("client may not claim the authorization")
	ErrNotClaimed   = errors.New("client holds no such claim")
	// ErrRestricted ends with the release of the restriction.
	ErrRestricted = errors.New("change is restricted")
	// ErrConflict means that another change may have outdated the evidence. Submit the change again with new evidence.
	ErrConflict = errors.New("evidence may be outdated")
)

// denials holds for each denial its error, and a text that follows "entry N".
var denials = map[pb.ClaimDenial]struct {
	err  error
	text string
}{
	pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED:  {ErrClaimed, "was claimed before"},
	pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED:   {ErrNotCommitted, "is neither a commit nor an approved resolution"},
	pb.ClaimDenial_CLAIM_DENIAL_EXPIRED:          {ErrExpired, "is too old to be claimed, or precedes the upgrade to format version 2"},
	pb.ClaimDenial_CLAIM_DENIAL_NOT_PERMITTED:    {ErrNotPermitted, "was proposed by another client, so claiming it needs the executor role"},
	pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED:      {ErrNotClaimed, "is in no unapplied claim with this client, claim ID and set of entries"},
	pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED:        {ErrWithdrawn, "is withdrawn by the suspension of its domain"},
	pb.ClaimDenial_CLAIM_DENIAL_CLIENT_REVOKED:   {ErrWithdrawn, "is withdrawn by the revocation of its client's key or permission"},
	pb.ClaimDenial_CLAIM_DENIAL_REVIEWER_REVOKED: {ErrWithdrawn, "is withdrawn by a change of the team that approved it"},
	pb.ClaimDenial_CLAIM_DENIAL_ATTESTOR_REVOKED: {ErrWithdrawn, "is withdrawn by the revocation of an attestor that its policy accepts"},
	pb.ClaimDenial_CLAIM_DENIAL_LABELLED:         {ErrWithdrawn, "is withdrawn by an audit label"},

	pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN:          {ErrWithdrawn, "is withdrawn by an operator"},
	pb.ClaimDenial_CLAIM_DENIAL_REFUSED:            {ErrWithdrawn, "is withdrawn by a refusal on newer attested evidence"},
	pb.ClaimDenial_CLAIM_DENIAL_RESTRICTED:         {ErrRestricted, "is covered by a restriction"},
	pb.ClaimDenial_CLAIM_DENIAL_PRECEDES_UPGRADE:   {ErrWithdrawn, "precedes the upgrade to protocol version 4, so the gate cannot validate its evidence; unless it is applied, submit the change again with a new idempotency key"},
	pb.ClaimDenial_CLAIM_DENIAL_CONFLICT:           {ErrConflict, "has evidence that was attested before a conflicting change was applied"},
	pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED: {ErrConflict, "must wait for the result of a conflicting change that is claimed and may still be applied"},
	pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_IN_CLAIM:  {ErrConflict, "has evidence that another change of the same claim outdates"},
	pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD:   {ErrConflict, "has evidence that is older than the ledger's record of applied changes, or than that of a proposal beyond its attempt limit"},

	pb.ClaimDenial_CLAIM_DENIAL_KEY_OPEN:           {ErrClaimed, "has an exclusive claim ID that is granted and has no result"},
	pb.ClaimDenial_CLAIM_DENIAL_KEY_CLOSED:         {ErrClaimed, "has an exclusive claim ID that already has a result"},
	pb.ClaimDenial_CLAIM_DENIAL_UNCHECKED_ACTION:   {ErrRestricted, "must be checked against a new restriction or suspension"},
	pb.ClaimDenial_CLAIM_DENIAL_TOO_MANY_OPEN_KEYS: {ErrNotPermitted, "must wait, because its client has the maximum number of exclusive claims without a result"},

	pb.ClaimDenial_CLAIM_DENIAL_EXECUTION_ID_USED: {ErrClaimed, "has an execution ID that is already used"},
	pb.ClaimDenial_CLAIM_DENIAL_EXECUTION_ID_OVERRULED: {
		ErrWithdrawn, "has the execution ID of a proposal that is denied or withdrawn",
	},
	pb.ClaimDenial_CLAIM_DENIAL_MAY_CONFLICT_UNAPPLIED: {
		ErrConflict, "must wait for the results of the claimed changes from before the upgrade to protocol version 4, or for one execution window",
	},
}

// GetClaim returns the claim that the entry answers, or nil for another kind of entry.
func (d *Decision) GetClaim() *pb.Claim { return d.Entry.GetClaim().GetClaim() }

// CheckAccepted returns nil only if the entry grants its claim or records its result.
func (d *Decision) CheckAccepted() error {
	switch record := d.Entry.GetClaim(); {
	case record == nil:
		return fmt.Errorf("entry %d answers no claim", d.Index)
	case record.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED:
		return nil
	default:
		return fmt.Errorf("%w: %s", denials[record.GetDenial()].err, describeDenial(record))
	}
}

// verifyClaim checks the entry's form. The answer depends on other entries, so only the checkpoint vouches for it.
func verifyClaim(log *genesis.Log, entry *pb.Entry) (*Decision, error) {
	record := entry.GetClaim()
	if entry.GetDecision() != nil || entry.GetGovernance() != nil || pb.ClaimDenial_name[int32(record.GetDenial())] == "" {
		return nil, errors.New("claim entry is malformed")
	}
	if err := genesis.ValidateClaim(record.GetClaim()); err != nil {
		return nil, err
	}
	return &Decision{
		Index: entry.GetIndex(), ProposalID: signing.HashClaimRecord(record), Outcome: getClaimOutcome(record),
		Entry: entry, IsSimulation: log.Genesis.GetSimulation(), Configuration: log,
	}, nil
}

func getClaimOutcome(record *pb.ClaimRecord) pb.Outcome {
	switch denial, kind := record.GetDenial(), record.GetClaim().GetKind(); {
	case kind == pb.ClaimKind_CLAIM_KIND_QUERY:
		return pb.Outcome_OUTCOME_QUERIED
	case denial == pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED:
		return pb.Outcome_OUTCOME_ALREADY_CLAIMED
	case denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED:
		return pb.Outcome_OUTCOME_CLAIM_DENIED
	case kind == pb.ClaimKind_CLAIM_KIND_APPLIED:
		return pb.Outcome_OUTCOME_APPLIED
	case kind == pb.ClaimKind_CLAIM_KIND_FAILED || kind == pb.ClaimKind_CLAIM_KIND_ABORTED || kind == pb.ClaimKind_CLAIM_KIND_UNSENT:
		return pb.Outcome_OUTCOME_FAILED
	case kind == pb.ClaimKind_CLAIM_KIND_STARTED || kind == pb.ClaimKind_CLAIM_KIND_ENDED:
		return pb.Outcome_OUTCOME_UNCONFIRMED
	default:
		return pb.Outcome_OUTCOME_CLAIMED
	}
}

// unauthorizedSubject describes an exclusive claim that names no authorization.
const unauthorizedSubject = "a call without an authorization"

func (d *Decision) describeClaim() string {
	claim := d.GetClaim()
	if claim.GetKind() == pb.ClaimKind_CLAIM_KIND_EXEMPT {
		return fmt.Sprintf("%s with claim ID %q relied on exemptions: %s", claim.GetClient(), claim.GetClaimId(), claim.GetNote())
	}
	indexes := claim.GetEntryIndexes()
	subject := unauthorizedSubject
	if len(indexes) == 1 {
		subject = fmt.Sprintf("entry %d", indexes[0])
	} else if len(indexes) > 1 {
		subject = fmt.Sprintf("%d entries from %d to %d", len(indexes), indexes[0], indexes[len(indexes)-1])
	}
	var text string
	switch d.Outcome {
	case pb.Outcome_OUTCOME_CLAIMED:
		text = "claimed " + subject
	case pb.Outcome_OUTCOME_APPLIED:
		text = "applied " + subject
	case pb.Outcome_OUTCOME_FAILED:
		text = "failed to apply " + subject
	case pb.Outcome_OUTCOME_UNCONFIRMED:
		text = "forwarded " + subject + " with an unknown effect"
	case pb.Outcome_OUTCOME_QUERIED:
		text = "queried the state of its call"
	default:
		text = fmt.Sprintf("requested %s, but %s", subject, describeDenial(d.Entry.GetClaim()))
	}
	if claim.GetNote() != "" {
		text += ": " + claim.GetNote()
	}
	return fmt.Sprintf("%s with claim ID %q %s", claim.GetClient(), claim.GetClaimId(), text)
}

func describeDenial(record *pb.ClaimRecord) string {
	text := fmt.Sprintf("entry %d %s", record.GetDeniedIndex(), denials[record.GetDenial()].text)
	if claim := record.GetClaim(); claim.GetIsExclusive() && len(claim.GetEntryIndexes()) == 0 {
		text = unauthorizedSubject + " " + denials[record.GetDenial()].text
	}
	if record.WithdrawalIndex != nil {
		text += fmt.Sprintf(" in entry %d", record.GetWithdrawalIndex())
	}
	if record.BlockingIndex != nil {
		text += fmt.Sprintf(" (entry %d)", record.GetBlockingIndex())
	}
	if errors.Is(denials[record.GetDenial()].err, ErrConflict) {
		text += "; collect new evidence and submit the change again"
	}
	return text
}
