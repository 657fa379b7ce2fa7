package genesis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxRestrictedActions is the limit on the elements of Restriction.actions.
const MaxRestrictedActions = 16

// ValidateRestrictions checks everything that depends on no log about the restrictions that action places or releases.
func ValidateRestrictions(action *pb.Action) error {
	if release := action.GetRestrictionRelease(); release != nil {
		records := release.GetRestrictions()
		if len(records) == 0 {
			return errors.New("release names no restriction")
		}
		for offset, record := range records {
			if offset > 0 && record.GetEntryIndex() <= records[offset-1].GetEntryIndex() {
				return fmt.Errorf("restriction %d is repeated or out of order", record.GetEntryIndex())
			}
			if attestor := release.GetAttestor(); attestor != "" && attestor != record.GetRestriction().GetAttestor() {
				return fmt.Errorf("attestor %.*q did not place restriction %d, so it cannot release it", MaxNameLength, attestor, record.GetEntryIndex())
			}
		}
	}
	for _, restriction := range listRestrictions(action) {
		if err := validateResourcePattern(restriction.GetResource()); err != nil {
			return err
		}
		if count := len(restriction.GetActions()); count > MaxRestrictedActions {
			return fmt.Errorf("restriction has %d actions, limit is %d", count, MaxRestrictedActions)
		}
		for _, name := range restriction.GetActions() {
			if err := validateName("action", name); err != nil {
				return err
			}
			if strings.Contains(name, "*") {
				return fmt.Errorf(`action %q contains "*", expected an exact name; a restriction without actions covers all`, name)
			}
		}
	}
	return nil
}

// validateResourcePattern also refuses the invisible characters with which a restriction would silently match nothing.
func validateResourcePattern(pattern string) error {
	if err := validateText("resource pattern", pattern, bundle.MaxResourceLength); err != nil {
		return err
	}
	if strings.Contains(strings.TrimSuffix(pattern, "*"), "*") || strings.ContainsFunc(pattern, unicode.IsControl) || strings.TrimSpace(pattern) != pattern {
		return fmt.Errorf(`resource pattern is %q, expected a name or a prefix followed by "*", without control characters or surrounding whitespace`, pattern)
	}
	return nil
}

func validateRestrictionScope(attestor *pb.Attestor) error {
	for _, pattern := range attestor.GetRestrictionScope() {
		if err := validateResourcePattern(pattern); err != nil {
			return fmt.Errorf("restriction_scope of attestor %q: %w", attestor.GetName(), err)
		}
	}
	return nil
}

func listRestrictions(action *pb.Action) (restrictions []*pb.Restriction) {
	if placed := action.GetRestriction(); placed != nil {
		return []*pb.Restriction{placed}
	}
	for _, record := range action.GetRestrictionRelease().GetRestrictions() {
		restrictions = append(restrictions, record.GetRestriction())
	}
	return restrictions
}

// GetSigningAttestor returns the attestor that signs the action, or "" if operators do.
func GetSigningAttestor(action *pb.Action) string {
	return cmp.Or(action.GetRestriction().GetAttestor(), action.GetRestrictionRelease().GetAttestor())
}

// FindAttestor returns the attestor with the given name, or nil.
func (l *Log) FindAttestor(name string) *pb.Attestor {
	for _, attestor := range l.Configuration.GetAttestors() {
		if attestor.GetName() == name {
			return attestor
		}
	}
	return nil
}

// FindAttestorByKey returns the name of the attestor with the given public key.
func (l *Log) FindAttestorByKey(publicKey []byte) (string, bool) {
	for _, attestor := range l.Configuration.GetAttestors() {
		if bytes.Equal(attestor.GetPublicKey(), publicKey) {
			return attestor.GetName(), true
		}
	}
	return "", false
}

// verifyAttestorAction checks that the action's attestor alone signed it, and that it stays within that attestor's scope.
func (l *Log) verifyAttestorAction(action *pb.Action, signatures []*pb.OperatorSignature) error {
	name := GetSigningAttestor(action)
	attestor := l.FindAttestor(name)
	if attestor == nil {
		return fmt.Errorf("signer %.*q is not an attestor", MaxNameLength, name)
	}
	scope := attestor.GetRestrictionScope()
	for _, restriction := range listRestrictions(action) {
		if !slices.ContainsFunc(scope, func(pattern string) bool { return MatchResource(pattern, restriction.GetResource()) }) {
			return fmt.Errorf("resource %q is outside the restriction scope %q of attestor %q", restriction.GetResource(), scope, name)
		}
	}
	if len(signatures) != 1 || signatures[0].GetOperator() != name {
		return fmt.Errorf("action has %d signatures, expected only that of attestor %q", len(signatures), name)
	}
	if !l.Committee.Verifier.Verify(signing.Claim{Key: l.attestorKeys[name], Message: signing.BuildActionMessage(l.ID, action), Signature: signatures[0].GetSignature()})[0] {
		return fmt.Errorf("signature of attestor %q is invalid", name)
	}
	return nil
}
