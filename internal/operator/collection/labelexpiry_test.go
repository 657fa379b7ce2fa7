package collection

import (
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestCaseWithAnExpiredLabelIsRefused(t *testing.T) {
	require.SkipIfShort(t)
	var never time.Time
	now := time.Now()
	lastYear, lastMonth, nextMonth := now.AddDate(-1, 0, 0), now.AddDate(0, -1, 0), now.AddDate(0, 1, 0)
	for _, test := range []struct {
		caseTime, holdEnd, validUntil, allValidUntil time.Time
		expectedError                                string
	}{
		{now, nextMonth, never, never, "confirm that its label still holds"}, // CJ8: no pattern finds every date.
		{now, nextMonth, never, nextMonth, ""},
		{now, nextMonth, lastMonth, nextMonth, "label expired"},
		{lastYear, lastMonth, never, never, "confirm that its label still holds"},
		{lastYear, nextMonth, never, lastMonth, "confirm that its label still holds"},
		{lastYear, nextMonth, never, nextMonth, ""},
		{lastYear, lastMonth, never, nextMonth, "which has passed"},
		{lastYear, lastMonth, nextMonth, never, ""},
		{lastYear, lastYear, never, nextMonth, ""},
		{lastYear, lastYear.Add(time.Minute), never, nextMonth, "which has passed"},
		{now.Add(-20 * time.Minute), now.Add(-10 * time.Minute), never, nextMonth, "which has passed"},
		{never, nextMonth, never, never, "neither a time nor an attestation"},
		{never, nextMonth, never, nextMonth, ""},
		{never, lastMonth, never, nextMonth, "which has passed"},
		{never, lastMonth, nextMonth, never, ""},
		{lastYear.Truncate(24 * time.Hour), lastYear.Truncate(24 * time.Hour).Add(18 * time.Hour), never, nextMonth, "which has passed"},
		{now.Add(-20 * time.Hour), now.Add(-10 * time.Hour), never, nextMonth, "which has passed"},
	} {
		config := newConfig(t)
		request := require.Value(config.Cases[0].Load())
		request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "hold", Kind: "log", Content: []byte("held until " + test.holdEnd.Format(time.RFC3339))}}))
		config.LabelsValidUntil = test.allValidUntil
		config.Cases = []Case{{Truth: truthValid, Time: test.caseTime, LabelValidUntil: test.validUntil, Load: func() (client.Request, error) { return request, nil }}}
		if _, err := NewPlan(t.Context(), config); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestDateWithoutAnExactTimeCoversItsDay(t *testing.T) {
	caseTime := time.Date(2027, 1, 6, 9, 0, 0, 0, time.UTC)
	for text, hasPassed := range map[string]bool{
		"2027-01-06": true, "2027-01-06 18:00:00Z": true, "2027-01-06T18:00Z": true, "2027-01-06T18:00:00": true, "2027-01-05": true, "2027-01-10": true,
		"2027-01-06T08:00:00Z": false, "2027-01-04": false, "2027-01-11": false,
	} {
		for _, request := range []*pb.JudgeCaseRequest{
			{Change: &pb.Change{Resource: "freeze/" + text}},
			{Change: &pb.Change{Content: text}},
			{Evidence: &pb.Evidence{Contents: [][]byte{[]byte("held until " + text)}}},
		} {
			request.ExpiresAtMs = caseTime.UnixMilli()
			if err := checkLabel(Case{}, request, caseTime.AddDate(1, 0, 0), caseTime.Add(76*time.Hour)); (err != nil) != hasPassed {
				t.Errorf("%v gives the error %v, expected one: %t", request, err, hasPassed)
			}
		}
	}
}
