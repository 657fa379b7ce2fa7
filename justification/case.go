package justification

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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
	// IsDecided is for the verification of a certificate. It leaves out the checks that validators of protocol versions 1 and 2
	// did not make, because an entry does not show the version of its votes.
	IsDecided bool
	// LoadBundle is set instead of Bundle while a validator keeps the evidence compressed. A judge never gets such a case.
	LoadBundle func() (*bundle.Bundle, error)

	mutex        sync.Mutex
	items        []*parsedItem // By index in the manifest; nil until parsed.
	citations    []checkedCitation
	passedInputs []predicateInput
	// datedRecords holds the results of listDatedRecords, by the index of the obligation.
	datedRecords [][]datedRecord
	recordIndex  recordIndex
	// hasRecordCost is set once checkRecordCost has computed exceedsRecordCost.
	hasRecordCost, exceedsRecordCost bool
	// inapplicable holds the names of the obligations whose conditions are false, once evaluateConditions has run.
	inapplicable       []string
	evaluateConditions sync.Once
	// support and unmet are the results of FindSupport, once searchSupport has run.
	support       []*pb.Citation
	unmet         *UnmetObligation
	searchSupport sync.Once
	// retained is nil until UnloadCase.
	retained *retainedChecks
	// recycleBundle is the argument of UnloadCase, until FinishReading.
	recycleBundle func()
}

type citationKey struct {
	isEndorsement    bool
	obligation, item uint32
	location         string
}

type predicateInput struct {
	obligation uint32
	kind       gjson.Type
	raw, text  string
}

type checkedCitation struct {
	key citationKey
	err error
}

// locationError is formatted on demand, because a search discards most of them.
type locationError struct {
	key      citationKey
	itemName string
	cause    error
}

func (e *locationError) Error() string {
	return fmt.Sprintf("item %d (%q), location %q: %v", e.key.item, e.itemName, e.key.location, e.cause)
}

func (e *locationError) Unwrap() error { return e.cause }

// WithBundle returns a copy of c that has b and no memoized results.
func (c *Case) WithBundle(b *bundle.Bundle) *Case {
	return &Case{
		ProposalID: c.ProposalID, Change: c.Change, Bundle: b, Policy: c.Policy, ExpiresAtMs: c.ExpiresAtMs, JudgeVersion: c.JudgeVersion, IsDecided: c.IsDecided,
	}
}

// LoadCase returns c, or a copy with the result of LoadBundle if that is set.
func (c *Case) LoadCase() (*Case, error) {
	if c.LoadBundle == nil {
		return c, nil
	}
	if c.retained != nil {
		if lent := c.retained.takeLent(); lent != nil {
			return lent, nil
		}
	}
	evidence, err := c.LoadBundle()
	if err != nil {
		return nil, fmt.Errorf("load the bundle: %w", err)
	}
	loaded := c.WithBundle(evidence)
	loaded.retained = c.retained
	return loaded, nil
}

// IsApplicable is Policy.IsApplicable for the case's change.
func (c *Case) IsApplicable(obligation *pb.Obligation) bool {
	c.evaluateConditions.Do(func() {
		for _, candidate := range c.Policy.Source.GetObligations() {
			if !c.Policy.IsApplicable(candidate, c.Change) {
				c.inapplicable = append(c.inapplicable, candidate.GetName())
			}
		}
	})
	return !slices.Contains(c.inapplicable, obligation.GetName())
}

// ParseItem returns the JSON document in the item with the given 1-based number, which must exist.
// The document has valid UTF-8 and no duplicate keys.
func (c *Case) ParseItem(item uint32) (gjson.Result, error) {
	parsed := c.lockAndParseItem(item)
	return parsed.root, parsed.err
}

func (c *Case) lockAndParseItem(item uint32) *parsedItem {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.parseItemLocked(item)
}

func (c *Case) parseItemLocked(item uint32) *parsedItem {
	if c.items == nil {
		c.items = make([]*parsedItem, len(c.Bundle.Contents))
	}
	if c.items[item-1] == nil {
		c.items[item-1] = c.Policy.parseOrReuseItem(c.Bundle.Manifest.GetItems()[item-1], c.getContent(item))
	}
	return c.items[item-1]
}

func (c *Case) getContent(item uint32) []byte { return TrimByteOrderMark(c.Bundle.Contents[item-1]) }

// checkMemoized runs checkLocation once for each distinct key.
func (c *Case) checkMemoized(key citationKey) error {
	return c.memoizeCheck(key, func() error {
		if err := c.checkLocation(key); err != nil || !key.isEndorsement || c.IsDecided {
			return err
		}
		return c.checkRecord(key)
	})
}

// memoizeCheck runs check with c.mutex held, unless key has a result.
func (c *Case) memoizeCheck(key citationKey, check func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, citation := range c.citations {
		if citation.key == key {
			return citation.err
		}
	}
	err := check()
	if err != nil {
		err = &locationError{key: key, itemName: c.Bundle.Manifest.GetItems()[key.item-1].GetName(), cause: err}
	}
	if c.citations == nil {
		c.citations = make([]checkedCitation, 0, 2*len(c.Policy.predicates))
	}
	if len(c.citations) < maxMemoizedCitations {
		c.citations = append(c.citations, checkedCitation{key: key, err: err})
	}
	return err
}

// checkLocation checks that the location exists and, for an endorsement, that its value satisfies the predicate.
func (c *Case) checkLocation(key citationKey) error {
	if key.location == "" || strings.HasPrefix(key.location, "L") {
		return c.checkText(key)
	}
	parsed := c.parseItemLocked(key.item)
	if parsed.err != nil {
		return parsed.err
	}
	isReusable := key.isEndorsement && parsed.isShared() && c.Policy.ignoresChange(key.obligation)
	if isReusable && parsed.isSatisfied(key) {
		return nil
	}
	value, err := resolvePointer(parsed.root, jsontext.Pointer(key.location))
	if err != nil || !key.isEndorsement {
		return err
	}
	if err = c.checkPredicate(key, value); err == nil && isReusable {
		parsed.markSatisfied(key)
	}
	return err
}

// checkText is checkLocation for a line or a whole item.
func (c *Case) checkText(key citationKey) (err error) {
	text := c.getContent(key.item)
	if key.location != "" {
		text, err = findLine(text, key.location)
	}
	if err != nil || !key.isEndorsement {
		return err
	}
	value, err := parseText(text, c.getMaxValueBytes(key))
	if err != nil {
		return err
	}
	return c.checkPredicate(key, value)
}

func (c *Case) requiresAttestation(key citationKey) bool {
	return len(c.Policy.Source.GetObligations()[key.obligation-1].GetAttestors()) > 0
}

func (c *Case) getMaxValueBytes(key citationKey) int {
	if c.requiresAttestation(key) {
		return MaxAttestedValueBytes
	}
	return MaxValueBytes
}

func (c *Case) checkPredicate(key citationKey, value gjson.Result) error {
	if err := c.evaluateMemoized(key, value); err != nil {
		return err
	}
	return cmp.Or(c.checkDependencies(key, value), c.checkLatest(key, value))
}

// evaluateMemoized is evaluatePredicate for c.Policy, and skips an evaluation whose input has passed before. It requires c.mutex.
func (c *Case) evaluateMemoized(key citationKey, value gjson.Result) error {
	if group := c.findGroup(key, value); group != nil {
		return c.evaluateRecord(c.Policy, key, value, group, false).err
	}
	// The size of an attested value selects the cost limit, so it is an input even if the predicate does not read it.
	if predicate, err := c.Policy.predicates[key.obligation-1](); err == nil && !predicate.readsValue && !c.requiresAttestation(key) {
		if err := checkValueLimits(value.Raw, MaxValueBytes); err != nil {
			return err
		}
		value = gjson.Result{}
	}
	input := predicateInput{obligation: key.obligation, kind: value.Type, raw: value.Raw, text: value.Str}
	if slices.Contains(c.passedInputs, input) {
		return nil
	}
	err := c.evaluatePredicate(c.Policy, key, value, false).err
	if err == nil && len(c.passedInputs) < maxMemoizedCitations {
		if c.passedInputs == nil {
			c.passedInputs = make([]predicateInput, 0, 2*len(c.Policy.predicates))
		}
		c.passedInputs = append(c.passedInputs, input)
	}
	return err
}

// evaluatePredicate takes c.Policy or its subject policy. With isCounted, the cost limit is maxLargeRecordCost.
func (c *Case) evaluatePredicate(policy *Policy, key citationKey, value gjson.Result, isCounted bool) evaluation {
	if err := checkValueLimits(value.Raw, c.getMaxValueBytes(key)); err != nil {
		return evaluation{isDone: true, err: err}
	}
	predicate, err := policy.predicates[key.obligation-1]()
	if err != nil {
		return evaluation{isDone: true, err: err}
	}
	variables := activation{
		policy: policy, change: c.Change, value: convertValue(value, c.Change.isVersion1), valueSize: max(len(value.Raw), len(value.Str)),
		limitsOperands: !c.IsDecided, isValueAttested: c.requiresAttestation(key), isCounted: isCounted,
	}
	err = predicate.evaluate(&variables)
	return evaluation{isDone: true, err: err, cost: variables.cost}
}
