package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/rules"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// An objection is an attested item on which a refusal rests. It withdraws the authorizations of the same change that have older evidence.
// Any client can have a change refused, by omitting evidence or adding a text of its own, so a refusal alone must withdraw nothing.

// wholeContentPattern finds a predicate that reads the change's content as a whole, as that of an approval does.
var wholeContentPattern = regexp.MustCompile(`change\.content($|[^.\[])`)

// objection has the time of the attestation, which is 0 if there is none, and the entry of the refusal.
type objection struct {
	key        conflictKey
	timeMs     int64
	entryIndex uint64
}

func (l *Ledger) findObjection(key conflictKey) objection {
	record := l.findWrite(key)
	return objection{key: key, timeMs: record.value, entryIndex: l.expandIndex(record.indexBits)}
}

// anySource stands for all source checksums.
const anySource = 0

// getRefusalKey takes the key of a change or of a resource.
func getRefusalKey(subject conflictKey, sourceChecksum uint32) conflictKey {
	subject[0] ^= 1
	binary.BigEndian.PutUint32(subject[4:], binary.BigEndian.Uint32(subject[4:])^sourceChecksum)
	return subject
}

func (l *Ledger) trackRefusal(p *proposal, encodedEntry []byte) {
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encodedEntry, entry); err != nil {
		panic(fmt.Sprintf("decode the entry of proposal %s: %v", p.id, err))
	}
	_, rejecters := p.votes.findValidVoters()
	for _, o := range listObjections(p.configuration.Log, entry, rejecters, conflictKey(p.changeID[:]), l.getRules()) {
		l.addWrite(o.key, o.timeMs, o.entryIndex)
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
	for _, source := range slices.Sorted(maps.Keys(itemsBySource)) {
		timeMs := findObjectionTimeMs(log, decision, rejecters, itemsBySource[source])
		if timeMs == 0 {
			continue
		}
		keys := []conflictKey{getRefusalKey(changeKey, source)}
		if source != anySource && slices.ContainsFunc(log.FindDomain(decision.GetDomain()).Policy.Source.GetObligations(), itemsBySource[source][0].describesOnlyResource) {
			resourceKey := bundle.ComputeFingerprint([]byte(decision.GetSignedProposal().GetProposal().GetChange().GetResource()))
			keys = append(keys, getRefusalKey(resourceKey, source), getRefusalKey(resourceKey, anySource))
		}
		for _, key := range keys {
			objections = append(objections, objection{key: key, timeMs: timeMs, entryIndex: refusal.GetIndex()})
		}
	}
	return objections
}

// findObjectionTimeMs returns the latest time since which the items that most valid rejecters object to were attested
// for the change's resource, or 0. items are in descending order of time.
func findObjectionTimeMs(log *genesis.Log, decision *pb.Decision, rejecters validatorset.Set, items []itemSummary) int64 {
	obligations := log.FindDomain(decision.GetDomain()).Policy.Source.GetObligations()
	bitmaps, objectors := bitmapDecoder{validatorCount: len(log.Validators)}, validatorset.Set{}
	for _, item := range items {
		for _, row := range decision.GetVotes().GetCitations() {
			if row.GetVerdict() == pb.Verdict_VERDICT_REJECT && item.isObjectionOf(row.GetCitation(), obligations) {
				objectors = objectors.Union(bitmaps.decodeSet(row.GetCitedBy()).Intersect(rejecters))
			}
		}
		if objectors.Count() > max(rejecters.Count()/2, log.ByzantineCount) {
			return item.issuedAtMs
		}
	}
	return 0
}

// isObjectionOf reports whether a rejection cites the item, or finds no support for an obligation that the item was attested to meet.
// The latter proves nothing if the item can be about another change of the resource.
func (item *itemSummary) isObjectionOf(rejection *pb.Citation, obligations []*pb.Obligation) bool {
	if number := int(rejection.GetObligation()); rejection.GetItem() == 0 && 1 <= number && number <= len(obligations) {
		obligation := obligations[number-1]
		return item.isBound && !item.isSingleUse && item.resultDigest == nil && item.isAttestedFor(obligation) &&
			!justification.HasSubject(obligation) && !wholeContentPattern.MatchString(obligation.GetPredicate())
	}
	return item.isBound && rejection.GetItem() == item.number
}

// describesOnlyResource reports whether the item is attested for an obligation that reads nothing of a change but its resource.
func (item *itemSummary) describesOnlyResource(obligation *pb.Obligation) bool {
	return !item.isSingleUse && item.resultDigest == nil && item.isAttestedFor(obligation) &&
		strings.Count(obligation.GetPredicate(), "change.") == strings.Count(obligation.GetPredicate(), "change.resource")
}
