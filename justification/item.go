package justification

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// parsedItem is an item as a JSON document. It is safe for concurrent use.
type parsedItem struct {
	root gjson.Result
	err  error
	// digest is set only if cases share the item.
	digest []byte

	// These belong to iterateLines and hasOnlyJSONLines.
	parseLines, validateLines sync.Once
	lines                     []parsedLine
	isJSONLines               bool

	mutex sync.Mutex
	// satisfied lists the citations that passed a predicate that does not read the change.
	satisfied []sharedCitation
}

// sharedCitation has no item number, which differs between bundles.
type sharedCitation struct {
	obligation uint32
	location   string
}

// parseOrReuseItem caches the latest item that is attested for no resource in particular.
// Such an item, like the policy hash, is the same in most proposals.
func (p *Policy) parseOrReuseItem(source *pb.Item, content []byte) *parsedItem {
	isShared := source.GetAttestation() != nil && source.GetAttestation().GetResource() == "" && len(content) <= MaxValueBytes
	if shared := p.sharedItem.Load(); isShared && shared != nil && bytes.Equal(shared.digest, source.GetDigest()) {
		return shared
	}
	parsed := &parsedItem{}
	if parsed.root, parsed.err = parseDocument(content); isShared && parsed.err == nil {
		parsed.digest = bytes.Clone(source.GetDigest()) // The copy does not keep the bundle alive.
		p.sharedItem.Store(parsed)
	}
	return parsed
}

func (i *parsedItem) isShared() bool { return i.digest != nil }

func (i *parsedItem) isSatisfied(key citationKey) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Contains(i.satisfied, sharedCitation{key.obligation, key.location})
}

func (i *parsedItem) markSatisfied(key citationKey) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.satisfied) < maxMemoizedCitations {
		i.satisfied = append(i.satisfied, sharedCitation{key.obligation, key.location})
	}
}
