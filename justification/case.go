package justification

import (
	"fmt"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxMemoizedCitations bounds the memory of a Case, whatever citations peers ask to have confirmed.
const maxMemoizedCitations = 64

// Case is the input of a judge and of the check. Its fields must not change after the first check.
// It memoizes results, so a judge and its validator should share one Case. It is safe for concurrent use.
type Case struct {
	ProposalID signing.Digest
	Change     *Change
	Bundle     *bundle.Bundle
	Policy     *Policy
	// ExpiresAtMs is the signed proposal's expiry, at which the age of an attestation is measured.
	ExpiresAtMs int64
	// JudgeVersion selects the judge: the one that the profile was measured on. The check ignores it.
	JudgeVersion string

	mutex     sync.Mutex
	documents []parsedDocument
	citations []checkedCitation
}

type parsedDocument struct {
	item uint32
	root gjson.Result
	err  error
}

type sharedDocument struct {
	digest string
	root   gjson.Result
}

type citationKey struct {
	isEndorsement    bool
	obligation, item uint32
	location         string
}

type checkedCitation struct {
	key citationKey
	err error
}

// ParseItem returns the JSON document in the item with the given 1-based number, which must exist.
// The document has valid UTF-8 and no duplicate keys.
func (c *Case) ParseItem(item uint32) (gjson.Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.parseItemLocked(item)
}

func (c *Case) parseItemLocked(item uint32) (gjson.Result, error) {
	for _, document := range c.documents {
		if document.item == item {
			return document.root, document.err
		}
	}
	root, err := c.parseOrReuseItem(item)
	c.documents = append(c.documents, parsedDocument{item: item, root: root, err: err})
	return root, err
}

// parseOrReuseItem caches, in the policy, the latest item that is attested for no resource in particular.
// Such an item, like the policy hash, is the same in most proposals.
func (c *Case) parseOrReuseItem(item uint32) (gjson.Result, error) {
	source, content := c.Bundle.Manifest.GetItems()[item-1], c.getContent(item)
	if source.GetAttestation() == nil || source.GetAttestation().GetResource() != "" || len(content) > MaxValueBytes {
		return parseDocument(content)
	}
	if shared := c.Policy.sharedDocument.Load(); shared != nil && shared.digest == string(source.GetDigest()) {
		return shared.root, nil
	}
	root, err := parseDocument(content)
	if err == nil {
		c.Policy.sharedDocument.Store(&sharedDocument{digest: string(source.GetDigest()), root: root})
	}
	return root, err
}

func (c *Case) getContent(item uint32) []byte { return TrimByteOrderMark(c.Bundle.Contents[item-1]) }

// checkMemoized runs checkLocation once for each distinct key.
func (c *Case) checkMemoized(key citationKey) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, citation := range c.citations {
		if citation.key == key {
			return citation.err
		}
	}
	err := c.checkLocation(key)
	if err != nil {
		err = fmt.Errorf("item %d (%q), location %q: %w", key.item, c.Bundle.Manifest.GetItems()[key.item-1].GetName(), key.location, err)
	}
	if len(c.citations) < maxMemoizedCitations {
		c.citations = append(c.citations, checkedCitation{key: key, err: err})
	}
	return err
}

// checkLocation checks that the location exists and, for an endorsement, that its value satisfies the predicate.
func (c *Case) checkLocation(key citationKey) error {
	var value gjson.Result
	var err error
	if key.location == "" || strings.HasPrefix(key.location, "L") {
		text := c.getContent(key.item)
		if key.location != "" {
			text, err = findLine(text, key.location)
		}
		if err == nil && key.isEndorsement {
			value, err = parseText(text)
		}
	} else if value, err = c.parseItemLocked(key.item); err == nil {
		value, err = resolvePointer(value, jsontext.Pointer(key.location))
	}
	if err != nil || !key.isEndorsement {
		return err
	}
	if err := checkValueLimits(value.Raw); err != nil {
		return err
	}
	return evaluateExpression(c.Policy.predicates[key.obligation-1], &activation{policy: c.Policy, change: c.Change, value: convertValue(value)})
}
