package remote

import (
	"net/http"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
)

// V6-5.
func TestJSONAgentNamesItsDelayInSecondsOrAsADate(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"20": 20 * time.Second, "Sun, 06 Nov 1994 08:49:57 GMT": 20 * time.Second,
		"Mon, 07 Nov 1994 08:49:37 GMT": maxRetryDelay,
	} {
		for _, statusCode := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			header := http.Header{"Retry-After": {value}, "Date": {"Sun, 06 Nov 1994 08:49:37 GMT"}}
			if actual := judge.GetRetryDelay(
				decodeStatus(&http.Response{StatusCode: statusCode, Header: header}, nil),
			); actual != expected {
				t.Errorf(
					"status %d with Retry-After %q gives the delay %v, expected %v",
					statusCode,
					value,
					actual,
					expected,
				)
			}
		}
	}
}
