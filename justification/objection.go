package justification

import (
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The ledger sees no evidence. It takes an item that was attested for an obligation as an objection
// only if rejections cite it under that obligation, so validators do that exactly for the items about this change.

// CompleteRejection returns the citations of a rejection that passes CheckVote, with those of the items that contradict an obligation.
// The ledger so learns of every denial, hold or failed test, whichever of them the judge has named. It does not modify citations.
func CompleteRejection(c *Case, citations []*pb.Citation) []*pb.Citation {
	if c.lockAndCheckRecordCost() != nil { // The proposer could as well have omitted the evidence.
		return citations
	}
	var completed, objections []*pb.Citation
	for index := range c.Policy.predicates {
		objections = append(objections, c.listObjections(uint32(index+1))...)
	}
	for _, citation := range citations {
		related, unrelated := c.classifyCitation(citation)
		if slices.Contains(unrelated, citation.GetObligation()) {
			citation = &pb.Citation{Item: citation.GetItem(), Location: citation.GetLocation()}
		}
		if findCitationOf(completed, citation.GetObligation(), citation.GetItem()) < 0 {
			completed = append(completed, citation)
		}
		for _, number := range related {
			objections = append(objections, &pb.Citation{Obligation: number, Item: citation.GetItem()})
		}
	}
	for _, objection := range objections {
		switch position := findCitationOf(completed, objection.GetObligation(), 0); {
		case findCitationOf(completed, objection.GetObligation(), objection.GetItem()) >= 0:
		case position >= 0:
			completed[position] = objection
		default:
			completed = append(completed, objection)
		}
	}
	// A judge's further citations must not displace an objection.
	for position := len(completed) - 1; position > 0 && len(completed) > MaxObligations; position-- {
		if findCitationOf(objections, completed[position].GetObligation(), completed[position].GetItem()) < 0 {
			completed = slices.Delete(completed, position, position+1)
		}
	}
	return completed[:min(len(completed), MaxObligations)]
}

// ObjectingRecord is an attested record that contradicts an obligation.
type ObjectingRecord struct {
	Obligation *pb.Obligation
	Value      gjson.Result
}

// ListObjectingRecords returns the contrary records of the obligations that CompleteRejection cites.
// It omits those whose member "decision" is "pending" or "approved", such as a non-owner's approval: they fail a predicate, but deny nothing.
func ListObjectingRecords(c *Case) (objecting []ObjectingRecord) {
	objections := CompleteRejection(c, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, obligation := range c.Policy.Source.GetObligations() {
		number := uint32(index + 1)
		if !slices.ContainsFunc(objections, func(objection *pb.Citation) bool { return objection.GetObligation() == number }) {
			continue
		}
		for _, record := range c.listContraryRecords(number) {
			if decision := record.value.Get("decision").Str; decision != "pending" && decision != "approved" {
				objecting = append(objecting, ObjectingRecord{Obligation: obligation, Value: record.value})
			}
		}
	}
	return objecting
}

func findCitationOf(citations []*pb.Citation, obligation, item uint32) int {
	return slices.IndexFunc(citations, func(citation *pb.Citation) bool {
		return citation.GetObligation() == obligation && citation.GetItem() == item
	})
}

// classifyCitation divides the obligations for which the cited item is attested. It is unrelated if all cited records but headers are about another change.
func (c *Case) classifyCitation(citation *pb.Citation) (related, unrelated []uint32) {
	if citation.GetItem() == 0 {
		return nil, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item := c.Bundle.Manifest.GetItems()[citation.GetItem()-1]
	for index, obligation := range c.Policy.Source.GetObligations() {
		if !isAttestedFor(obligation, item) {
			continue
		}
		number, isUnrelated := uint32(index+1), false
		for record := range c.iterateDatedRecords(number, citation.GetItem()) {
			if !mayCiteRecord(citation.GetLocation(), record.location) {
				continue
			}
			class := c.classifyRecord(number, &record)
			if record.mayBeHeader {
				continue
			}
			if isUnrelated = class == classOtherChange; !isUnrelated {
				break
			}
		}
		if isUnrelated {
			unrelated = append(unrelated, number)
		} else {
			related = append(related, number)
		}
	}
	return related, unrelated
}

// mayCiteRecord is false only if location names another element or line than recordLocation.
func mayCiteRecord(location, recordLocation string) bool {
	return location == "" || recordLocation == "" || location[0] != recordLocation[0] || strings.HasPrefix(location+"/", recordLocation+"/")
}

// listObjections cites the contrary records that no supporting one answers: the one with the newest attestation, which withdraws the most,
// and the latest by latest_by, which no subset of the evidence may omit.
func (c *Case) listObjections(number uint32) (objections []*pb.Citation) {
	obligation := c.Policy.Source.GetObligations()[number-1]
	if len(obligation.GetAttestors()) == 0 || !c.IsApplicable(obligation) || c.Policy.BreaksRule(number, c.Change) {
		return nil
	}
	subject := c.Policy.loadSubjectPolicy().subjects[number-1]
	if !subject.readsContent && (obligation.GetSingleUse() || obligation.GetDescribesResult() || ReadsWholeContent(obligation)) {
		return nil // Its records are each for one change, and nothing shows for which.
	}
	newest, latest := c.findContraryRecords(number)
	if newest == nil {
		return nil
	}
	// A denial stands beside an approval of the same time. Without a subject, the other records of a supporting item deny nothing.
	answeredAfterMs := newest.item.GetAttestation().GetIssuedAtMs()
	if obligation.GetLatestBy() != "" { // checkLatest has compared them.
		answeredAfterMs = math.MinInt64
	} else if !subject.readsContent {
		answeredAfterMs = max(answeredAfterMs, math.MinInt64+1) - 1
	}
	if _, err := c.findCitation(number, answeredAfterMs); err == nil {
		return nil
	}
	objections = []*pb.Citation{{Obligation: number, Item: newest.itemNumber, Location: newest.location}}
	if latest.itemNumber != newest.itemNumber {
		objections = append(objections, &pb.Citation{Obligation: number, Item: latest.itemNumber, Location: latest.location})
	}
	return objections
}

// findContraryRecords returns nil if there is none. Its work is bounded like that of FindSupport.
func (c *Case) findContraryRecords(number uint32) (newest, latest *datedRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, record := range c.listContraryRecords(number) {
		if newest == nil || record.item.GetAttestation().GetIssuedAtMs() > newest.item.GetAttestation().GetIssuedAtMs() {
			newest = record
		}
		if latest == nil || latest.isOlder(record) || record.isWrapper || record.hasUnreadableTime {
			latest = record
		}
	}
	return newest, latest
}

// listContraryRecords requires c.mutex.
func (c *Case) listContraryRecords(number uint32) (contrary []*datedRecord) {
	records := c.listDatedRecords(number)
	hasNonHeader := map[uint32]bool{}
	for index := range records {
		if c.classifyRecord(number, &records[index]); !records[index].mayBeHeader {
			hasNonHeader[records[index].itemNumber] = true
		}
	}
	for index := range records {
		// A header says nothing about this change, but it is one only beside other records.
		if record := &records[index]; record.class == classContrary && (!record.mayBeHeader || !hasNonHeader[record.itemNumber]) {
			contrary = append(contrary, record)
		}
	}
	return contrary
}
