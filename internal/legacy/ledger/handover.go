package ledger

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// LastVersion is the latest protocol version that Execute accepts.
const LastVersion = rules.LastVersion

// BuildState returns the state without its buckets. The result is valid until the next call of Execute.
func (l *Ledger) BuildState() *pb.SnapshotState {
	var w wire.Writer
	for _, p := range l.listProposals() {
		p.writeMessage(&w)
	}
	state, decoded := l.buildState(), &pb.SnapshotState{}
	if err := signing.Unmarshal(w.Encoded, decoded); err != nil {
		panic(fmt.Sprintf("decode the proposals at height %d: %v", l.header.GetHeight(), err))
	}
	state.Proposals = decoded.GetProposals()
	return state
}

// Close is called once, with the first block after LastVersion. It returns the parts of a snapshot of the state before
// that block. If the last block had version 1, it first escalates the available proposals, and returns their entries.
func (l *Ledger) Close(header *pb.BlockHeader) (entries []Entry, snapshotParts [][]byte) {
	if l.legacy != nil {
		escalations, state, contents := l.legacy.Close(header)
		if err := l.importState(state, contents); err != nil {
			panic(fmt.Sprintf("import the version 1 state at height %d: %v", header.GetHeight(), err))
		}
		entries = convertEntries(escalations)
	}
	return entries, l.buildSnapshot().Parts
}
