package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// An objection is an attested item on which a refusal rests. It withdraws the authorizations of the same change that have older evidence.
// Any client can have a change refused, by omitting evidence or adding a text of its own, so a refusal alone must withdraw nothing.

// objection has the time of the attestation, which is 0 if there is none, and the entry of the refusal.
type objection struct {
	key        conflictKey
	timeMs     int64
	entryIndex uint64
}

// An approval overrules the refusals before its escalation, so the newest objection alone does not decide. For each key, the history
// has a list of objections in ascending order of entry and descending order of time. A record without a time ends it.

// maxObjectionCount limits that list. Its last element then has the latest time and the latest entry of the remaining objections.
const maxObjectionCount = 16

func getObjectionKey(key conflictKey, position int) conflictKey {
	key[1] ^= byte(position)
	return key
}

// findObjection returns the newest objection under key among the refusals from firstIndex on.
func (l *Ledger) findObjection(key conflictKey, firstIndex uint64) objection {
	for position := range maxObjectionCount {
		if found := l.decodeObjection(key, l.findWrite(getObjectionKey(key, position))); found.timeMs == 0 || found.entryIndex >= firstIndex {
			return found
		}
	}
	return objection{key: key}
}

func (l *Ledger) decodeObjection(key conflictKey, record keyRecord) objection {
	return objection{key: key, timeMs: record.value, entryIndex: l.expandIndex(record.indexBits)}
}

// boundObjection returns o with an upper bound of its time. Under slow clocks, version 4 may have lowered that, but not from after the upgrade.
func (l *Ledger) boundObjection(o objection) objection {
	if o.timeMs != 0 && o.entryIndex < l.authorizations.GetFirstVersion5Index() {
		o.timeMs = max(o.timeMs, l.authorizations.Inherited.GetAppliedAtMs())
	} else if o.timeMs != 0 && l.getRules().KeepsLatestDates && l.authorizations.FirstVersion5Index == nil && o.entryIndex < l.getFirstIndexOfBlock() {
		o.timeMs = max(o.timeMs, l.timeMs) // upgradeConflicts follows the decisions of its block.
	}
	return o
}

// mayPrecedeInheritedObjection reports whether an objection of version 4 would withdraw f at the upper bound of its time.
func (l *Ledger) mayPrecedeInheritedObjection(f *footprint) bool {
	if !f.hasAttestationUpTo(l.authorizations.Inherited.GetAppliedAtMs()) {
		return false
	}
	_, isWithdrawn := f.findWithdrawal(func(key conflictKey, firstIndex uint64) objection {
		return l.boundObjection(l.findObjection(key, firstIndex))
	}, l.getRules())
	return isWithdrawn
}

// addObjection replaces the objections under its key that are not newer.
func (l *Ledger) addObjection(o objection) {
	if !l.getRules().KeepsObjectionOrder {
		l.addWrite(o.key, o.timeMs, o.entryIndex)
		return
	}
	position := 0
	for position < maxObjectionCount-1 && l.boundObjection(l.decodeObjection(o.key, l.conflicts.history.findRecord(getObjectionKey(o.key, position)))).timeMs > o.timeMs {
		position++
	}
	l.addWrite(getObjectionKey(o.key, position), o.timeMs, o.entryIndex)
	for position++; position < maxObjectionCount && l.conflicts.history.findRecord(getObjectionKey(o.key, position)).value != 0; position++ {
		l.setWrite(keyRecord{key: getObjectionKey(o.key, position)})
	}
}

// hasCitedObjections reports whether all rejections of p are from validators that cite each contrary item under its obligation.
func (l *Ledger) hasCitedObjections(p *proposal) bool {
	return l.getRules().RequiresCitedObjections && p.firstPosition.Height >= cmp.Or(l.authorizations.GetFirstVersion5Height(), l.header.GetHeight())
}

// anySource stands for all source checksums.
const anySource = 0

// getRefusalKey takes the key of a change or of a resource.
func getRefusalKey(subject conflictKey, sourceChecksum uint32) conflictKey {
	subject[0] ^= 1
	binary.BigEndian.PutUint32(subject[4:], binary.BigEndian.Uint32(subject[4:])^sourceChecksum)
	return subject
}

// listResourceKeys returns the keys under which an objection to resource is recorded, and those under which a change of it meets one.
// As for restrictions, an alias matches a name, but no other alias.
func listResourceKeys(resource string, r *rules.Rules) (recorded, searched []conflictKey) {
	literal := bundle.ComputeFingerprint([]byte(resource))
	if recorded, searched = []conflictKey{literal}, []conflictKey{literal}; !r.NormalizesNames {
		return recorded, searched
	}
	markAsAlias := func(key conflictKey) conflictKey {
		key[2] ^= 1
		return key
	}
	spellings, normalized := bundle.ListSpellings(resource), literal
	if spellings.Normalized != resource {
		normalized = bundle.ComputeFingerprint([]byte(spellings.Normalized))
		recorded, searched = append(recorded, normalized), append(searched, normalized)
	}
	if spellings.Alias != spellings.Normalized {
		alias := bundle.ComputeFingerprint([]byte(spellings.Alias))
		recorded, searched = append(recorded, markAsAlias(alias)), append(searched, alias)
	}
	return slices.Compact(recorded), append(searched, markAsAlias(normalized))
}

func (l *Ledger) trackRefusal(p *proposal, encodedEntry []byte) {
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encodedEntry, entry); err != nil {
		panic(fmt.Sprintf("decode the entry of proposal %s: %v", p.id, err))
	}
	_, rejecters := p.votes.findValidVoters()
	r := *l.getRules()
	r.RequiresCitedObjections = l.hasCitedObjections(p)
	for _, o := range listObjections(p.configuration.Log, entry, rejecters, conflictKey(p.changeID[:]), &r) {
		l.addObjection(o)
	}
}

// listObjections returns a record for the items of all sources together, and one for each source whose items suffice.
// An objection that holds for any change, such as a hold, gets these records for the resource too.
// refusal must have its citation rows, and log is its configuration.
func listObjections(log *genesis.Log, refusal *pb.Entry, rejecters validatorset.Set, changeKey conflictKey, r *rules.Rules) (objections []objection) {
	maxTimeMs := getMaxEvidenceTimeMs(log, refusal.GetLedgerTimeMs())
	if r.KeepsLatestDates {
		maxTimeMs = maxKeyValue
	}
	items := slices.SortedStableFunc(listItemSummaries(refusal.GetDecision().GetEvidenceSummary(), maxTimeMs),
		func(a, b itemSummary) int { return cmp.Compare(b.issuedAtMs, a.issuedAtMs) })
	decision, itemsBySource := refusal.GetDecision(), map[uint32][]itemSummary{}
	for _, item := range items {
		itemsBySource[item.sourceChecksum] = append(itemsBySource[item.sourceChecksum], item)
	}
	itemsBySource[anySource] = items
	obligations := log.FindDomain(decision.GetDomain()).Policy.Source.GetObligations()
	objectsToChange := func(item *itemSummary, rejection *pb.Citation) bool {
		if r.RequiresCitedObjections {
			return item.isCitedObjection(rejection, obligations)
		}
		return item.isObjectionOf(rejection, obligations)
	}
	resourceKeys, _ := listResourceKeys(decision.GetSignedProposal().GetProposal().GetChange().GetResource(), r)
	for _, source := range slices.Sorted(maps.Keys(itemsBySource)) {
		addObjections := func(isObjection func(*itemSummary, *pb.Citation) bool, keys ...conflictKey) {
			if timeMs := findObjectionTimeMs(log, decision, rejecters, itemsBySource[source], isObjection); timeMs != 0 {
				for _, key := range keys {
					objections = append(objections, objection{key: key, timeMs: timeMs, entryIndex: refusal.GetIndex()})
				}
			}
		}
		addObjections(objectsToChange, getRefusalKey(changeKey, source))
		if source == anySource || !itemsBySource[source][0].describesOnlyResourceForAny(obligations, r) {
			continue
		}
		objectsToResource := func(item *itemSummary, rejection *pb.Citation) bool {
			return objectsToChange(item, rejection) && (!r.RequiresCitedObjections || item.describesOnlyResource(findCitedObligation(rejection, obligations), r))
		}
		for _, key := range resourceKeys {
			addObjections(objectsToResource, getRefusalKey(key, source), getRefusalKey(key, anySource))
		}
	}
	return objections
}

// findObjectionTimeMs returns the latest time since which the items that most valid rejecters object to were attested
// for the change's resource, or 0. items are in descending order of time.
func findObjectionTimeMs(log *genesis.Log, decision *pb.Decision, rejecters validatorset.Set, items []itemSummary, isObjection func(*itemSummary, *pb.Citation) bool) int64 {
	bitmaps, objectors := bitmapDecoder{validatorCount: len(log.Validators)}, validatorset.Set{}
	for _, item := range items {
		for _, row := range decision.GetVotes().GetCitations() {
			if row.GetVerdict() == pb.Verdict_VERDICT_REJECT && isObjection(&item, row.GetCitation()) {
				objectors = objectors.Union(bitmaps.decodeSet(row.GetCitedBy()).Intersect(rejecters))
			}
		}
		if objectors.Count() > max(rejecters.Count()/2, log.ByzantineCount) {
			return item.issuedAtMs
		}
	}
	return 0
}

// isCitedObjection reports whether a rejection cites the item under an obligation that it is attested for, which validators do only
// for an item about this change. Any citation counts for an item that is attested for no obligation.
func (item *itemSummary) isCitedObjection(rejection *pb.Citation, obligations []*pb.Obligation) bool {
	return item.isBound && rejection.GetItem() == item.number &&
		(item.isAttestedFor(findCitedObligation(rejection, obligations)) || !slices.ContainsFunc(obligations, item.isAttestedFor))
}

// findCitedObligation returns nil for a citation without one.
func findCitedObligation(citation *pb.Citation, obligations []*pb.Obligation) *pb.Obligation {
	if number := int(citation.GetObligation()); 1 <= number && number <= len(obligations) {
		return obligations[number-1]
	}
	return nil
}

// isObjectionOf is for the votes of version 4. It reports whether a rejection cites the item, or finds no support for an obligation that the item was attested to meet.
// The latter proves nothing if the item can be about another change of the resource.
func (item *itemSummary) isObjectionOf(rejection *pb.Citation, obligations []*pb.Obligation) bool {
	if obligation := findCitedObligation(rejection, obligations); rejection.GetItem() == 0 && obligation != nil {
		return item.isBound && !item.isSingleUse && item.resultDigest == nil && item.isAttestedFor(obligation) &&
			!justification.HasSubject(obligation) && !justification.ReadsWholeContent(obligation)
	}
	return item.isBound && rejection.GetItem() == item.number
}

// describesOnlyResource reports whether the item is attested for an obligation that reads nothing of a change but its resource.
// A single-use item is about one change only if the obligation requires that: otherwise it supports, or denies, every change of the resource.
func (item *itemSummary) describesOnlyResource(obligation *pb.Obligation, r *rules.Rules) bool {
	isForOneChange := item.isSingleUse && (obligation.GetSingleUse() || !r.RequiresCitedObjections)
	return !isForOneChange && item.resultDigest == nil && item.isAttestedFor(obligation) &&
		strings.Count(obligation.GetPredicate(), "change.") == strings.Count(obligation.GetPredicate(), "change.resource")
}

func (item *itemSummary) describesOnlyResourceForAny(obligations []*pb.Obligation, r *rules.Rules) bool {
	return slices.ContainsFunc(obligations, func(obligation *pb.Obligation) bool { return item.describesOnlyResource(obligation, r) })
}
