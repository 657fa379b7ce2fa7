package retryafter

import (
	"net/http"
	"testing"
	"time"
)

var now = time.Date(2027, time.January, 10, 12, 0, 0, 0, time.UTC)

func TestParseDelayReadsSecondsAndAllDateFormats(t *testing.T) {
	for _, test := range []struct {
		value, date string
		expected    time.Duration
	}{
		{"120", "", 2 * time.Minute}, {"007", "", 7 * time.Second}, {"99999999999999999999999", "", time.Hour},
		{"Sun, 10 Jan 2027 12:00:30 GMT", "", 30 * time.Second},
		{"Sunday, 10-Jan-27 12:00:30 GMT", "", 30 * time.Second},
		{"Sun Jan 10 12:00:30 2027", "malformed", 30 * time.Second},
		{"Sun, 10 Jan 2027 11:00:30 GMT", "Sun, 10 Jan 2027 11:00:20 GMT", 10 * time.Second},
		{"Sun, 10 Jan 2027 11:59:59 GMT", "", 0}, {"Fri, 31 Dec 9999 23:59:59 GMT", "", time.Hour},
		{"", "", 0}, {"-5", "", 0}, {"soon", "", 0},
	} {
		if actual := ParseDelay(
			http.Header{"Retry-After": {test.value}, "Date": {test.date}},
			now,
			time.Hour,
		); actual != test.expected {
			t.Errorf("ParseDelay returned %v for %+v", actual, test)
		}
	}
}

func FuzzParseDelay(f *testing.F) {
	f.Add("4294967296", "")
	f.Add("Sun, 10 Jan 2027 12:00:30 GMT", "Mon, 01 Jan 0001 00:00:00 GMT")
	f.Fuzz(func(t *testing.T, value, date string) {
		if delay := ParseDelay(
			http.Header{"Retry-After": {value}, "Date": {date}},
			now,
			time.Hour,
		); delay < 0 ||
			delay > time.Hour {
			t.Errorf("ParseDelay returned %v, expected 0 to 1h", delay)
		}
	})
}
