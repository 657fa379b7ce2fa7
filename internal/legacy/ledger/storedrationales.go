package ledger

import (
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/signing"
)

// storedAcknowledgement is an element of pb.RationaleAcknowledgements.stored. Each validator sends one per author and second,
// so it has only what the ledger cannot learn from the checkers, and is decoded without an allocation.
type storedAcknowledgement struct {
	peer, number uint64
	shardRoot    []byte
}

func cutStoredAcknowledgement(encoded []byte) (first storedAcknowledgement, remaining []byte, isFound bool) {
	peer, peerSize := binary.Uvarint(encoded)
	number, numberSize := binary.Uvarint(encoded[max(peerSize, 0):])
	end := peerSize + numberSize + len(signing.Digest{})
	if peerSize <= 0 || numberSize <= 0 || end > len(encoded) {
		return first, nil, false
	}
	return storedAcknowledgement{peer, number, encoded[peerSize+numberSize : end]}, encoded[end:], true
}
