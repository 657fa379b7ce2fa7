// Package index is the search index of the archive: derived data that each validator keeps in its own object store.
//
// A run maps terms to the entries of consecutive segments. It is immutable, and consists of sstables and a manifest.
// A search is complete whatever happens to those objects, because of three invariants:
//
//  1. A manifest is written only for a run that has every term of every one of its entries, and is used only if it has this validator's
//     signature and names the sealed header root of its last segment. Sealed entries never change, so a manifest cannot be outdated.
//  2. A lookup verifies every byte that it reads: the tail of a table against the manifest, and each page against the tail.
//  3. A lookup that fails or times out covers no entry. The search scans whatever no lookup has covered.
package index

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// formatVersion must change with the terms of any existing entry and with the encoding of rows. Runs of another version are rebuilt.
	formatVersion = 3
	// fingerprintBytes gives one absent ID in 1,500 a false candidate among 1.9e11 entries.
	fingerprintBytes = 6

	// The first byte of a key of package search is its tag. A key with one of selectiveTags belongs to few entries.
	selectiveTags                     = "pelak"
	resourceTag, actionTag, domainTag = 'r', 'n', 'd'
	// orderedTags has all tags, the most selective first.
	orderedTags = selectiveTags + "rguwsocnd"
	// Keys with parentTag have a resource up to one of its first maxParentDepth slashes. Such a prefix can
	// select more resources than collectPrefix reads, and this term lists their entries in the order of the log.
	parentTag      = 's'
	maxParentDepth = 2
)

// makeTerm returns "" for the key of commits, which would select most entries. No term is a prefix of another.
// Different keys can have the same term, so a candidate need not match.
func makeTerm(key []byte) string {
	switch {
	case allowsPrefix(key[0]):
		return makePrefix(key[0], string(key[1:])) + "\x00"
	case bytes.Equal(key, []byte{'o', byte(pb.Outcome_OUTCOME_COMMITTED)}):
		return ""
	}
	digest := sha256.Sum256(key)
	digest[0] = key[0]
	return string(digest[:1+fingerprintBytes])
}

// listParentKeys returns them in ascending order of length.
func listParentKeys(resource []byte) (keys [][]byte) {
	for offset, character := range resource {
		if character == '/' && len(keys) < maxParentDepth {
			keys = append(keys, append([]byte{parentTag}, resource[:offset+1]...))
		}
	}
	return keys
}

// makeResourcePrefixTerm returns a term or a result of makePrefix.
func makeResourcePrefixTerm(prefix string) string {
	for _, key := range listParentKeys([]byte(prefix)) {
		if string(key[1:]) == prefix {
			return makeTerm(key)
		}
	}
	return makePrefix(resourceTag, prefix)
}

func allowsPrefix(tag byte) bool { return tag == resourceTag || tag == actionTag }

// makePrefix returns the start of the terms of all resources or actions that begin with name.
func makePrefix(tag byte, name string) string {
	return string(tag) + strings.ReplaceAll(name, "\x00", "\x01")
}

func isPrefix(term string) bool { return allowsPrefix(term[0]) && !strings.HasSuffix(term, "\x00") }

// Query holds the terms that every match of a search has. It is comparable.
type Query struct {
	// terms begins with the most selective one, and ends with empty strings. Two can be results of makePrefix.
	terms [len(orderedTags) + 1]string
}

// NewQuery ignores the fields of query that the index lacks.
func NewQuery(query *pb.SearchQuery) (result Query) {
	var terms []string
	for _, key := range append(search.ListQueryKeys(query), search.ListUnfilteredKeys(query)...) {
		if term := makeTerm(key); term != "" {
			terms = append(terms, term)
		}
	}
	if name, hasWildcard := strings.CutSuffix(query.GetResource(), "*"); hasWildcard && name != "" {
		terms = append(terms, makeResourcePrefixTerm(name))
	}
	keys := search.ListDomainAndActionKeys(query.GetDomain(), query.GetAction())
	if query.GetDomain() != "" {
		terms = append(terms, makeTerm(keys[0]))
	}
	if name, hasWildcard := strings.CutSuffix(query.GetAction(), "*"); hasWildcard && name != "" {
		terms = append(terms, makePrefix(actionTag, name))
	} else if name != "" {
		terms = append(terms, makeTerm(keys[1]))
	}
	slices.SortStableFunc(terms, func(a, b string) int {
		return cmp.Compare(strings.IndexByte(orderedTags, a[0]), strings.IndexByte(orderedTags, b[0]))
	})
	copy(result.terms[:], terms)
	return result
}

// IsSelective reports whether only few entries of any log can match.
func (q Query) IsSelective() bool {
	return q.terms[0] != "" && strings.IndexByte(selectiveTags, q.terms[0][0]) >= 0
}
