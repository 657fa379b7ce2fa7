package justification

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The subject of an obligation consists of the terms by which its predicate tells whether a record is about the change.

var (
	subjectTermPattern = regexp.MustCompile(`(value[.\w]*\s*==\s*change\.[.\w]+|change\.[.\w]+\s*==\s*value[.\w]*)\s*(&&|$)`)
	valueMemberPattern = regexp.MustCompile(`\bvalue\.(\w+)`)
	// wholeContentPattern finds a predicate that reads the change's content as a whole, as that of an approval does.
	wholeContentPattern = regexp.MustCompile(`change\.content($|[^.\[])`)
)

// subject describes the subject of one obligation.
type subject struct {
	// members holds the members of a record that the subject reads, and comparedMembers those that listPlainComparisons reads.
	members, comparedMembers []string
	// predicateMembers holds those that the whole predicate reads.
	predicateMembers []string
	readsContent     bool
	// loadSelectedMembers returns the results of Case.listSelectedMembers.
	loadSelectedMembers func() ([]string, bool)
}

// listPlainComparisons returns the terms of the form value.NAME == change.NAME. They were the whole subject before protocol version 5,
// and must stay in it so that earlier endorsements remain valid.
func listPlainComparisons(obligation *pb.Obligation) (terms []string) {
	for _, groups := range subjectTermPattern.FindAllStringSubmatch(obligation.GetPredicate(), -1) {
		terms = append(terms, groups[1])
	}
	return terms
}

// HasSubject reports whether a plain comparison makes an attested record repeat some of the change's content. Blocks of version 4 depend on it.
func HasSubject(obligation *pb.Obligation) bool {
	return len(obligation.GetAttestors()) > 0 && strings.Contains(strings.Join(listPlainComparisons(obligation), " "), "change.content")
}

// ReadsWholeContent reports whether the predicate reads more than single members of the change's content. Blocks of version 4 depend on it.
func ReadsWholeContent(obligation *pb.Obligation) bool {
	return wholeContentPattern.MatchString(obligation.GetPredicate())
}

// listSubjectTerms adds to listPlainComparisons each operand of the predicate's outermost "&&" that satisfies isSubjectTerm.
func listSubjectTerms(obligation *pb.Obligation) []string {
	terms := listPlainComparisons(obligation)
	conjuncts, _ := listConjuncts(obligation.GetPredicate()) // CompilePredicates reports the error.
	for _, conjunct := range conjuncts {
		if isSubjectTerm(conjunct, obligation.GetDescribesResult()) && !slices.Contains(terms, conjunct.text) {
			terms = append(terms, "("+conjunct.text+")")
		}
	}
	return terms
}

// isSubjectTerm accepts a comparison of a member with the change, and a disjunction of one with the member's absence.
// In a record that describes a result, it also accepts the search for the change in a list.
func isSubjectTerm(term conjunct, describesResult bool) bool {
	if term.node.Kind() == ast.ComprehensionKind {
		loop := term.node.AsComprehension()
		isSearch := loop.LoopStep().AsCall().FunctionName() == operators.LogicalOr
		return describesResult && isSearch && findRootName(loop.IterRange()) == "value" && strings.Contains(term.text, "change.content")
	}
	alternatives := listOperands(term.node, operators.LogicalOr)
	isAbsence := func(node ast.Expr) bool {
		call := node.AsCall()
		return call.FunctionName() == operators.LogicalNot && call.Args()[0].AsSelect().IsTestOnly() && findRootName(call.Args()[0]) == "value"
	}
	return slices.ContainsFunc(alternatives, isComparisonWithChange) && (len(alternatives) == 1 || slices.ContainsFunc(alternatives, isAbsence))
}

func isComparisonWithChange(node ast.Expr) bool {
	if node.AsCall().FunctionName() != operators.Equals {
		return false
	}
	left, right := findRootName(node.AsCall().Args()[0]), findRootName(node.AsCall().Args()[1])
	return left == "value" && right == "change" || left == "change" && right == "value"
}

// findRootName returns the identifier of which a parsed expression selects a member, or "".
func findRootName(node ast.Expr) string {
	switch {
	case node.Kind() == ast.SelectKind:
		return findRootName(node.AsSelect().Operand())
	case node.AsCall().FunctionName() == operators.Index:
		return findRootName(node.AsCall().Args()[0])
	}
	return node.AsIdent()
}

func listValueMembers(terms []string) (members []string) {
	for _, groups := range valueMemberPattern.FindAllStringSubmatch(strings.Join(terms, " "), -1) {
		members = append(members, groups[1])
	}
	return members
}

// buildSubjectPolicy returns a policy whose predicates are the subjects of those of p, or true for an obligation without one.
func (p *Policy) buildSubjectPolicy() *Policy {
	policy, loadEnvironment := &Policy{digestValue: p.digestValue, lists: p.lists}, p.lists.extendEnvironment(loadPredicateEnvironment)
	for index, obligation := range p.Source.GetObligations() {
		var terms []string
		if len(obligation.GetAttestors()) > 0 {
			terms = listSubjectTerms(obligation)
		}
		source, predicateMembers := strings.Join(terms, " && "), listValueMembers([]string{obligation.GetPredicate()})
		loadSubject := sync.OnceValues(func() (*expression, error) { return compileExpression(loadEnvironment, cmp.Or(source, "true")) })
		policy.predicates = append(policy.predicates, loadSubject)
		policy.subjects = append(policy.subjects, subject{
			members: listValueMembers(terms), comparedMembers: listValueMembers(listPlainComparisons(obligation)), readsContent: strings.Contains(source, "change.content"),
			predicateMembers: predicateMembers,
			loadSelectedMembers: sync.OnceValues(func() ([]string, bool) {
				namedMembers := append(listValueMembers(terms), predicateMembers...)
				return mergeSelectedMembers(namedMembers, p.predicates[index], loadSubject)
			}),
		})
	}
	return policy
}

// recordClass is the relation of an attested record to the change, under one obligation.
type recordClass int

const (
	classUnevaluated recordClass = iota
	classSupporting
	// classOtherChange is for an object that is empty or has another subject.
	classOtherChange
	// classContrary is for a record about the change that makes the predicate false or lacks a member.
	classContrary
	// classUndetermined is for any other failure, such as a limit. It supersedes an older record, but is no objection, because a proposer can cause it.
	classUndetermined
)

// classifyRecord requires c.mutex, and memoizes its result in record.
func (c *Case) classifyRecord(number uint32, record *datedRecord) recordClass {
	if record.class != classUnevaluated {
		return record.class
	}
	key := citationKey{isEndorsement: true, obligation: number}
	group := c.findGroup(key, record.value)
	if group == nil {
		record.class = c.evaluateClass(key, record, nil)
	} else if known := &group.classes[convertToIndex(record.isWrapper)]; known.class == classUnevaluated {
		record.class = c.evaluateClass(key, record, group)
		*known = classification{record.class, record.mayBeHeader}
	} else {
		record.class, record.mayBeHeader = known.class, known.mayBeHeader
	}
	return record.class
}

func (c *Case) evaluateClass(key citationKey, record *datedRecord, group *recordGroup) recordClass {
	err := c.evaluateMemoized(key, record.value)
	if err == nil {
		return classSupporting
	}
	subjects := c.Policy.loadSubjectPolicy()
	subjectErr := c.evaluateRecord(subjects, key, record.value, group, false).err
	isObject := record.value.IsObject()
	hasMember := func(member string) bool { return isObject && record.value.Get(member).Exists() }
	lacksMember := func(member string) bool { return isObject && !hasMember(member) }
	subject := subjects.subjects[key.obligation-1]
	record.mayBeHeader = subjectErr != nil && !errors.Is(subjectErr, errPredicateFalse) && c.Policy.Source.GetObligations()[key.obligation-1].GetLatestBy() == "" &&
		!slices.ContainsFunc(subject.predicateMembers, func(member string) bool {
			return hasMember(member) && !slices.Contains(subject.comparedMembers, member)
		})
	switch hasOtherSubject := isObject && (!strings.Contains(record.value.Raw, ":") || errors.Is(subjectErr, errPredicateFalse)); {
	case hasOtherSubject && !record.isWrapper:
		return classOtherChange
	case hasOtherSubject || errors.Is(err, ErrCostLimit) || checkValueLimits(record.value.Raw, MaxAttestedValueBytes) != nil:
		return classUndetermined
	case subjectErr != nil && (!slices.ContainsFunc(subject.members, lacksMember) || record.mayBeHeader && !slices.ContainsFunc(subject.predicateMembers, hasMember)):
		return classUndetermined
	}
	return classContrary
}
