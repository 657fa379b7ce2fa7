package ledger

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A granted claim has a fingerprint until it is recorded as applied. That follows the claim bitmap in the page
// of its last index, and moves to AuthorizationState.expired_holders when the page is pruned.

const (
	holderFingerprintBytes = 10
	maxExpiredHolderCount  = 1 << 15
)

// computeFingerprint is equal for a claim and its results.
func computeFingerprint(claim *pb.Claim) []byte {
	id := signing.HashAcceptedClaim(&pb.Claim{
		Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: claim.GetClient(), ClaimId: claim.GetClaimId(), EntryIndexes: claim.GetEntryIndexes(),
	})
	return id[:holderFingerprintBytes]
}

// findFingerprint returns the byte offset of fingerprint in holders, or -1.
func findFingerprint(holders, fingerprint []byte) int {
	for start := 0; ; start++ {
		distance := bytes.Index(holders[start:], fingerprint)
		if distance < 0 {
			return -1
		}
		if start += distance; start%holderFingerprintBytes == 0 {
			return start
		}
	}
}

func (a *authorizations) grantClaim(claim *pb.Claim, nowMs int64) {
	for _, index := range claim.GetEntryIndexes() {
		a.pages.markClaimed(index, nowMs)
	}
	claimed := &a.pages.getOrCreatePage(slices.Max(claim.GetEntryIndexes()), nowMs).claimed
	claimed.data = append(claimed.data, computeFingerprint(claim)...)
}

// recordResult reports whether result is from the holder of an unapplied claim. A withdrawal and the end of the
// execution window do not matter, because the change may be applied by then.
func (a *authorizations) recordResult(result *pb.Claim) (isHeld bool) {
	return a.findHolder(result, genesis.IsFinalResult(result))
}

// findHolder reports whether the ledger has the holder of result, and then removes it if removesHolder is set.
func (a *authorizations) findHolder(result *pb.Claim, removesHolder bool) (isHeld bool) {
	holders, start, page := &a.ExpiredHolders, 0, (*authorizationPage)(nil)
	if lastIndex := slices.Max(result.GetEntryIndexes()); lastIndex >= a.FloorIndex {
		position, isFound := a.pages.searchPage(lastIndex)
		if !isFound {
			return false
		}
		page = a.pages[position]
		holders, start = &page.claimed.data, pageBitmapBytes
	}
	offset := findFingerprint((*holders)[start:], computeFingerprint(result))
	if offset >= 0 && removesHolder {
		if page != nil {
			prepareOverwrite(&page.claimed)
		}
		*holders = slices.Delete(*holders, start+offset, start+offset+holderFingerprintBytes)
	}
	return offset >= 0
}

// retainHolders takes a page that is being pruned.
func (a *authorizations) retainHolders(page *authorizationPage) {
	holders := slices.Concat(a.ExpiredHolders, page.claimed.data[pageBitmapBytes:])
	a.ExpiredHolders = holders[max(len(holders)-maxExpiredHolderCount*holderFingerprintBytes, 0):]
}
