package ledger

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// An objection is an attested item on which a refusal rests. It withdraws the authorizations of the same change that have older evidence.
// Any client can have a change refused, by omitting evidence or adding a text of its own, so a refusal alone must withdraw nothing.

// wholeContentPattern finds a predicate that reads the change's content as a whole, as that of an approval does.
var wholeContentPattern = regexp.MustCompile(`change\.content($|[^.\[])`)

func getRefusalKey(changeKey conflictKey) conflictKey {
	changeKey[0] ^= 1
	return changeKey
}

func (l *Ledger) trackRefusal(p *proposal, encodedEntry []byte) {
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encodedEntry, entry); err != nil {
		panic(fmt.Sprintf("decode the entry of proposal %s: %v", p.id, err))
	}
	_, rejecters := p.votes.findValidVoters()
	if attestedAtMs := findObjectionTimeMs(p.configuration.Log, entry, rejecters); attestedAtMs != 0 {
		l.addWrite(getRefusalKey(conflictKey(p.changeID[:])), attestedAtMs, entry.GetIndex())
	}
}

// findObjectionTimeMs returns the latest time since which the items that most valid rejecters object to were attested
// for the change's resource, or 0. refusal must have its citation rows, and log is its configuration.
func findObjectionTimeMs(log *genesis.Log, refusal *pb.Entry, rejecters validatorset.Set) int64 {
	decision := refusal.GetDecision()
	obligations := log.FindDomain(decision.GetDomain()).Policy.Source.GetObligations()
	items := slices.SortedFunc(listItemSummaries(decision.GetEvidenceSummary(), getMaxEvidenceTimeMs(log, refusal.GetLedgerTimeMs())),
		func(a, b itemSummary) int { return cmp.Compare(b.issuedAtMs, a.issuedAtMs) })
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
			!wholeContentPattern.MatchString(obligation.GetPredicate())
	}
	return item.isBound && rejection.GetItem() == item.number
}
