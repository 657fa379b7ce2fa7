package justification

import (
	"errors"
	"regexp"
	"strings"
	"sync"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var subjectTermPattern = regexp.MustCompile(`(value[.\w]*\s*==\s*change\.[.\w]+|change\.[.\w]+\s*==\s*value[.\w]*)\s*(&&|$)`)

// buildSubjectPredicate joins the comparisons by which an obligation tells whether a record is about the change.
func buildSubjectPredicate(obligation *pb.Obligation) string {
	var terms []string
	for _, groups := range subjectTermPattern.FindAllStringSubmatch(obligation.GetPredicate(), -1) {
		terms = append(terms, groups[1])
	}
	return strings.Join(terms, " && ")
}

// HasSubject reports whether an attested record must repeat some of the change's content to meet obligation, and so can be about another change.
func HasSubject(obligation *pb.Obligation) bool {
	return len(obligation.GetAttestors()) > 0 && strings.Contains(buildSubjectPredicate(obligation), "change.content")
}

// buildSubjectPolicy returns a policy whose predicates are the subjects of those of p, or nil for an obligation without one.
func (p *Policy) buildSubjectPolicy() *Policy {
	subjects := &Policy{Source: &pb.Policy{}, predicates: make([]func() (*expression, error), len(p.predicates))}
	for index, obligation := range p.Source.GetObligations() {
		subjects.Source.Obligations = append(subjects.Source.Obligations, &pb.Obligation{Attestors: obligation.GetAttestors()})
		if HasSubject(obligation) {
			subjects.predicates[index] = sync.OnceValues(func() (*expression, error) {
				return compileExpression(loadPredicateEnvironment, buildSubjectPredicate(obligation))
			})
		}
	}
	return subjects
}

// FindContraryRecord returns the newest attested record that is about the change and for which the obligation with the given
// 1-based number is false, such as a denial. It returns nil if the obligation has no subject. Its work is bounded like that of FindUnmetObligation.
func FindContraryRecord(c *Case, number uint32) (newest *pb.Citation) {
	subjects := c.WithBundle(c.Bundle)
	if subjects.Policy = c.Policy.loadSubjectPolicy(); subjects.Policy.predicates[number-1] == nil {
		return nil
	}
	items, remainingCount := c.Bundle.Manifest.GetItems(), c.getMaxTriedCount(number)
	for index, item := range items {
		if CheckItem(c, c.Policy.Source.GetObligations()[number-1], item) != nil ||
			newest != nil && item.GetAttestation().GetIssuedAtMs() <= items[newest.GetItem()-1].GetAttestation().GetIssuedAtMs() {
			continue
		}
		for location := range c.iterateLocations(uint32(index+1), true) {
			if remainingCount--; remainingCount < 0 {
				return newest
			}
			key := citationKey{isEndorsement: true, obligation: number, item: uint32(index + 1), location: location}
			if subjects.checkMemoized(key) == nil && errors.Is(c.checkMemoized(key), errPredicateFalse) {
				newest = &pb.Citation{Obligation: number, Item: key.item, Location: location}
				break
			}
		}
	}
	return newest
}
