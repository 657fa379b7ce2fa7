package verify_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestSharedDigestMatchesOnlyTheTextOnItsProposal(t *testing.T) {
	ownID, otherID := signing.Digest{1}, signing.Digest{2}
	own, other, forged := verify.HashRationaleLeaf(ownID, []byte("own")), verify.HashRationaleLeaf(otherID, []byte("other")), verify.HashRationaleLeaf(ownID, []byte("forged"))
	leaves := slices.Concat(other[:], own[:])
	reference := verify.RationaleReference{Digest: verify.HashRationaleLeaves(leaves), IsShared: true, ProposalID: ownID}
	if !reference.MatchesText([]byte("own"), leaves) {
		t.Error("the signed text does not match")
	}
	if reference.MatchesText([]byte("other"), leaves) || reference.MatchesText([]byte("forged"), slices.Concat(other[:], forged[:])) || reference.MatchesText([]byte("own"), nil) {
		t.Error("another proposal's text, a forged text or one without leaves matches")
	}
}

func TestRepeatedVoteMatchesEachOfItsTexts(t *testing.T) {
	first := verify.RationaleReference{Digest: sha256.Sum256([]byte("first"))}
	latest := verify.RationaleReference{Digest: sha256.Sum256([]byte("latest")), Repetition: &first}
	if !latest.MatchesText([]byte("first"), nil) || !latest.MatchesText([]byte("latest"), nil) || latest.MatchesText([]byte("other"), nil) {
		t.Error("a signed text does not match, or another one does")
	}
}
