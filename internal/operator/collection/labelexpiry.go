package collection

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var datePattern = regexp.MustCompile(`20\d\d-\d\d-\d\d(T\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d))?`)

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
	for _, content := range slices.Concat([][]byte{[]byte(request.GetChange().GetContent())}, request.GetEvidence().GetContents()) {
		for _, text := range datePattern.FindAll(content, -1) {
			if hasPassedSince(string(text), caseTime, now) {
				return fmt.Errorf("it dates from %s and names the date %s, which has passed; if its label still holds, give it its own label_valid_until", caseTimeText, text)
			}
		}
	}
	return nil
}

// hasPassedSince reports whether text, a match of datePattern, lies between caseTime and now.
func hasPassedSince(text string, caseTime, now time.Time) bool {
	layout := time.DateOnly
	if len(text) > len(layout) {
		layout = time.RFC3339
	}
	date, err := time.Parse(layout, text)
	return err == nil && date.After(caseTime) && date.Before(now)
}
