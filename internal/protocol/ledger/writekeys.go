package ledger

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
)

// listWrites returns the keys that the change writes.
func (f *footprint) listWrites() []conflictKey {
	if f.writes != nil {
		return f.writes
	}
	keys, hasWildcard := slices.Collect(f.listLiteralWrites()), false
	isApproved := f.escalationEnd != 0
	if f.attestedAtMs != 0 || isApproved {
		keys = appendSpellingKeys(keys, f.resource, isApproved || f.hasOnlyLiteralParts())
	}
	if isApproved {
		hasWildcard = strings.ContainsAny(f.resource, bundle.Wildcards) || slices.ContainsFunc(f.affectedNames, governance.IsUnidentifiedWrite)
		for _, name := range f.affectedNames {
			if keys = appendSpellingKeys(keys, name, true); strings.HasPrefix(name, genesis.DeletionPrefix) {
				keys = appendDestroyedKeys(keys, strings.TrimPrefix(name, genesis.DeletionPrefix))
			}
		}
	}
	// A proposer can give a resource or a part the name of a reserved key.
	keys = slices.DeleteFunc(keys, func(key conflictKey) bool { return key == anyResourceKey || key == standingFingerprint })
	if hasWildcard {
		keys = append(keys, anyResourceKey)
	}
	if f.isCreation {
		keys = append(keys, creationKey)
	}
	slices.SortFunc(keys, func(a, b conflictKey) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}

// appendDestroyedKeys appends the keys of a Kubernetes object, or of a cluster, a namespace or a type, whose objects the change does not list.
func appendDestroyedKeys(keys []conflictKey, name string) []conflictKey {
	const objectSegmentCount = 5 // kubernetes/CLUSTER/NAMESPACE/TYPE/NAME
	names := []string{name, name + bundle.PartSeparator, name + bundle.SubtreeSuffix}
	if strings.Count(name, "/")+1 < objectSegmentCount {
		names = append(names, bundle.AnyKubernetesObject)
	}
	for _, ancestor := range bundle.AppendAncestors(nil, name) {
		names = append(names, ancestor+bundle.SubtreeSuffix)
	}
	for _, written := range names {
		keys = append(keys, bundle.ComputeFingerprint([]byte(written)))
	}
	return keys
}

// hasOnlyLiteralParts reports whether the change writes a part under a spelling that no other one reads, as a summary of version 4 can.
// A later summary of such a resource has the key of all its parts.
func (f *footprint) hasOnlyLiteralParts() bool {
	if !slices.ContainsFunc(f.dependencies, func(d dependency) bool { return d.isWritten && d.key != f.changeKey }) {
		return false
	}
	normalized := footprint{resource: bundle.ListSpellings(f.resource).Normalized}
	return f.findDependency(normalized.computeAllPartsKey()) == nil
}

// appendSpellingKeys appends the keys of the other spellings of a written resource, and of the subtrees that contain them.
func appendSpellingKeys(keys []conflictKey, resource string, writesAllParts bool) []conflictKey {
	spellings := bundle.ListSpellings(resource)
	if spellings.IsPlain() {
		return keys
	}
	for _, name := range spellings.ListNames() {
		if keys = append(keys, bundle.ComputeFingerprint([]byte(name))); writesAllParts {
			keys = append(keys, bundle.ComputeFingerprint([]byte(name+bundle.PartSeparator)))
		}
		for _, ancestor := range bundle.AppendAncestors(nil, name) {
			keys = append(keys, bundle.ComputeFingerprint([]byte(bundle.ListSpellings(ancestor).Normalized+bundle.SubtreeSuffix)))
		}
	}
	return keys
}

// listLiteralWrites yields the keys of the names as they were written. Its resource is among them only if an attestor or the operators
// have named it, because a proposer's own text must not block the change of another. For that reason, affectedNames need an approval.
func (f *footprint) listLiteralWrites() iter.Seq[conflictKey] {
	return func(yield func(conflictKey) bool) {
		if (f.attestedAtMs != 0 || f.escalationEnd != 0) && !yield(bundle.ComputeFingerprint([]byte(f.resource))) {
			return
		}
		if f.escalationEnd != 0 && !yield(f.computeAllPartsKey()) {
			return
		}
		if f.escalationEnd != 0 && slices.ContainsFunc(f.affectedNames, governance.IsUnidentifiedWrite) && !yield(anyResourceKey) {
			return
		}
		for _, name := range f.affectedNames {
			affected := footprint{resource: name}
			if f.escalationEnd != 0 && name != f.resource && (!yield(bundle.ComputeFingerprint([]byte(name))) || !yield(affected.computeAllPartsKey())) {
				return
			}
		}
		for _, d := range f.dependencies {
			if d.isWritten && !yield(d.key) {
				return
			}
		}
		for _, name := range f.listWrittenSubtrees() {
			if !yield(bundle.ComputeFingerprint([]byte(name + bundle.SubtreeSuffix))) {
				return
			}
		}
	}
}

// listWrittenSubtrees returns the distinct names of the resources that contain a written one.
func (f *footprint) listWrittenSubtrees() (ancestors []string) {
	if f.attestedAtMs == 0 && f.escalationEnd == 0 {
		return nil
	}
	ancestors = bundle.AppendAncestors(nil, f.resource)
	if f.escalationEnd != 0 {
		for _, name := range f.affectedNames {
			ancestors = bundle.AppendAncestors(ancestors, name)
		}
		slices.Sort(ancestors)
	}
	// A resource whose own name has the suffix already writes that key.
	parent, isSubtree := strings.CutSuffix(f.resource, bundle.SubtreeSuffix)
	return slices.DeleteFunc(slices.Compact(ancestors), func(name string) bool { return isSubtree && name == parent })
}
