package storage

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// redactionsFileName repeats the ledger's redactions, because a validator also serves shards during replay and after its departure.
const redactionsFileName = "redactions"

// Redactions is what a validator serves to nobody. It is immutable, and the zero value is empty.
type Redactions struct {
	list              *pb.RedactionList
	items, shardRoots map[string]bool
	manifests         map[string]*pb.RedactedBundle
	manifestPrefixes  map[uint64]bool
}

// NewRedactions takes ownership of list.
func NewRedactions(list *pb.RedactionList) *Redactions {
	r := &Redactions{
		list: list, items: map[string]bool{}, shardRoots: map[string]bool{}, manifests: map[string]*pb.RedactedBundle{}, manifestPrefixes: map[uint64]bool{},
	}
	for _, digest := range list.GetItemDigests() {
		r.items[string(digest)] = true
	}
	for _, withheld := range list.GetBundles() {
		redacted := withheld.GetBundle()
		r.shardRoots[string(redacted.GetShardRoot())] = true
		r.manifests[string(redacted.GetManifestDigest())] = redacted
		r.manifestPrefixes[GetManifestPrefix(redacted.GetManifestDigest())] = true
	}
	return r
}

// GetManifestPrefix returns the value of Shard.manifest_prefix, or 0 for a truncated digest.
func GetManifestPrefix(manifestDigest []byte) uint64 {
	if len(manifestDigest) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(manifestDigest)
}

// GetList returns the argument of NewRedactions.
func (r *Redactions) GetList() *pb.RedactionList { return r.list }

// ListBundles returns the redacted bundles in ascending order of entry index.
func (r *Redactions) ListBundles() []*pb.WithheldBundle { return r.list.GetBundles() }

// FindBundle returns a record of the bundle with the given manifest, or nil if it is not redacted.
func (r *Redactions) FindBundle(manifestDigest []byte) *pb.RedactedBundle {
	return r.manifests[string(manifestDigest)]
}

// ContainsItem reports whether item is redacted.
func (r *Redactions) ContainsItem(item *pb.Item) bool { return r.items[string(item.GetDigest())] }

// ContainsAnyItem reports whether manifest has a redacted item.
func (r *Redactions) ContainsAnyItem(manifest *pb.Manifest) bool {
	return slices.ContainsFunc(manifest.GetItems(), r.ContainsItem)
}

// ContainsShardRoot reports whether a redacted entry has the shard root.
func (r *Redactions) ContainsShardRoot(root []byte) bool { return r.shardRoots[string(root)] }

// ContainsManifestPrefix reports whether prefix, a Shard.manifest_prefix, is that of a redacted bundle.
func (r *Redactions) ContainsManifestPrefix(prefix uint64) bool {
	return prefix != 0 && r.manifestPrefixes[prefix]
}

// GetRedactions does not block.
func (s *Store) GetRedactions() *Redactions { return s.redactions.Load() }

// AdoptRedactions takes the redactions of a finalized state, unless the store has those of a later one.
// It does not block. A new bundle's range is the whole archive. The next Flush makes the change durable.
func (s *Store) AdoptRedactions(state governance.State) (isChanged bool) {
	if len(state.RedactedItems)+len(state.RedactedBundles) <= countRedactions(s.GetRedactions().list) {
		return false
	}
	list := &pb.RedactionList{}
	for _, item := range state.RedactedItems {
		list.ItemDigests = append(list.ItemDigests, item.GetDigest())
	}
	for _, redacted := range state.RedactedBundles {
		list.Bundles = append(list.Bundles, &pb.WithheldBundle{Bundle: redacted, End: &pb.ArchiveAddress{SegmentNumber: math.MaxUint64}})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceRedactions(list, s.GetRedactions().ListBundles())
	return true
}

func countRedactions(list *pb.RedactionList) int {
	return len(list.GetItemDigests()) + len(list.GetBundles())
}

// AdoptRedactionList takes ownership of list, unless the store has the same or later redactions. It does not block.
func (s *Store) AdoptRedactionList(list *pb.RedactionList) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if countRedactions(list) > countRedactions(s.GetRedactions().list) {
		s.replaceRedactions(list, nil)
	}
}

// UpdateWithheldBundles replaces the records of the same entries. It does not block.
func (s *Store) UpdateWithheldBundles(updated []*pb.WithheldBundle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceRedactions(s.GetRedactions().list, updated)
}

// replaceRedactions publishes base with the records in updated. The caller holds s.mutex.
func (s *Store) replaceRedactions(base *pb.RedactionList, updated []*pb.WithheldBundle) {
	byIndex := map[uint64]*pb.WithheldBundle{}
	for _, withheld := range slices.Concat(base.GetBundles(), updated) {
		byIndex[withheld.GetBundle().GetEntryIndex()] = withheld
	}
	list := &pb.RedactionList{ItemDigests: base.GetItemDigests()}
	for _, withheld := range base.GetBundles() {
		list.Bundles = append(list.Bundles, byIndex[withheld.GetBundle().GetEntryIndex()])
	}
	s.redactions.Store(NewRedactions(list))
}

// loadRedactions treats a damaged file as empty, because the ledger supplies its content again.
func (s *Store) loadRedactions() error {
	list := &pb.RedactionList{}
	encoded, err := s.root.readChecksummed(s.rootNames[redactionsFileName])
	if err == nil {
		err = signing.Unmarshal(encoded, list)
	}
	if err != nil && !isDataLoss(err) {
		return fmt.Errorf("read the redactions: %w", err)
	}
	s.savedRedactions = NewRedactions(list)
	s.redactions.Store(s.savedRedactions)
	return nil
}

// saveRedactions requires s.flushMutex.
func (s *Store) saveRedactions() error {
	current := s.GetRedactions()
	if current == s.savedRedactions {
		return nil
	}
	if err := s.root.writeChecksummed(s.rootNames[redactionsFileName], signing.Marshal(current.list)); err != nil {
		return fmt.Errorf("write the redactions: %w", err)
	}
	s.savedRedactions = current
	return s.root.sync()
}
