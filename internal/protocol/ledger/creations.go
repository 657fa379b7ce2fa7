package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A plan does not know the identifier of an object that it creates or renames, so the change cannot write that name.
//
// Invariant: a Terraform creation or update writes creationKey whenever it writes its own resource, that is, if an
// attestor or the operators have named that. Every dependency reads the key, unless its attestation has
// justification.ExistenceDependency, because no creation can outdate a fact about an object that exists.

var (
	// creationKey is not the fingerprint of any name, so a proposer cannot write it by its choice of a resource.
	creationKey = func() conflictKey {
		digest := signing.Hash("creation-key")
		return conflictKey(digest[:])
	}()
	existenceFingerprint = bundle.ComputeFingerprint([]byte(justification.ExistenceDependency))
)

func (item *itemSummary) statesExistence() bool {
	for key := range slices.Chunk(item.dependencies, len(existenceFingerprint)) {
		if slices.Equal(key, existenceFingerprint[:]) {
			return true
		}
	}
	return false
}

// addCreationFacts follows addEvidence.
func (f *footprint) addCreationFacts(change *pb.Change) {
	f.isCreation = (f.attestedAtMs != 0 || f.escalationEnd != 0) && genesis.MayCreateName(change)
	f.dependencies = slices.DeleteFunc(f.dependencies, func(d dependency) bool { return d.key == existenceFingerprint })
}

// findCreationRead returns the read of creationKey, with the time of the oldest dependency whose object may be absent.
// It has a resultDigest if all of those dependencies share one.
func (f *footprint) findCreationRead() (read dependency, isFound bool) {
	for _, d := range f.dependencies {
		switch {
		case d.isExisting || d.key == f.changeKey || d.key == standingFingerprint:
		case !isFound:
			read, isFound = dependency{key: creationKey, resultDigest: d.resultDigest}, true
			read.attestedAtMs = min(d.attestedAtMs, f.decidedAtMs)
		default:
			read.attestedAtMs = min(read.attestedAtMs, d.attestedAtMs)
			if !slices.Equal(read.resultDigest, d.resultDigest) {
				read.resultDigest = nil
			}
		}
	}
	return read, isFound
}
