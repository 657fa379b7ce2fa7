package justification

import (
	"errors"
	"slices"
)

// The text of two names cannot show whether a backup is outside a deleted resource. Policies that decide it so stay
// valid, because stored blocks and certificates depend on them, but blocks from version 6 on commit nothing under them.

const mayContainOverload = "may_contain_string_string"

// ErrComparesNames is the result of Policy.FindDefect.
var ErrComparesNames = errors.New(
	"its policy compares the names of a resource and its backup, which can hide a backup inside the resource")

// literalComparisonDigests identifies the deletion policies of releases 0.1 to 0.4, which precede mayContain.
// The ledger's results depend on the list, so it must not change.
var literalComparisonDigests = []string{
	"6396e67786f949ef6443e3f6945ee1ffd950648ee340d18567b16ba00027f455",
	"77ff14ca964302e37e74021e242e928e67845990f1c16698779821f7f94c7567",
	"a61814665592dabceec85992ceb4c5eb40fe260b26a6cf58a03bf4d1310107ea",
}

// FindDefect returns why blocks from version 6 on commit nothing under the policy, or nil.
// Its first call compiles the predicates.
func (p *Policy) FindDefect() error { return p.loadDefect() }

func (p *Policy) computeDefect() error {
	if p.CallsMayContain() || slices.Contains(literalComparisonDigests, p.Digest.String()) {
		return ErrComparesNames
	}
	return nil
}

// CallsMayContain reports whether a valid predicate of the policy calls mayContain.
func (p *Policy) CallsMayContain() bool {
	return slices.ContainsFunc(p.predicates, func(loadPredicate func() (*expression, error)) bool {
		predicate, err := loadPredicate()
		return err == nil && predicate.callsMayContain
	})
}
