package governance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// MaxRestrictions limits those in force of the operators together, and separately those of each attestor,
	// so that no attestor can keep another signer from placing one.
	MaxRestrictions = 1000
	// maxRestrictionDelayMs is the longest time from the draft of a restriction to its entry. It is far below
	// ResolutionWindowMs, for which the ledger remembers the action.
	maxRestrictionDelayMs = 7 * 24 * 60 * 60 * 1000
	// restrictionClockToleranceMs lets a restriction apply although the signer's clock is ahead of ledger time.
	restrictionClockToleranceMs = 24 * 60 * 60 * 1000
)

// DraftRestriction returns the unsigned action that places a restriction on the resources that pattern selects.
// It covers all actions if none is given. attestor is empty if an operator signs.
func (s State) DraftRestriction(reason, attestor, pattern string, actions []string, now time.Time) (*pb.SignedAction, error) {
	if !norm.NFC.IsNormalString(pattern) { // The ledger compares bytes, and a gateway accepts only names in this form.
		return nil, fmt.Errorf("pattern %+q is not in Unicode normalization form C, expected %+q", pattern, norm.NFC.String(pattern))
	}
	restriction := &pb.Restriction{Resource: pattern, Actions: actions, SubmitByMs: now.UnixMilli() + maxRestrictionDelayMs, Attestor: attestor}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Restriction{Restriction: restriction}}, nil)
}

// DraftRestrictionRelease returns the unsigned action that ends the restrictions which the entries at entryIndexes placed.
// attestor is empty if operators sign.
func (s State) DraftRestrictionRelease(reason, attestor string, entryIndexes ...uint64) (*pb.SignedAction, error) {
	release := &pb.RestrictionRelease{Attestor: attestor}
	for _, entryIndex := range slices.Compact(slices.Sorted(slices.Values(entryIndexes))) {
		offset, isFound := searchRestriction(s.Restrictions, entryIndex)
		if !isFound {
			return nil, fmt.Errorf("entry %d is not a restriction in force", entryIndex)
		}
		release.Restrictions = append(release.Restrictions, s.Restrictions[offset])
	}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_RestrictionRelease{RestrictionRelease: release}}, nil)
}

func searchRestriction(records []*pb.RestrictionRecord, entryIndex uint64) (offset int, isFound bool) {
	return slices.BinarySearchFunc(records, entryIndex, func(record *pb.RestrictionRecord, index uint64) int {
		return cmp.Compare(record.GetEntryIndex(), index)
	})
}

// FindRestriction returns the oldest restriction in force that covers the change, or nil.
func (s State) FindRestriction(change *pb.Change) *pb.RestrictionRecord {
	names := append(genesis.ListAffectedNames(change), change.GetResource())
	if !s.ComparesLiteralNames {
		names = append(names, genesis.ListKubernetesNames(change)...)
	}
	return s.FindRestrictionFunc(names, func(action string) bool { return action == change.GetAction() })
}

// FindRestrictionFunc is FindRestriction for a change of resources whose action satisfies isAction.
// A resource with a wildcard counts as every name that begins with the text before the wildcard.
func (s State) FindRestrictionFunc(resources []string, isAction func(string) bool) *pb.RestrictionRecord {
	if len(s.Restrictions) == 0 {
		return nil
	}
	type target struct {
		bundle.Spellings
		isGrant, isDeletion bool
	}
	targets := make([]target, len(resources))
	for offset, name := range resources {
		resource, isGrant := strings.CutPrefix(name, GrantPrefix)
		var isDeletion bool
		if !s.ComparesLiteralNames {
			resource, isDeletion = strings.CutPrefix(resource, genesis.DeletionPrefix)
		}
		targets[offset] = target{s.listSpellings(resource), isGrant, isDeletion}
	}
	for _, record := range s.Restrictions {
		pattern, actions := s.listSpellings(record.GetRestriction().GetResource()), record.GetRestriction().GetActions()
		if !pattern.IsPlain() && mayLeaveScope(record.GetRestriction()) { // It was placed before version 5.
			pattern.Normalized, pattern.Alias = pattern.Literal, pattern.Literal
		}
		for _, target := range targets {
			coversAction := func(action string) bool {
				return isAction(action) || isAction(ActionUnmapped) && (!target.isGrant || action == actionGrant) ||
					target.isDeletion && action == genesis.ActionKubernetesDelete
			}
			if coversAnySpelling(pattern, target.Spellings) && (len(actions) == 0 || slices.ContainsFunc(actions, coversAction)) {
				return record
			}
		}
	}
	return nil
}

func (s State) listSpellings(name string) bundle.Spellings {
	if s.ComparesLiteralNames {
		return bundle.Spellings{Literal: name, Normalized: name, Alias: name}
	}
	return bundle.ListSpellings(name)
}

// mayLeaveScope reports whether the pattern of an attestor has a parent segment. Only its literal text is compared with the attestor's scope.
func mayLeaveScope(restriction *pb.Restriction) bool {
	return restriction.GetAttestor() != "" && genesis.MayLeavePrefix(strings.ReplaceAll(restriction.GetResource(), ":", "/"))
}

// coversAnySpelling does not compare two aliases, which are equal for some distinct secrets.
func coversAnySpelling(pattern, resource bundle.Spellings) bool {
	if pattern.IsPlain() && resource.IsPlain() {
		return coversResource(pattern.Literal, resource.Literal)
	}
	for _, name := range []string{resource.Literal, resource.Normalized} {
		if slices.ContainsFunc(pattern.ListNames(), func(spelling string) bool { return coversResource(spelling, name) }) {
			return true
		}
	}
	return coversResource(pattern.Normalized, resource.Alias)
}

func coversResource(pattern, resource string) bool {
	if offset := strings.IndexAny(resource, bundle.Wildcards); offset >= 0 && strings.HasPrefix(pattern, resource[:offset]) {
		return true
	}
	child, isInside := strings.CutPrefix(pattern, strings.TrimRight(resource, "/")) // A change of a resource also changes what it contains.
	return genesis.MatchResource(pattern, resource) || isInside && strings.HasPrefix(child, "/")
}

// checkUnrestricted returns an error if resolution approves a change that a restriction covers.
func (s State) checkUnrestricted(resolution *pb.Resolution) error {
	if record := s.FindRestriction(resolution.GetProposal().GetChange()); record != nil && resolution.GetApproved() {
		return fmt.Errorf("escalation %d cannot be approved while entry %d restricts %s",
			resolution.GetEscalationIndex(), record.GetEntryIndex(), verify.DescribeRestriction(record.GetRestriction()))
	}
	return nil
}

func (s State) placeRestriction(restriction *pb.Restriction, entryIndex uint64, ledgerTimeMs int64) (State, error) {
	if submitByMs := restriction.GetSubmitByMs(); submitByMs <= ledgerTimeMs || submitByMs-ledgerTimeMs > maxRestrictionDelayMs+restrictionClockToleranceMs {
		return s, fmt.Errorf("restriction must be submitted by %s, expected a time within 7 days after ledger time %s", formatTime(submitByMs), formatTime(ledgerTimeMs))
	}
	if !s.ComparesLiteralNames && mayLeaveScope(restriction) {
		return s, fmt.Errorf("resource %q is outside the restriction scope of attestor %q, because it has \"..\" as a path segment", restriction.GetResource(), restriction.GetAttestor())
	}
	var placedCount int
	for _, record := range s.Restrictions {
		if record.GetRestriction().GetAttestor() == restriction.GetAttestor() {
			placedCount++
		}
	}
	if placedCount >= MaxRestrictions {
		return s, fmt.Errorf("%d restrictions of %s are in force, which is the limit", placedCount, cmp.Or(restriction.GetAttestor(), "the operators"))
	}
	s.Restrictions = append(slices.Clip(s.Restrictions), &pb.RestrictionRecord{EntryIndex: entryIndex, Restriction: restriction})
	return s, nil
}

func (s State) releaseRestrictions(release *pb.RestrictionRelease) (State, error) {
	remaining := slices.Clone(s.Restrictions)
	for _, record := range release.GetRestrictions() {
		offset, isFound := searchRestriction(remaining, record.GetEntryIndex())
		if !isFound || !proto.Equal(remaining[offset], record) {
			return s, fmt.Errorf("%w: entry %d is not a restriction in force on %s", ErrRestrictionAbsent, record.GetEntryIndex(), verify.DescribeRestriction(record.GetRestriction()))
		}
		remaining = slices.Delete(remaining, offset, offset+1)
	}
	s.Restrictions = remaining
	return s, nil
}

func describeRestrictionRelease(release *pb.RestrictionRelease) (lines []string) {
	for _, record := range release.GetRestrictions() {
		lines = append(lines, fmt.Sprintf("Release the restriction of entry %d on %s.", record.GetEntryIndex(), verify.DescribeRestriction(record.GetRestriction())))
	}
	return lines
}
