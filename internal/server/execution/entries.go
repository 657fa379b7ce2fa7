package execution

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxReadBytes is the size at which ReadEntries stops; its last entry may exceed it.
const maxReadBytes = 2 << 20

// ReadEntries returns between one and maxCount entries from index first.
func ReadEntries(store *storage.Store, first, maxCount uint64) ([]*pb.Entry, error) {
	encodedEntries, err := store.GetEntries(first, maxCount, maxReadBytes)
	if err != nil {
		return nil, err
	} else if len(encodedEntries) == 0 {
		return nil, fmt.Errorf("entry %d: %w", first, storage.ErrNotFound)
	}
	entries := make([]*pb.Entry, len(encodedEntries))
	for offset, encoded := range encodedEntries {
		entries[offset] = &pb.Entry{}
		if err := signing.Unmarshal(encoded, entries[offset]); err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", first+uint64(offset), err)
		}
	}
	return entries, nil
}
