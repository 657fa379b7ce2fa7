package justification

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"github.com/tidwall/gjson"
)

const (
	// A case groups its records from this many lookups on, so that ordinary evidence builds no index.
	minGroupedLookupCount = 16
	// maxGroupedRecordCount bounds the memory of the index.
	maxGroupedRecordCount = 4 * MaxRecords
)

// recordGroup holds the results for the attested records of one obligation that no check can tell apart.
//
// Invariant: its records are equal, or they are objects that agree on each member that the predicate or its subject
// selects and on each size that chooses a cost limit. CEL is deterministic, so they have the same results and costs.
type recordGroup struct {
	// evaluations is indexed by whether the subject was evaluated, and whether the cost was counted.
	evaluations [2][2]evaluation
	// classes is indexed by datedRecord.isWrapper.
	classes [2]classification
}

type evaluation struct {
	isDone bool
	err    error
	// cost is exact if it was counted. Otherwise it is an upper bound, or 0 if the interpreter has decided.
	cost uint64
}

type classification struct {
	class       recordClass
	mayBeHeader bool
}

// recordIndex finds the group of a record.
type recordIndex struct {
	lookupCount int
	// byText is indexed by the obligation, and by the text of an object or an array.
	byText       []map[string]*recordGroup
	byProjection map[string]*recordGroup
	elementCount int
	buffer       []byte
}

// findGroup returns nil unless value is an attested object or array of a large catalog. It requires c.mutex.
func (c *Case) findGroup(key citationKey, value gjson.Result) *recordGroup {
	index := &c.recordIndex
	if index.lookupCount++; index.lookupCount < minGroupedLookupCount || !c.requiresAttestation(key) {
		return nil
	}
	if index.byText == nil {
		index.byText, index.byProjection = make([]map[string]*recordGroup, len(c.Policy.predicates)), map[string]*recordGroup{}
	}
	byText := &index.byText[key.obligation-1]
	if group := (*byText)[value.Raw]; group != nil || index.elementCount >= maxGroupedRecordCount || value.Type != gjson.JSON {
		return group
	}
	var group *recordGroup
	if members, isProjectable := c.listSelectedMembers(key.obligation); !isProjectable || !value.IsObject() ||
		len(value.Raw) >= minLargeRecordBytes || checkValueLimits(value.Raw, MaxValueBytes) != nil {
		group = &recordGroup{}
	} else {
		index.buffer = appendProjection(append(index.buffer[:0], byte(key.obligation)), value, members)
		if group = index.byProjection[string(index.buffer)]; group == nil {
			group = &recordGroup{}
			index.byProjection[string(index.buffer)] = group
		}
	}
	if *byText == nil {
		*byText = make(map[string]*recordGroup, c.countAttestedLines(key.obligation))
	}
	(*byText)[value.Raw], index.elementCount = group, index.elementCount+1
	return group
}

// countAttestedLines estimates the number of records for an obligation.
func (c *Case) countAttestedLines(number uint32) (count int) {
	for index, item := range c.Bundle.Manifest.GetItems() {
		if isAttestedFor(c.Policy.Source.GetObligations()[number-1], item) {
			count += bytes.Count(c.Bundle.Contents[index], []byte{'\n'})
		}
	}
	return min(count, MaxRecords)
}

// appendProjection appends an encoding of all that the checks read of an object.
func appendProjection(encoded []byte, object gjson.Result, members []string) []byte {
	// The sizes at which a cost limit changes are minEstimatedSize times a power of two.
	sizeClass := bits.Len(uint(len(object.Raw)-1) / minEstimatedSize)
	encoded = append(encoded, byte(sizeClass), byte(convertToIndex(strings.Contains(object.Raw, ":"))))
	object.ForEach(func(name, member gjson.Result) bool {
		if index := slices.Index(members, name.Str); index >= 0 {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(index)), uint64(len(member.Raw)))
			encoded = append(encoded, member.Raw...)
		}
		return true
	})
	return encoded
}

func convertToIndex(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// listSelectedMembers returns the members that decide the results of an obligation, unless it reads whole records.
func (c *Case) listSelectedMembers(number uint32) (members []string, isProjectable bool) {
	if c.Policy.loadSubjectPolicy == nil { // A diagnosis derives a policy of terms, which has no subjects.
		return nil, false
	}
	return c.Policy.loadSubjectPolicy().subjects[number-1].loadSelectedMembers()
}

// mergeSelectedMembers returns the union of namedMembers and the members that the expressions select.
func mergeSelectedMembers(namedMembers []string, loadExpressions ...func() (*expression, error)) ([]string, bool) {
	members := slices.Clone(namedMembers)
	for _, loadExpression := range loadExpressions {
		compiled, err := loadExpression()
		if err != nil || compiled.readsWholeValue {
			return nil, false
		}
		members = append(members, compiled.selectedMembers...)
	}
	slices.Sort(members)
	return slices.Compact(members), true
}

// collectSelectedMembers sets selectedMembers and readsWholeValue. A loop variable named value counts too.
func (e *expression) collectSelectedMembers(checked *ast.AST) {
	for _, node := range ast.MatchDescendants(ast.NavigateAST(checked), ast.KindMatcher(ast.IdentKind)) {
		if strings.TrimPrefix(node.AsIdent(), ".") != "value" {
			continue
		}
		if parent, hasParent := node.Parent(); hasParent && parent.Kind() == ast.SelectKind {
			e.selectedMembers = append(e.selectedMembers, parent.AsSelect().FieldName())
		} else {
			e.readsWholeValue = true
		}
	}
}

// evaluateRecord is evaluatePredicate for a record whose group may be nil. It requires c.mutex.
func (c *Case) evaluateRecord(
	policy *Policy, key citationKey, value gjson.Result, group *recordGroup, isCounted bool,
) evaluation {
	if group == nil {
		return c.evaluatePredicate(policy, key, value, isCounted)
	}
	result := &group.evaluations[convertToIndex(policy != c.Policy)][convertToIndex(isCounted)]
	if !result.isDone {
		*result = c.evaluatePredicate(policy, key, value, isCounted)
	}
	return *result
}

// isKnownFailure reports whether an attested record's group has failed the predicate.
func (c *Case) isKnownFailure(key citationKey, value gjson.Result) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	group := c.findGroup(key, value)
	return group != nil && group.evaluations[0][0].err != nil
}
