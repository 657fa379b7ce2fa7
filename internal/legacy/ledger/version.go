package ledger

import "github.com/pilgrim-cloud/declog/internal/legacy/rules"

// version2 is the earliest version that this package executes. Package version1 executes earlier blocks.
const version2 = 2

// getRulesVersion returns the version of the block that is being executed, or else of the last executed one.
func (l *Ledger) getRulesVersion() uint32 { return max(l.header.GetVersion(), version2) }

// getRules returns the rules of getRulesVersion. Prepare runs before the block's header is known,
// so the first block of a version is staged again, and verifyRivals, encodeParts and the decoding of a batch must not depend on the result.
// For the same reason, a field that a version adds to the snapshot must stay zero until a block of that version sets it.
func (l *Ledger) getRules() *rules.Rules { return rules.GetRules(l.getRulesVersion()) }
