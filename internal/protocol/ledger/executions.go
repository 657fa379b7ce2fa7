package ledger

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The client and the claim ID of an exclusive claim are an execution key. Each key has a chain of entries, and the ledger keeps the last:
//
//	last entry          | the key is | what follows it
//	none                | unused     | a grant
//	a grant             | open       | a result, or a grant of the same authorization that names the entry
//	CLAIM_KIND_STARTED  | closed     | a result other than CLAIM_KIND_UNSENT
//	any other result    | closed     | a grant that names the entry
//	a foreign grant     | closed     | a grant that names the entry; see executionids.go
//
// So a client that names no entry is granted a key once, whatever authorizations it has. No clock ends an open key.

const (
	// maxExecutionKeys is the size above which the table drops its oldest closed keys, but none of the idempotency window.
	maxExecutionKeys = 1 << 22
	// maxOpenExecutionKeys applies to each client.
	maxOpenExecutionKeys = 1 << 20
	// openValueFlag keeps the value of a record above every floor.
	openValueFlag     = 1 << 47
	acceptsResultFlag = 1 << 31
)

// execution is the state of a used execution key.
type execution struct {
	lastIndex             uint64
	isOpen, acceptsResult bool
	// authorizationBits is the result of getAuthorizationBits for the last grant.
	authorizationBits uint32
}

func getExecutionKey(claim *pb.Claim) conflictKey {
	digest := signing.Hash("execution-key", []byte(claim.GetClient()), []byte(claim.GetClaimId()))
	return conflictKey(digest[:])
}

func getOpenCountKey(client string) conflictKey {
	digest := signing.Hash("open-execution-count", []byte(client))
	return conflictKey(digest[:])
}

// getAuthorizationBits returns 0 exactly if the claim does not name one authorization.
func getAuthorizationBits(claim *pb.Claim) uint32 {
	if indexes := claim.GetEntryIndexes(); len(indexes) == 1 {
		return computeIndexBits(indexes[0])
	}
	return 0
}

func computeIndexBits(entryIndex uint64) uint32 { return uint32(entryIndex%(acceptsResultFlag-1)) + 1 }

// getAuthorizationIndex returns the latest index up to lastIndex that has authorizationBits, or 0 if the last grant has no authorization.
func (e *execution) getAuthorizationIndex() uint64 {
	if e.authorizationBits == 0 {
		return 0
	}
	return e.lastIndex - (e.lastIndex-uint64(e.authorizationBits-1))%(acceptsResultFlag-1)
}

// findExecutionByKey returns nil if the key is unused.
func (l *Ledger) findExecutionByKey(key conflictKey) *execution {
	record := l.executions.findRecord(key)
	if record.value == 0 {
		return nil
	}
	return &execution{
		lastIndex: uint64(record.value&^openValueFlag) - 1, isOpen: record.value&openValueFlag != 0,
		acceptsResult: record.indexBits&acceptsResultFlag != 0, authorizationBits: record.indexBits &^ acceptsResultFlag,
	}
}

func (e *execution) isNamedBy(claim *pb.Claim) bool {
	return claim.PreviousIndex != nil && claim.GetPreviousIndex() == e.lastIndex
}

func (l *Ledger) getOpenExecutionCount(client string) int64 {
	return l.executions.findRecord(getOpenCountKey(client)).value &^ openValueFlag
}

// advanceExecution makes the log's next entry, which accepts claim, the last of its key.
func (l *Ledger) advanceExecution(claim *pb.Claim, previous *execution) {
	l.setLastExecution(claim, previous, l.frontier.End())
}

func (l *Ledger) setLastExecution(claim *pb.Claim, previous *execution, entryIndex uint64) {
	record := keyRecord{key: getExecutionKey(claim), value: int64(entryIndex) + 1, indexBits: getAuthorizationBits(claim)}
	isOpen := claim.GetKind() == pb.ClaimKind_CLAIM_KIND_ACQUIRE
	if isOpen || claim.GetKind() == pb.ClaimKind_CLAIM_KIND_STARTED {
		record.indexBits |= acceptsResultFlag
	}
	openCount := l.getOpenExecutionCount(claim.GetClient())
	if isOpen {
		record.value, openCount = record.value|openValueFlag, openCount+1
	}
	if previous != nil && previous.isOpen {
		openCount--
	}
	l.setExecutionRecord(record, maxExecutionKeys)
	l.setExecutionRecord(keyRecord{key: getOpenCountKey(claim.GetClient()), value: openCount | openValueFlag}, maxExecutionKeys)
}

// setExecutionRecord raises the floor by a small part with each rewrite of a shard while the table has more than maxKeyCount keys.
func (l *Ledger) setExecutionRecord(record keyRecord, maxKeyCount int) {
	a := &l.authorizations
	if a.ExecutionRetention == nil {
		a.ExecutionRetention = &pb.ExecutionRetention{}
	}
	r := a.ExecutionRetention
	if nowMs := l.getMonotonicTimeMs(); nowMs-r.MarkedAtMs > l.log.GetIdempotencyWindowMs() {
		r.MaxFloorIndex, r.MarkedIndex, r.MarkedAtMs = r.MarkedIndex, l.frontier.End(), nowMs
	}
	if l.executions.setRecord(record, int64(r.FloorIndex)) && l.executions.pageRecordCount > maxKeyCount {
		r.FloorIndex = min(r.FloorIndex+(l.frontier.End()-r.FloorIndex)/keyShardCount+1, r.MaxFloorIndex)
	}
}

// answerExecutionClaim returns the answer to a claim that is exclusive or has a used key, and applies its effects.
func (l *Ledger) answerExecutionClaim(claim *pb.Claim, previous *execution, timeMs int64) *pb.ClaimRecord {
	if kind := claim.GetKind(); kind != pb.ClaimKind_CLAIM_KIND_ACQUIRE && kind != pb.ClaimKind_CLAIM_KIND_QUERY {
		return l.recordExecutionResult(claim, previous, timeMs)
	}
	if denial := l.denyExecution(claim, previous); denial != nil {
		return denial
	} else if claim.GetKind() == pb.ClaimKind_CLAIM_KIND_QUERY {
		return buildDenial(claim, pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, nil)
	}
	if len(claim.GetEntryIndexes()) > 0 { // After denyExecution, only a holder that may pass again gets CLAIM_DENIAL_ALREADY_CLAIMED.
		record := l.acquireClaim(claim, timeMs)
		if denial := record.GetDenial(); denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED && denial != pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED {
			return record
		}
	}
	l.advanceExecution(claim, previous)
	return &pb.ClaimRecord{Claim: claim}
}

// denyExecution returns nil if only validateClaim can still deny claim. An earlier use comes before every other denial,
// because a client answers those with a new proposal.
func (l *Ledger) denyExecution(claim *pb.Claim, previous *execution) *pb.ClaimRecord {
	isOpen := previous != nil && previous.isOpen
	switch {
	case isOpen && (!previous.isNamedBy(claim) || previous.authorizationBits != getAuthorizationBits(claim)):
		return buildDenial(claim, pb.ClaimDenial_CLAIM_DENIAL_KEY_OPEN, previous)
	case previous != nil && !isOpen && (!previous.isNamedBy(claim) || previous.acceptsResult):
		return buildDenial(claim, pb.ClaimDenial_CLAIM_DENIAL_KEY_CLOSED, previous)
	case !l.log.FindClient(claim.GetClient()).HasRole(pb.Role_ROLE_GATEWAY):
		return buildDenial(claim, pb.ClaimDenial_CLAIM_DENIAL_NOT_PERMITTED, nil)
	case !isOpen && l.getOpenExecutionCount(claim.GetClient()) >= maxOpenExecutionKeys:
		return buildDenial(claim, pb.ClaimDenial_CLAIM_DENIAL_TOO_MANY_OPEN_KEYS, nil)
	case len(claim.GetEntryIndexes()) == 0:
		return l.denyUnchecked(claim)
	}
	record := l.decideClaim(claim)
	denial := record.GetDenial()
	isLastUse := previous != nil && previous.authorizationBits == getAuthorizationBits(claim)
	if isLastUse && (denial == pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN || denial == pb.ClaimDenial_CLAIM_DENIAL_LABELLED) {
		return record // The client knows of that use, and a new proposal would overrule the operator.
	}
	if _, isClaimed := l.authorizations.pages.findEntry(claim.GetEntryIndexes()[0]); isClaimed {
		footprints := l.conflicts.listFootprints(claim.GetEntryIndexes()...)
		if len(footprints) == 0 || footprints[0].state != stateUnclaimed && !isOpen || !l.authorizations.findHolder(claim, false) {
			return buildDenial(claim, pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED, nil)
		}
	}
	if denial == pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED || denial == pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED {
		return nil
	}
	return record
}

// denyUnchecked returns the denial for a restriction or a suspension that the client of a claim without an authorization has not seen, or nil.
func (l *Ledger) denyUnchecked(claim *pb.Claim) *pb.ClaimRecord {
	if claim.CheckedEndIndex == nil {
		return nil
	}
	for _, restriction := range l.restrictions {
		if restriction.GetEntryIndex() >= claim.GetCheckedEndIndex() {
			return &pb.ClaimRecord{Claim: claim, Denial: pb.ClaimDenial_CLAIM_DENIAL_UNCHECKED_ACTION, BlockingIndex: new(restriction.GetEntryIndex())}
		}
	}
	for _, suspension := range l.suspensions {
		if suspension.GetEntryIndex() >= claim.GetCheckedEndIndex() {
			return &pb.ClaimRecord{Claim: claim, Denial: pb.ClaimDenial_CLAIM_DENIAL_UNCHECKED_ACTION, BlockingIndex: new(suspension.GetEntryIndex())}
		}
	}
	return nil
}

// recordExecutionResult needs no holder, so an open key can be closed at any age.
func (l *Ledger) recordExecutionResult(result *pb.Claim, previous *execution, timeMs int64) *pb.ClaimRecord {
	isUnsent := result.GetKind() == pb.ClaimKind_CLAIM_KIND_UNSENT
	if previous == nil || !previous.acceptsResult || isUnsent && !previous.isOpen || previous.authorizationBits != getAuthorizationBits(result) ||
		!previous.isNamedBy(result) && (result.GetIsExclusive() || previous.authorizationBits == 0) {
		return buildDenial(result, pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, previous)
	}
	switch {
	case len(result.GetEntryIndexes()) == 0 || result.GetKind() == pb.ClaimKind_CLAIM_KIND_STARTED:
	case isUnsent:
		l.revertFootprint(result)
	default:
		final := proto.CloneOf(result)
		final.Kind = pb.ClaimKind_CLAIM_KIND_ABORTED // The holder cannot pass again after CLAIM_KIND_FAILED either.
		l.authorizations.recordResult(final)
		l.trackResult(final, timeMs, false)
	}
	l.advanceExecution(result, previous)
	return &pb.ClaimRecord{Claim: result}
}

// revertFootprint removes the open writes of a claim without dating them. Only its holder can claim the authorization again.
func (l *Ledger) revertFootprint(result *pb.Claim) {
	footprints := l.conflicts.listFootprints(result.GetEntryIndexes()...)
	if len(footprints) == 0 || !footprints[0].state.isOpen() {
		l.authorizations.findHolder(result, true)
		return
	}
	f := &footprints[0].footprint
	l.removeActivity(f.entryIndex)
	l.conflicts.countOpenWrites(f, -1)
	l.conflicts.footprints.setState(f.entryIndex, stateUnclaimed, 0)
}

// buildDenial names the last entry of blocking, unless that is nil.
func buildDenial(claim *pb.Claim, denial pb.ClaimDenial, blocking *execution) *pb.ClaimRecord {
	record := &pb.ClaimRecord{Claim: claim, Denial: denial}
	if indexes := claim.GetEntryIndexes(); len(indexes) > 0 {
		record.DeniedIndex = indexes[0]
	}
	if blocking != nil {
		record.BlockingIndex = new(blocking.lastIndex)
		if claim.GetKind() == pb.ClaimKind_CLAIM_KIND_QUERY && len(claim.GetEntryIndexes()) == 0 { // A result needs it, and retention may have deleted the grant.
			record.DeniedIndex = blocking.getAuthorizationIndex()
		}
	}
	return record
}
