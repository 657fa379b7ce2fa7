package gateway

import (
	"net/http"
	"testing"
	"time"
)

func TestKeySetAgeFollowsItsHeadersWithinLimits(t *testing.T) {
	for directives, expected := range map[string]time.Duration{
		"": maxKeySetAge, "max-age=99999999999999999999": maxKeySetAge, "public, Max-Age=70": time.Minute, "no-store": minKeySetAge, "max-age=70, no-cache": minKeySetAge,
	} {
		requireEqual(t, getKeySetAge(http.Header{"Cache-Control": {directives}, "Age": {"10"}}), expected)
	}
}
