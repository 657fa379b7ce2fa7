package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// citedItem is an item that caused a refusal. During the cooldown, it decides whether the same change may commit:
//
//	The new evidence has                                                      Result
//	the item, and no other attested item of its kind that is not newer        commits
//	the item and an attested one of its kind that is not newer                commits only with allowsOlderItems
//	not the item, and attested items of its kind that are all newer           commits
//	not the item, and no attested item of its kind, or one that is not newer  escalates
type citedItem struct {
	kindHash    uint16
	contentHash uint64
	// isBound is that of the fingerprint. Such an item applies to all clients, and only a bound item is it or replaces it.
	isBound bool
	// allowsOlderItems is set if the judges saw the item beside other attested items of its kind.
	allowsOlderItems bool
	// An attestation is newer if it was issued after supersededAfterMs.
	supersededAfterMs int64
}

func (c citedItem) isOmittedFrom(encodedFingerprints []byte) bool {
	var isPresent, hasNewer, hasOlder bool
	for item := range bundle.DecodeFingerprints(encodedFingerprints) {
		isEligible := item.IsBound || !c.isBound
		switch {
		case item.KindHash != c.kindHash:
		case item.ContentHash == c.contentHash && isEligible:
			isPresent = true
		case item.IsAttested && item.IssuedAtMs > c.supersededAfterMs:
			hasNewer = hasNewer || isEligible
		case item.IsAttested:
			hasOlder = true
		}
	}
	if isPresent {
		return hasOlder && !c.allowsOlderItems
	}
	return hasOlder || !hasNewer
}

// getOmissionKey returns the key of the items that were cited against the change of p: those for all clients, or for its client alone.
func (p *proposal) getOmissionKey(isForAllClients bool) shortDigest {
	if isForAllClients {
		return shortDigest(p.changeID[:])
	}
	digest := signing.Hash("client-change", p.changeID[:], []byte(p.signed.GetProposal().GetClient()))
	return shortDigest(digest[:])
}

// omitsCitedItem reports whether the available proposal p must escalate instead of committing.
// More than f checkers vouch for the fingerprints of an available attempt.
func (l *Ledger) omitsCitedItem(p *proposal) bool {
	if l.cooldown.getCount(p.changeID) == 0 {
		return false
	}
	isOmitted := func(c citedItem) bool { return c.isOmittedFrom(p.available.Header.GetItemFingerprints()) }
	return slices.ContainsFunc([]shortDigest{p.getOmissionKey(true), p.getOmissionKey(false)}, func(key shortDigest) bool {
		return slices.ContainsFunc(l.cooldown.citedItems.itemsByKey[key], isOmitted) || l.cooldown.hasEvictedItem(key)
	})
}

// recordCitedItems remembers the items that more than f validators cite in their rejections of p, so that liars cannot add one.
// If more than f cite items but agree on none, it remembers all of those for the client of p alone.
func (l *Ledger) recordCitedItems(p *proposal) {
	if p.isCanary {
		return
	}
	fingerprints := slices.Collect(bundle.DecodeFingerprints(p.available.Header.GetItemFingerprints()))
	objections := p.groupObjections(fingerprints, l.hasCitedObjections(p))
	var allCiters validatorset.Set
	var agreedIndexes []int
	indexes := slices.Sorted(maps.Keys(objections))
	for _, index := range indexes {
		citers := objections[index].citedBy.Union(objections[index].unsupportedBy)
		if allCiters = allCiters.Union(citers); citers.Count() > l.log.ByzantineCount {
			agreedIndexes = append(agreedIndexes, index)
		}
	}
	isAgreed := len(agreedIndexes) > 0
	if isAgreed || allCiters.Count() <= l.log.ByzantineCount {
		indexes = agreedIndexes
	}
	for _, index := range indexes {
		item := buildCitedItem(fingerprints, index)
		item.allowsOlderItems = item.allowsOlderItems && objections[index].unsupportedBy.Count() <= l.log.ByzantineCount
		l.cooldown.addCitedItem(p.getOmissionKey(isAgreed && item.isBound), item, l.getMonotonicTimeMs())
	}
}

// itemObjections holds the rejecters that cite an item, and those that cite it under an obligation.
// In the votes of version 4, the latter are those that find no support for an obligation of which it is the newest bound item.
type itemObjections struct{ citedBy, unsupportedBy validatorset.Set }

// groupObjections returns the rejections of p by the index of their item.
func (p *proposal) groupObjections(fingerprints []bundle.ItemFingerprint, hasCitedObjections bool) map[int]itemObjections {
	objections := map[int]itemObjections{}
	for _, row := range p.votes.listRows() {
		key := row.getKey()
		if key.getVerdict() != pb.Verdict_VERDICT_REJECT || key.getItem() > uint32(len(fingerprints)) {
			continue
		}
		var added itemObjections
		index := int(key.getItem()) - 1
		if index >= 0 {
			if row.getCitedBy().decodeSet(&added.citedBy); hasCitedObjections && key.getObligation() > 0 {
				added.unsupportedBy = added.citedBy
			}
		} else if !hasCitedObjections && key.getObligation() > 0 && !justification.HasSubject(p.domain.Policy.Source.GetObligations()[key.getObligation()-1]) {
			row.getCitedBy().decodeSet(&added.unsupportedBy)
			index = findNewestBoundItem(fingerprints, bundle.HashKind(p.domain.Policy.Source.GetObligations()[key.getObligation()-1].GetItemKind()))
		}
		if index >= 0 {
			objections[index] = itemObjections{objections[index].citedBy.Union(added.citedBy), objections[index].unsupportedBy.Union(added.unsupportedBy)}
		}
	}
	return objections
}

// findNewestBoundItem returns -1 if no bound item has the kind.
func findNewestBoundItem(fingerprints []bundle.ItemFingerprint, kindHash uint16) int {
	newestIndex := -1
	for index, item := range fingerprints {
		if item.KindHash == kindHash && item.IsBound && (newestIndex < 0 || item.IssuedAtMs > fingerprints[newestIndex].IssuedAtMs) {
			newestIndex = index
		}
	}
	return newestIndex
}

// buildCitedItem accepts no replacement that the refused evidence already had.
func buildCitedItem(fingerprints []bundle.ItemFingerprint, citedIndex int) citedItem {
	cited := fingerprints[citedIndex]
	item := citedItem{kindHash: cited.KindHash, contentHash: cited.ContentHash, isBound: cited.IsBound, supersededAfterMs: math.MinInt64}
	for index, other := range fingerprints {
		if other.KindHash == cited.KindHash && other.IsAttested {
			item.supersededAfterMs, item.allowsOlderItems = max(item.supersededAfterMs, other.IssuedAtMs), item.allowsOlderItems || index != citedIndex
		}
	}
	return item
}
