package ledger

// A restart executes stored blocks again, so a block must always give the entries and the snapshot that the release
// which wrote it computed. Every change of a rule therefore depends on the version in the block's header.
const (
	version2 = 2
	version3 = 3
)

// getRulesVersion returns the version of the block that is being executed, or else of the last executed one.
// Package version1 executes the blocks of earlier versions.
func (l *Ledger) getRulesVersion() uint32 { return max(l.header.GetVersion(), version2) }

// hasVersion3Rules reports whether getRulesVersion is at least 3. Prepare runs before the block's header is known,
// so stageStatements, verifyRivals, encodeParts and the decoding of a batch must not depend on the result.
// For the same reason, a field that version 3 adds to the snapshot must stay zero until a block of version 3 sets it.
func (l *Ledger) hasVersion3Rules() bool { return l.getRulesVersion() >= version3 }
