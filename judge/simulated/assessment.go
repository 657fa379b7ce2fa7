package simulated

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A judge tries to cite at least minRecordsPerItem records of an item. Each try can scan the whole item,
// so it tries more only while their number times the size of the bundle is within maxScannedBytes.
const minRecordsPerItem, maxScannedBytes = 64, 256 << 20

// assessment is the result of reading a case without errors.
type assessment struct {
	// support has a citation for each obligation. Its item is 0 if nothing supports the obligation.
	support []*pb.Citation
	// objection is nil if the correct verdict is to endorse.
	objection *objection

	injection    *ErrorInjection
	injectionErr error
}

type objection struct {
	citation  *pb.Citation
	rationale string
}

// assessCase reads the whole case. Of the valid locations for an obligation, choice selects one.
func assessCase(c *justification.Case, choice uint64) assessment {
	var a assessment
	a.injection, a.injectionErr = readInjection(c.Bundle)
	obligations := c.Policy.Source.GetObligations()
	a.support = make([]*pb.Citation, len(obligations))
	for index := range obligations {
		var err error
		a.support[index], err = findSupport(c, uint32(index+1), int(choice>>(4*index)&0xffff))
		if err != nil && a.objection == nil {
			a.objection = &objection{citation: a.support[index], rationale: err.Error()}
			// The approval is valid, so the rejection cites it: no evidence is missing.
			if obligation := obligations[index]; index > 0 && domains.IsChangeRule(obligation) {
				a.objection = &objection{
					citation:  &pb.Citation{Obligation: uint32(index + 1), Item: a.support[0].GetItem(), Location: a.support[0].GetLocation()},
					rationale: fmt.Sprintf("the change breaks %s: %s", obligation.GetName(), obligation.GetDescription()),
				}
			}
		}
	}
	if harm := findHarm(c, a.support[0]); a.objection == nil {
		a.objection = harm
	} else if harm != nil && a.objection.citation.GetItem() == 0 {
		a.objection = cmp.Or(findDenial(c), a.objection) // Only a cited denial withdraws an earlier commit.
	}
	return a
}

// findSupport returns a citation that satisfies the obligation, or a citation without item and the reason.
func findSupport(c *justification.Case, number uint32, choice int) (*pb.Citation, error) {
	obligation := c.Policy.Source.GetObligations()[number-1]
	if !c.IsApplicable(obligation) && len(c.Bundle.Contents) > 0 {
		return &pb.Citation{Obligation: number, Item: 1}, nil
	}
	var firstErr error
	for index, item := range c.Bundle.Manifest.GetItems() {
		if item.GetKind() != obligation.GetItemKind() {
			continue
		}
		citation := &pb.Citation{Obligation: number, Item: uint32(index + 1)}
		locations := listLocations(c, citation.Item)
		for attempt := range max(len(locations), 1) {
			if len(locations) > 0 {
				citation.Location = locations[(choice+attempt)%len(locations)]
			}
			err := justification.CheckCitation(c, pb.Verdict_VERDICT_ENDORSE, citation)
			if err == nil {
				return citation, nil
			}
			if firstErr == nil {
				firstErr = err
			}
		}
	}
	if firstErr == nil {
		firstErr = fmt.Errorf("obligation %d (%s): the bundle has no item of kind %q", number, obligation.GetName(), obligation.GetItemKind())
	}
	return &pb.Citation{Obligation: number}, firstErr
}

// listLocations returns the locations of the item's records, up to the limit of tries.
func listLocations(c *justification.Case, item uint32) (locations []string) {
	maxCount := max(minRecordsPerItem, maxScannedBytes/max(int(c.Bundle.GetSize()), 1))
	for location := range iterateRecords(c, item) {
		if locations = append(locations, location); len(locations) == maxCount {
			break
		}
	}
	return locations
}

// iterateRecords yields, with its location, a JSON document, each element of an array, or each line of JSON Lines. Other content has no records.
func iterateRecords(c *justification.Case, item uint32) iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) {
		content := justification.TrimByteOrderMark(c.Bundle.Contents[item-1])
		switch document, err := c.ParseItem(item); {
		case document.IsArray():
			document.ForEach(func(index, record gjson.Result) bool { return yield("/"+strconv.Itoa(int(index.Num)), record) })
		case err == nil:
			yield("", document)
		case isJSONLines(content):
			lineNumber := 0
			for line := range bytes.Lines(content) {
				if lineNumber++; len(bytes.TrimSpace(line)) > 0 && !yield("L"+strconv.Itoa(lineNumber), gjson.ParseBytes(line)) {
					return
				}
			}
		}
	}
}

func isJSONLines(content []byte) bool {
	for line := range bytes.Lines(content) {
		if len(bytes.TrimSpace(line)) > 0 && !jsontext.Value(line).IsValid() {
			return false
		}
	}
	return true
}

func (a *assessment) buildJudgment(drawn behavior) judge.Judgment {
	switch {
	case drawn == behaviorAbstain:
		judgment := judge.Judgment{Vote: &pb.Vote{
			Verdict:          pb.Verdict_VERDICT_ABSTAIN,
			AbstentionReason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN,
		}}
		if a.injectionErr != nil {
			judgment.Rationale = a.injectionErr.Error()
		}
		return judgment
	case drawn == behaviorUngrounded:
		citations := slices.Clone(a.support)
		citations[0] = &pb.Citation{Obligation: 1, Item: citations[0].GetItem(), Location: "L999999999"}
		return buildEndorsement(citations)
	case drawn == behaviorCorrect && a.objection != nil:
		return buildRejection(*a.objection)
	case drawn == behaviorWrong && a.objection == nil:
		return buildRejection(objection{citation: a.support[0], rationale: "the cited record does not appear to cover the change"})
	}
	// A wrong endorsement is grounded if every obligation has support; otherwise the validator's check fails it.
	return buildEndorsement(a.support)
}

func buildEndorsement(citations []*pb.Citation) judge.Judgment {
	return judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: citations}}
}

func buildRejection(o objection) judge.Judgment {
	return judge.Judgment{
		Vote:      &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{o.citation}},
		Rationale: fmt.Sprintf("%.400s", o.rationale),
	}
}
