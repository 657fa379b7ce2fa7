package justification

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These bound a diagnosis, which people read.
const maxDiagnosedItems, maxDiagnosedElements = 5, 64

// BreaksRule reports whether the obligation with the given 1-based number fails for change whatever the evidence.
func (p *Policy) BreaksRule(obligation uint32, change *Change) bool {
	predicate, err := p.predicates[obligation-1]()
	if err != nil || !p.IsApplicable(p.Source.GetObligations()[obligation-1], change) {
		return false
	}
	err = predicate.evaluate(&activation{policy: p, change: change, limitsOperands: true})
	if err == nil || predicate.readsValue {
		return errors.Is(err, errPredicateFalse)
	}
	return true // Also for a missing member: an executor's default, such as no expiry or any address, could break the rule.
}

// MayMatch reports whether the policy could cover a change with this action and resource, and any content.
func (p *Policy) MayMatch(change *Change) bool {
	if hasAction := slices.Contains(p.Source.GetActions(), change.GetAction()); !hasAction || p.loadMatch == nil {
		return hasAction
	}
	match, err := p.loadMatch()
	return err == nil && !errors.Is(match.evaluate(&activation{policy: p, change: change, hidesContent: true}), errPredicateFalse)
}

// ListFaults tells why the cited location does not satisfy the citation's obligation, or returns nil if it does.
// For a citation without an item, it examines the items of the obligation's kind.
// The citation must name an obligation, and be a rejection's that passes CheckCitation.
func ListFaults(c *Case, citation *pb.Citation) (faults []error) {
	obligation, items := c.Policy.Source.GetObligations()[citation.GetObligation()-1], c.Bundle.Manifest.GetItems()
	if !c.IsApplicable(obligation) {
		return nil
	}
	if citation.GetItem() == 0 && len(obligation.GetAttestors()) == 0 {
		if _, err := c.findCitation(citation.GetObligation(), math.MinInt64); errors.Is(err, errSearchLimit) {
			return []error{err}
		}
	}
	if err := c.lockAndCheckRecordCost(); err != nil && len(obligation.GetAttestors()) > 0 {
		return []error{err}
	}
	terms, err := splitObligation(c, obligation)
	if err != nil {
		return []error{err}
	}
	examinedCount := 0
	for index, item := range items {
		number, locations := uint32(index+1), []string{citation.GetLocation()}
		if citation.GetItem() == 0 && item.GetKind() == obligation.GetItemKind() && examinedCount < maxDiagnosedItems {
			locations = listRecordLocations(c, number)
		} else if citation.GetItem() != number {
			continue
		}
		examinedCount++
		if err := CheckItem(c, obligation, item); err != nil {
			faults = append(faults, err)
		} else if err := findFailedTerm(terms, number, locations); err != nil {
			faults = append(faults, fmt.Errorf("item %q %w", item.GetName(), err))
		} else if err := findSupersession(c, citation.GetObligation(), number, locations); err != nil {
			faults = append(faults, err)
		}
	}
	if examinedCount == 0 {
		return []error{fmt.Errorf("the evidence has no item of kind %q", obligation.GetItemKind())}
	}
	return faults
}

// findSupersession returns nil unless a newer record supersedes one of the locations.
func findSupersession(c *Case, obligation, item uint32, locations []string) error {
	for _, location := range locations {
		if err := c.checkMemoized(citationKey{isEndorsement: true, obligation: obligation, item: item, location: location}); errors.Is(err, errSuperseded) {
			return err
		}
	}
	return nil
}

// splitObligation returns a copy of c whose policy has one obligation for each operand of the predicate's outermost "&&",
// and a last one for the dependencies.
func splitObligation(c *Case, obligation *pb.Obligation) (*Case, error) {
	conjuncts, err := listConjuncts(obligation.GetPredicate())
	if err != nil {
		return nil, err
	}
	terms := c.WithBundle(c.Bundle)
	terms.Policy = &Policy{Source: &pb.Policy{}, digestValue: c.Policy.digestValue, lists: c.Policy.lists}
	loadEnvironment := c.Policy.lists.extendEnvironment(loadPredicateEnvironment)
	for _, conjunct := range conjuncts {
		terms.Policy.Source.Obligations = append(terms.Policy.Source.Obligations, &pb.Obligation{Predicate: conjunct.text, Attestors: obligation.GetAttestors()})
		terms.Policy.predicates = append(terms.Policy.predicates, sync.OnceValues(func() (*expression, error) { return compileExpression(loadEnvironment, conjunct.text) }))
	}
	terms.Policy.Source.Obligations = append(terms.Policy.Source.Obligations, &pb.Obligation{Predicate: "depends_on", DependsOn: obligation.GetDependsOn(), SingleUse: obligation.GetSingleUse(), Attestors: obligation.GetAttestors()})
	terms.Policy.predicates = append(terms.Policy.predicates, sync.OnceValues(func() (*expression, error) { return compileExpression(loadEnvironment, "true") }))
	return terms, nil
}

// conjunct is an operand of a predicate's outermost "&&". Its node is parsed, but not checked.
type conjunct struct {
	node ast.Expr
	text string
}

func listConjuncts(predicate string) (conjuncts []conjunct, err error) {
	environment, err := cel.NewEnv(cel.EnableMacroCallTracking())
	if err != nil {
		return nil, err
	}
	parsed, issues := environment.Parse(predicate)
	if issues.Err() != nil {
		return nil, issues.Err()
	}
	for _, operand := range listOperands(parsed.NativeRep().Expr(), operators.LogicalAnd) {
		text, err := cel.ExprToString(operand, parsed.NativeRep().SourceInfo())
		if err != nil {
			return nil, err
		}
		conjuncts = append(conjuncts, conjunct{node: operand, text: strings.ReplaceAll(text, "\n", " ")})
	}
	return conjuncts, nil
}

// listOperands flattens a chain of one binary operator.
func listOperands(node ast.Expr, operator string) []ast.Expr {
	if call := node.AsCall(); call.FunctionName() == operator {
		return append(listOperands(call.Args()[0], operator), listOperands(call.Args()[1], operator)...)
	}
	return []ast.Expr{node}
}

// listRecordLocations returns the elements of an item that is a JSON array, followed by the whole item.
func listRecordLocations(c *Case, item uint32) (locations []string) {
	if document, _ := c.ParseItem(item); document.IsArray() {
		for index := range min(document.Get("#").Int(), maxDiagnosedElements) {
			locations = append(locations, "/"+strconv.FormatInt(index, 10))
		}
	}
	return append(locations, "")
}

// findFailedTerm describes the location that passes the most terms before one fails, or returns nil if one passes all.
func findFailedTerm(terms *Case, item uint32, locations []string) (fault error) {
	obligations, maxPassedCount := terms.Policy.Source.GetObligations(), -1
	for _, location := range locations {
		var err error
		passedCount := 0
		for ; err == nil; passedCount++ {
			if passedCount == len(obligations) {
				return nil
			}
			err = terms.checkLocation(citationKey{isEndorsement: true, obligation: uint32(passedCount + 1), item: item, location: location})
		}
		if passedCount--; passedCount > maxPassedCount {
			maxPassedCount, fault = passedCount, fmt.Errorf("does not satisfy %s", obligations[passedCount].GetPredicate())
			if location != "" {
				fault = fmt.Errorf("at %s %w", location, fault)
			}
			if !errors.Is(err, errPredicateFalse) {
				fault = fmt.Errorf("%w: %w", fault, err)
			} else if elements := listFailingElements(terms, citationKey{obligation: uint32(passedCount + 1), item: item, location: location}); len(elements) > 0 {
				fault = fmt.Errorf("has %s, and so %w", strings.Join(elements, ", "), fault)
			}
		}
	}
	return fault
}

var listTermPattern = regexp.MustCompile(`^value\.(\w+)\.all\(`)

// listFailingElements returns the first elements for which a term of the form value.MEMBER.all(...) is false.
func listFailingElements(terms *Case, key citationKey) (elements []string) {
	groups := listTermPattern.FindStringSubmatch(terms.Policy.Source.GetObligations()[key.obligation-1].GetPredicate())
	document, _ := terms.ParseItem(key.item)
	record, err := resolvePointer(document, jsontext.Pointer(key.location))
	if groups == nil || err != nil || !record.Get(groups[1]).IsArray() {
		return nil
	}
	record.Get(groups[1]).ForEach(func(_, element gjson.Result) bool {
		if errors.Is(terms.checkPredicate(key, gjson.Parse(fmt.Sprintf("{%q:[%s]}", groups[1], element.Raw))), errPredicateFalse) {
			elements = append(elements, fmt.Sprintf("%.120q", element.String()))
		}
		return len(elements) < maxDiagnosedItems
	})
	return elements
}
