// Package governance defines what the operators' signed actions do. Its functions are pure, so the ledger, the API
// and the operators' tools share them. docs/operations/governance.md is the specification.
package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// MaxActionBytes is the size limit of an encoded SignedAction.
	MaxActionBytes = 96 << 10
	// MaxActionWithReceiptBytes replaces it for a label, a withdrawal or a resolution after AbridgeReceipt.
	// It holds an entry in which each of 256 validators makes 16 citations of its own, of the maximum length.
	MaxActionWithReceiptBytes = 1536 << 10
	// MaxReasonLength is the limit in bytes on Action.reason.
	MaxReasonLength = 2048
	// ResolutionWindowMs is the ledger time for which an escalation can be resolved, or a decision labelled.
	// It bounds what the ledger remembers in order to refuse a second resolution.
	ResolutionWindowMs = 90 * 24 * 60 * 60 * 1000
)

// Errors of Apply, each wrapped with its cause. Any other error means that the action is invalid.
var (
	// ErrSuperseded means that another action came first.
	ErrSuperseded = errors.New("action is superseded")
	// ErrRestrictionAbsent is the ErrSuperseded of a release. A state that precedes the restriction gives it too.
	ErrRestrictionAbsent = fmt.Errorf("%w", ErrSuperseded)
	// ErrFutureSequence means that the action was drafted for a later configuration.
	ErrFutureSequence = errors.New("action is for a configuration that is not installed")
	// ErrFutureEntry means that a block before version 4 has an action on an entry that is dated after ledger time.
	ErrFutureEntry = errors.New("action is for an entry after ledger time")
	// ErrUnauthorized means that too few operators signed the action.
	ErrUnauthorized = errors.New("action is not authorized")
)

// State is what governance determines at one index of the log. It is immutable.
type State struct {
	Log *genesis.Log
	// Suspensions is in log order.
	Suspensions []*pb.SuspensionRecord
	// Restrictions is in log order.
	Restrictions []*pb.RestrictionRecord
	// RedactedItems is in ascending order of digest, and RedactedBundles of entry index. Only validators know them.
	RedactedItems   []*pb.RedactedItem
	RedactedBundles []*pb.RedactedBundle
	// ComparesLiteralNames is set for a block before protocol version 5, in which a restriction covers no other spelling of a name.
	ComparesLiteralNames bool
}

// FindSuspension returns the domain's suspension, or nil.
func (s State) FindSuspension(domain string) *pb.SuspensionRecord {
	if index := slices.IndexFunc(s.Suspensions, func(record *pb.SuspensionRecord) bool { return record.GetDomain() == domain }); index >= 0 {
		return s.Suspensions[index]
	}
	return nil
}

// Apply returns the state after the action becomes the entry at entryIndex, and that entry's content.
// It does not check that an escalation is unresolved; the ledger does.
func (s State) Apply(signed *pb.SignedAction, entryIndex uint64, ledgerTimeMs int64) (State, *pb.Governance, error) {
	action := signed.GetAction()
	if err := s.checkForm(signed); err != nil {
		return s, nil, err
	}
	signatures := slices.SortedStableFunc(slices.Values(signed.GetSignatures()), func(a, b *pb.OperatorSignature) int {
		return strings.Compare(a.GetOperator(), b.GetOperator())
	})
	record := &pb.Governance{Action: action, Signatures: signatures[:min(len(signatures), s.Log.CountRequiredSignatures(action))]}
	if err := s.Log.VerifyActionSignatures(action, record.GetSignatures()); err != nil {
		return s, nil, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	next, err := s, error(nil)
	switch body := action.GetBody().(type) {
	case *pb.Action_Change:
		if next, err = s.ApplyChange(body.Change); err == nil {
			err = checkExpiries(body.Change, ledgerTimeMs)
		}
		if err == nil {
			next.Log = s.Log.Install(next.Log, signing.HashAction(action), record.GetSignatures(), entryIndex)
			record.Installed = next.Log.Version
		}
	case *pb.Action_Suspension:
		next, err = s.Suspend(body.Suspension.GetDomain(), entryIndex)
	case *pb.Action_Resolution:
		err = s.checkResolution(body.Resolution, signed.GetReceipt(), ledgerTimeMs)
	case *pb.Action_Restriction:
		next, err = s.placeRestriction(body.Restriction, entryIndex, ledgerTimeMs)
	case *pb.Action_RestrictionRelease:
		next, err = s.releaseRestrictions(body.RestrictionRelease)
	case *pb.Action_Withdrawal:
		err = s.checkWithdrawal(body.Withdrawal, signed.GetReceipt(), ledgerTimeMs)
	case *pb.Action_Waiver:
		err = checkWaiverExpiry(body.Waiver, ledgerTimeMs)
	case *pb.Action_Redaction:
		next, err = s.applyRedaction(body.Redaction, entryIndex)
	case *pb.Action_Label:
		err = s.checkLabel(body.Label, signed.GetReceipt(), ledgerTimeMs)
	case *pb.Action_Emergency:
		err = s.checkEmergencyEntry(signed, ledgerTimeMs)
	}
	if err = cmp.Or(err, s.checkUnrestricted(action.GetResolution())); err != nil {
		return s, nil, err
	}
	return next, record, nil
}

// checkForm makes the checks that cost less than a signature.
func (s State) checkForm(signed *pb.SignedAction) error {
	action := signed.GetAction()
	maxBytes := MaxActionBytes
	if needsReceipt(action) {
		maxBytes = MaxActionWithReceiptBytes
	}
	if err := cmp.Or(checkSize(proto.Size(AbridgeReceipt(signed)), maxBytes), checkSize(proto.Size(action), MaxActionBytes)); err != nil {
		return err
	}
	if action.GetVersion() != signing.FormatVersion {
		return fmt.Errorf("action has version %d, expected %d", action.GetVersion(), signing.FormatVersion)
	}
	if action.GetAbandonsRationales() && action.GetChange() == nil && action.GetRedaction() == nil {
		return errors.New("action has abandons_rationales, expected it only in a configuration change or a redaction")
	}
	if length := len(action.GetReason()); length > MaxReasonLength {
		return fmt.Errorf("reason has %d bytes, limit is %d", length, MaxReasonLength)
	}
	switch body := action.GetBody().(type) {
	case *pb.Action_Change:
		return checkSequence(body.Change.GetSequence(), s.Log.Sequence+1)
	case *pb.Action_Suspension:
		if body.Suspension.GetDrift() != nil {
			return errors.New("suspension has drift set, which only the ledger may")
		}
		return checkSequence(body.Suspension.GetSequence(), s.Log.Sequence)
	case *pb.Action_Outage:
		return errors.New("action is an outage, which only the ledger may log")
	case *pb.Action_Waiver:
		return s.checkWaiverForm(body.Waiver)
	case *pb.Action_Restriction, *pb.Action_RestrictionRelease:
		return genesis.ValidateRestrictions(action)
	case *pb.Action_Emergency:
		return genesis.ValidateEmergency(body.Emergency)
	case *pb.Action_Resolution, *pb.Action_Label, *pb.Action_Redaction, *pb.Action_Withdrawal:
		return nil
	default:
		return errors.New("action has no change, suspension, resolution or label")
	}
}

func needsReceipt(action *pb.Action) bool {
	return action.GetLabel() != nil || action.GetResolution() != nil || action.GetWithdrawal() != nil
}

func checkSize(byteCount, maxBytes int) error {
	if byteCount > maxBytes {
		return fmt.Errorf("signed action has %d bytes, limit is %d", byteCount, maxBytes)
	}
	return nil
}

func checkSequence(actual, expected uint64) error {
	switch {
	case actual < expected:
		return fmt.Errorf("%w: it has sequence %d, expected %d; draft it again", ErrSuperseded, actual, expected)
	case actual > expected:
		return fmt.Errorf("%w: it has sequence %d, expected %d", ErrFutureSequence, actual, expected)
	default:
		return nil
	}
}

func checkExpiries(change *pb.ConfigurationChange, ledgerTimeMs int64) error {
	for _, operation := range change.GetOperations() {
		if profile := operation.GetInstallProfile(); profile != nil && profile.GetExpiresAtMs() <= ledgerTimeMs {
			return fmt.Errorf("profile of domain %q has expires_at_ms %d, expected a time after ledger time %d",
				profile.GetDomain(), profile.GetExpiresAtMs(), ledgerTimeMs)
		}
	}
	return nil
}

// Suspend returns the state after the entry at entryIndex suspends the domain.
func (s State) Suspend(domain string, entryIndex uint64) (State, error) {
	if s.Log.FindDomain(domain) == nil {
		return s, fmt.Errorf("domain %q has no policy", domain)
	}
	if record := s.FindSuspension(domain); record != nil {
		return s, fmt.Errorf("%w: entry %d has already suspended domain %q", ErrSuperseded, record.GetEntryIndex(), domain)
	}
	s.Suspensions = append(slices.Clone(s.Suspensions), &pb.SuspensionRecord{Domain: domain, EntryIndex: entryIndex})
	return s, nil
}

func (s State) checkResolution(resolution *pb.Resolution, receipt *pb.Certificate, ledgerTimeMs int64) error {
	decision, err := verifyResolved(verify.New(s.Log).VerifyInclusion, resolution, receipt)
	if err != nil {
		return err
	}
	return cmp.Or(checkAge(decision, ledgerTimeMs), s.checkTeamApproval(resolution))
}

func checkAge(decision *verify.Decision, ledgerTimeMs int64) error {
	if ageMs := ledgerTimeMs - decision.Entry.GetLedgerTimeMs(); ageMs >= ResolutionWindowMs {
		return fmt.Errorf("entry %d is %d ms old, limit is %d", decision.Index, ageMs, int64(ResolutionWindowMs))
	}
	return nil
}

// VerifyEscalation checks that receipt proves the escalation that resolution answers.
func VerifyEscalation(log *genesis.Log, resolution *pb.Resolution, receipt *pb.Certificate) (*verify.Decision, error) {
	return verifyResolved(verify.New(log).VerifyCertificate, resolution, receipt)
}

// receiptVerifier is Verifier.VerifyCertificate for operators, and Verifier.VerifyInclusion for validators, who have computed the entry.
type receiptVerifier func(*pb.Certificate) (*verify.Decision, error)

func verifyResolved(verifyReceipt receiptVerifier, resolution *pb.Resolution, receipt *pb.Certificate) (*verify.Decision, error) {
	decision, err := verifyEscalationReceipt(verifyReceipt, receipt)
	if err != nil {
		return nil, err
	}
	if decision.Index != resolution.GetEscalationIndex() {
		return nil, fmt.Errorf("receipt is for entry %d, expected escalation_index %d", decision.Index, resolution.GetEscalationIndex())
	}
	if err := decision.CheckProposal(resolution.GetProposal()); err != nil {
		return nil, err
	}
	return decision, nil
}

func verifyEscalationReceipt(verifyReceipt receiptVerifier, receipt *pb.Certificate) (*verify.Decision, error) {
	decision, err := verifyReceipt(receipt)
	if err != nil {
		return nil, fmt.Errorf("receipt of the escalation: %w", err)
	}
	if decision.Outcome != pb.Outcome_OUTCOME_ESCALATED {
		return nil, fmt.Errorf("entry %d has outcome %v, expected an escalation", decision.Index, decision.Outcome)
	}
	return decision, nil
}
