package checker

import (
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// restrictions holds those in force. It is replaced, never modified.
type restrictions []*pb.RestrictionRecord

func selectsResource(pattern, resource string) bool {
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return pattern == resource || isPrefix && strings.HasPrefix(resource, prefix)
}

// listCovering returns the entry indexes of the restrictions that cover change.
func (r restrictions) listCovering(change *pb.Change) (indexes []uint64) {
	wildcardOffset := strings.IndexAny(change.GetResource(), "*?")
	for _, record := range r {
		pattern, actions := record.GetRestriction().GetResource(), record.GetRestriction().GetActions()
		isInside := strings.HasPrefix(pattern, strings.TrimRight(change.GetResource(), "/")+"/")
		if (isInside || selectsResource(pattern, change.GetResource()) || wildcardOffset >= 0 && strings.HasPrefix(pattern, change.GetResource()[:wildcardOffset])) &&
			(len(actions) == 0 || slices.Contains(actions, change.GetAction())) {
			indexes = append(indexes, record.GetEntryIndex())
		}
	}
	return indexes
}

// applyRestriction takes an entry that places or releases restrictions, and returns how many operators must have signed it.
func (c *checker) applyRestriction(state *governanceState, entry *pb.Entry, threshold int) (requiredCount int) {
	index, action := entry.GetIndex(), entry.GetGovernance().GetAction()
	attestor, records := action.GetRestrictionRelease().GetAttestor(), action.GetRestrictionRelease().GetRestrictions()
	for _, released := range records {
		remaining := slices.DeleteFunc(slices.Clone(state.restrictions), func(record *pb.RestrictionRecord) bool {
			return record.GetEntryIndex() == released.GetEntryIndex() && (attestor == "" || attestor == record.GetRestriction().GetAttestor())
		})
		c.assertTrue(Governed, len(remaining) < len(state.restrictions), "entry %d releases entry %d, which is no restriction that its signers may release", index, released.GetEntryIndex())
		state.restrictions = remaining
	}
	if placed := action.GetRestriction(); placed != nil {
		c.assertTrue(Governed, !slices.ContainsFunc(c.log[:index], func(earlier logEntry) bool { return earlier.id == c.log[index].id }), "entry %d repeats a restriction", index)
		attestor, records, threshold = placed.GetAttestor(), restrictions{{EntryIndex: index, Restriction: placed}}, 1
		state.restrictions = slices.Concat(state.restrictions, records)
	}
	if attestor == "" {
		return threshold
	}
	current, actionID := c.getLatestConfiguration(), HashAction(action)
	for _, record := range records {
		c.assertTrue(Governed, slices.ContainsFunc(current.source.GetAttestors(), func(registered *pb.Attestor) bool {
			isInScope := func(pattern string) bool { return selectsResource(pattern, record.GetRestriction().GetResource()) }
			isValid := func(signature *pb.OperatorSignature) bool {
				return current.verifySignature(registered.GetPublicKey(), signature.GetSignature(), "action", 0, actionID[:], nil)
			}
			return registered.GetName() == attestor && slices.ContainsFunc(registered.GetRestrictionScope(), isInScope) && slices.ContainsFunc(entry.GetGovernance().GetSignatures(), isValid)
		}), "entry %d lacks the signature of an attestor that may restrict %q", index, record.GetRestriction().GetResource())
	}
	return 0
}

// checkRestrictions checks that the entry at index neither authorizes nor grants a restricted change.
func (c *checker) checkRestrictions(index uint64) {
	summary, indexes := &c.log[index], []uint64{index}
	if summary.outcome == pb.Outcome_OUTCOME_CLAIMED {
		indexes = summary.claim.GetEntryIndexes()
	} else if summary.outcome != pb.Outcome_OUTCOME_COMMITTED && summary.outcome != pb.Outcome_OUTCOME_RESOLVED_APPROVED {
		return
	}
	for _, authorization := range indexes {
		if authorization <= index {
			covering := summary.restrictions.listCovering(&pb.Change{Action: c.log[authorization].action, Resource: c.log[authorization].resource})
			c.assertTrue(Governed, len(covering) == 0, "entry %d passes the change of entry %d despite the restrictions %v", index, authorization, covering)
		}
	}
}
