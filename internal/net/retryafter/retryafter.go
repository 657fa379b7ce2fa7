// Package retryafter reads the header Retry-After of RFC 9110, section 10.2.3.
package retryafter

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// ParseDelay returns the delay that header names as seconds or as a date, up to maxDelay. An absent or malformed value
// gives 0.
// A date refers to the server's clock, so it is compared with the response's Date, and with now only if that is absent.
func ParseDelay(header http.Header, now time.Time, maxDelay time.Duration) time.Duration {
	value := header.Get("Retry-After")
	// The grammar limits no number of digits. ParseUint returns its maximum with ErrRange.
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, maxDelay)
	}
	date, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
		now = serverTime
	}
	return min(max(date.Sub(now), 0), maxDelay)
}
