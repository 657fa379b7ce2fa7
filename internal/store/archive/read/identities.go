package read

import (
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// cachedIdentityCount covers a few redactions of the largest size.
const cachedIdentityCount = 4 * governance.MaxRedactedBundles

// IdentifyBundle is governance.IdentifyBundle of the entry at index. It remembers its results, so that the retry of
// a canceled call for many archived entries continues that call's work.
func (r *Reader) IdentifyBundle(index uint64) (*pb.RedactedBundle, error) {
	if identity, isCached := r.factory.Caches.identities.Get(index); isCached {
		return identity, nil
	}
	entry, err := r.GetEntry(index)
	if err != nil {
		return nil, err
	}
	identity := governance.IdentifyBundle(entry)
	r.factory.Caches.identities.Add(index, identity)
	return identity, nil
}
