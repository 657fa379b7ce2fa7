package bench

import (
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/verify"
)

// entryReference identifies a verified entry. It is zero without one. Its fields are exported for encoding/gob.
type entryReference struct {
	Index uint64
	// IDPrefix is the first bytes of the proposal ID.
	IDPrefix uint64
}

func newEntryReference(decision *verify.Decision) entryReference {
	return entryReference{decision.Index, binary.BigEndian.Uint64(decision.ProposalID[:])}
}

// countConflictingEntries counts the answers that contradict another client's answer for the same index. Each client
// verifies only its own history, so this finds a fork between clients, and an entry that was lost and replaced.
func countConflictingEntries(records []*Record) (conflictCount uint64) {
	idPrefixByIndex := map[uint64]uint64{}
	checkEntry := func(entry entryReference) {
		if entry == (entryReference{}) {
			return
		}
		if idPrefix, isKnown := idPrefixByIndex[entry.Index]; !isKnown {
			idPrefixByIndex[entry.Index] = entry.IDPrefix
		} else if idPrefix != entry.IDPrefix {
			conflictCount++
		}
	}
	for _, record := range records {
		for _, s := range record.Samples {
			checkEntry(s.Entry)
		}
		for _, s := range record.Claims {
			checkEntry(s.Entry)
		}
		for _, entry := range record.ReadEntries {
			checkEntry(entry)
		}
	}
	return conflictCount
}
