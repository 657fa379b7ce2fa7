package ledger

import "github.com/pilgrim-cloud/declog/internal/protocol/rules"

// version2 is the earliest version that this package executes. Package version1 executes earlier blocks.
const version2 = 2

// version6 is the first version with batches of rationales.
const version6 = 6

// getRulesVersion returns the version of the block that is being executed, or else of the last executed one.
func (l *Ledger) getRulesVersion() uint32 { return max(l.header.GetVersion(), version2) }

// getRules returns the rules of getRulesVersion. Prepare runs before the block's header is known,
// so transposeStatements, verifyRivals, encodeParts and the decoding of a batch must not depend on the result.
// For the same reason, a field that a version adds to the snapshot must stay zero until a block of that version sets it.
func (l *Ledger) getRules() *rules.Rules { return rules.GetRules(l.getRulesVersion()) }
