package terraform

import (
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"golang.org/x/text/unicode/norm"
)

// A reference to one member of a local value or variable does not read the other members of the object constructor that defines it.
// A shorter path stands for more members, so each function ends a path at the first name that it cannot determine.

// anyElement, in a path, stands for each element of a collection.
const anyElement = "*"

// findMemberPath returns the names of the members of nested object and tuple constructors, from expression itself, whose values contain inner.
func findMemberPath(expression hcl.Expression, inner hcl.Range) []string {
	switch expression := expression.(type) {
	case *hclsyntax.ObjectConsExpr:
		for _, item := range expression.Items {
			if name := hcl.ExprAsKeyword(item.KeyExpr); name != "" && item.ValueExpr.Range().Overlaps(inner) {
				return append([]string{name}, findMemberPath(item.ValueExpr, inner)...)
			}
		}
	case *hclsyntax.TupleConsExpr:
		for _, element := range expression.Exprs {
			if element.Range().Overlaps(inner) {
				return append([]string{anyElement}, findMemberPath(element, inner)...)
			}
		}
	}
	return nil
}

// listPathNames returns the consecutive names in traversal from the index start.
func listPathNames(traversal hcl.Traversal, start int) (names []string) {
	for index := start; getReferenceName(traversal, index) != ""; index++ {
		names = append(names, getReferenceName(traversal, index))
	}
	return names
}

// mayOverlap reports whether one path can be a prefix of the other. OpenTofu normalizes names.
func mayOverlap(path, other []string) bool {
	for index := range min(len(path), len(other)) {
		if path[index] != anyElement && other[index] != anyElement && norm.NFC.String(path[index]) != norm.NFC.String(other[index]) {
			return false
		}
	}
	return true
}

// narrowCollection takes a reference in a for_each and references to its iterator. It returns references to the members that these read,
// or collection itself if they are not known.
func narrowCollection(collection sourceReference, readers []sourceReference) (narrowed []sourceReference) {
	if !collection.isWholeArgument || len(readers) == 0 || slices.ContainsFunc(readers, func(r sourceReference) bool { return len(r.path) == 0 }) {
		return []sourceReference{collection}
	}
	for _, reader := range readers {
		member := collection
		if len(collection.path) == 0 {
			member.elementAttribute = reader.path[0]
		}
		member.path = slices.Concat(collection.path, []string{anyElement}, reader.path)
		narrowed = append(narrowed, member)
	}
	return narrowed
}
