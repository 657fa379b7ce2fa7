package justification

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var subjectTermPattern = regexp.MustCompile(`(value[.\w]*\s*==\s*change\.[.\w]+|change\.[.\w]+\s*==\s*value[.\w]*)\s*(&&|$)`)

var valueMemberPattern = regexp.MustCompile(`\bvalue\.(\w+)`)

// buildSubjectPredicate joins the comparisons by which an obligation tells whether a record is about the change.
func buildSubjectPredicate(obligation *pb.Obligation) string {
	var terms []string
	for _, groups := range subjectTermPattern.FindAllStringSubmatch(obligation.GetPredicate(), -1) {
		terms = append(terms, groups[1])
	}
	return strings.Join(terms, " && ")
}

// listSubjectMembers returns the members of a record that buildSubjectPredicate compares with the change.
func listSubjectMembers(obligation *pb.Obligation) (members []string) {
	for _, groups := range valueMemberPattern.FindAllStringSubmatch(buildSubjectPredicate(obligation), -1) {
		members = append(members, groups[1])
	}
	return members
}

// HasSubject reports whether an attested record must repeat some of the change's content to meet obligation, and so can be about another change.
func HasSubject(obligation *pb.Obligation) bool {
	return len(obligation.GetAttestors()) > 0 && strings.Contains(buildSubjectPredicate(obligation), "change.content")
}

// buildSubjectPolicy returns a policy whose predicates are the subjects of those of p, or true for an obligation without one.
func (p *Policy) buildSubjectPolicy() *Policy {
	subjects := &Policy{Source: &pb.Policy{}, predicates: make([]func() (*expression, error), len(p.predicates))}
	for index, obligation := range p.Source.GetObligations() {
		subjects.Source.Obligations = append(subjects.Source.Obligations, &pb.Obligation{Attestors: obligation.GetAttestors()})
		subjects.subjectMembers = append(subjects.subjectMembers, listSubjectMembers(obligation))
		subjects.predicates[index] = sync.OnceValues(func() (*expression, error) {
			return compileExpression(loadPredicateEnvironment, cmp.Or(buildSubjectPredicate(obligation), "true"))
		})
	}
	return subjects
}

// findContraryRecord returns the newest attested record that is about the change and for which the obligation with the given
// 1-based number is false, such as a denial. The obligation must have a subject. Its work is bounded like that of FindSupport.
func findContraryRecord(c *Case, number uint32) (newest *pb.Citation) {
	subjects, items := c.Policy.loadSubjectPolicy(), c.Bundle.Manifest.GetItems()
	for index, item := range items {
		if CheckItem(c, c.Policy.Source.GetObligations()[number-1], item) != nil ||
			newest != nil && item.GetAttestation().GetIssuedAtMs() <= items[newest.GetItem()-1].GetAttestation().GetIssuedAtMs() {
			continue
		}
		for location, record := range c.iterateCitableRecords(uint32(index + 1)) {
			key := citationKey{isEndorsement: true, obligation: number, item: uint32(index + 1), location: location}
			if c.evaluatePredicate(subjects, key, record, nil) == nil && errors.Is(c.evaluatePredicate(c.Policy, key, record, nil), errPredicateFalse) {
				newest = &pb.Citation{Obligation: number, Item: key.item, Location: location}
				break
			}
		}
	}
	return newest
}

// CompleteRejection returns the citations of a rejection that passes CheckVote, with one for each further obligation that attested records
// contradict. The ledger so learns of every denial, hold or failed test, whichever of them the judge has named. It does not modify citations.
func CompleteRejection(c *Case, citations []*pb.Citation) []*pb.Citation {
	citations = slices.Clone(citations)
	for index := range c.Policy.predicates {
		objection := c.findObjection(uint32(index + 1))
		position := slices.IndexFunc(citations, func(citation *pb.Citation) bool { return citation.GetObligation() == uint32(index+1) })
		switch {
		case objection == nil:
		case position >= 0 && citations[position].GetItem() == 0 && objection.GetItem() != 0:
			citations[position] = objection
		case len(citations) < MaxObligations && !slices.ContainsFunc(citations, func(citation *pb.Citation) bool {
			return citation.GetItem() == objection.GetItem() && (citation.GetItem() != 0 || citation.GetObligation() == objection.GetObligation())
		}):
			citations = append(citations, objection)
		}
	}
	return citations
}

// findObjection returns nil unless attested records contradict the obligation. If those can be about other changes,
// it cites the newest one about this change that no newer item answers.
func (c *Case) findObjection(number uint32) *pb.Citation {
	obligation, items := c.Policy.Source.GetObligations()[number-1], c.Bundle.Manifest.GetItems()
	isCandidate := func(item *pb.Item) bool {
		return item.GetKind() == obligation.GetItemKind() && CheckItem(c, obligation, item) == nil
	}
	if len(obligation.GetAttestors()) == 0 || !c.IsApplicable(obligation) || !slices.ContainsFunc(items, isCandidate) {
		return nil
	}
	objection, issuedAfterMs := &pb.Citation{Obligation: number}, int64(math.MinInt64)
	if HasSubject(obligation) {
		if objection = findContraryRecord(c, number); objection == nil {
			return nil
		}
		issuedAfterMs = items[objection.GetItem()-1].GetAttestation().GetIssuedAtMs()
	}
	if _, err := c.findCitation(number, issuedAfterMs); err == nil {
		return nil
	}
	return objection
}
