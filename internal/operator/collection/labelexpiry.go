package collection

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var datePattern = regexp.MustCompile(`20\d\d-\d\d-\d\d(T\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d))?`)

// A calendar day begins first at UTC+14, and ends last at UTC-12.
const earliestDayStart, latestDayEnd = -14 * time.Hour, 36 * time.Hour

// checkLabel returns an error unless the label of a case still holds. Judges see a case at the present time, so that
// they cannot recognize it, and a hold or a freeze in its evidence may have ended since it was labelled.
func checkLabel(labelled Case, request *pb.JudgeCaseRequest, allValidUntil, now time.Time) error {
	if !labelled.LabelValidUntil.IsZero() {
		if now.After(labelled.LabelValidUntil) {
			return fmt.Errorf("its label expired at %s; label it again or remove it", labelled.LabelValidUntil.Format(time.RFC3339))
		}
		return nil
	}
	if labelled.isGenerated {
		return nil
	}
	caseTime := time.UnixMilli(request.GetExpiresAtMs()).UTC() // A case without a time can be of any age, so it dates from 1970.
	caseTimeText := caseTime.Format(time.RFC3339)
	if request.GetExpiresAtMs() == 0 {
		caseTimeText = "an unknown time (it has neither a time nor an attestation)"
	}
	if now.After(allValidUntil) {
		return fmt.Errorf("it dates from %s, and judges see it at the present time; confirm that its label still holds with label_valid_until, "+
			"or for all cases with --labels-valid-until", caseTimeText)
	}
	change := request.GetChange()
	texts := [][]byte{[]byte(change.GetResource()), []byte(change.GetContent())}
	for _, item := range request.GetEvidence().GetManifest().GetItems() {
		texts = append(texts, []byte(item.GetName()))
	}
	for _, content := range slices.Concat(texts, request.GetEvidence().GetContents()) {
		for _, text := range datePattern.FindAll(content, -1) {
			if hasPassedSince(string(text), caseTime, now) {
				return fmt.Errorf("it dates from %s and names the date %s, which has passed; if its label still holds, give it its own label_valid_until", caseTimeText, text)
			}
		}
	}
	return nil
}

// hasPassedSince reports whether text, a match of datePattern, may lie between caseTime and now.
// Without a time in RFC 3339, it stands for its whole day in every time zone.
func hasPassedSince(text string, caseTime, now time.Time) bool {
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return instant.After(caseTime) && instant.Before(now)
	}
	day, err := time.Parse(time.DateOnly, text[:len(time.DateOnly)])
	return err == nil && day.Add(latestDayEnd).After(caseTime) && day.Add(earliestDayStart).Before(now)
}
