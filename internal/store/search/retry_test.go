package search

import "testing"

func TestParseKeyTimeMs(t *testing.T) {
	for key, expectedMs := range map[string]int64{
		"declog-time:1800000000000:job:1": 1_800_000_000_000, "declog-time:7:": 7,
		"declog-time:7": 0, "declog-time::job": 0, "declog-time:-7:job": 0, "declog-time:+7:job": 0,
		"declog-time:9223372036854775808:job": 0, "t:7:job": 0, "7:job": 0, "job-declog-time:7:job": 0,
	} {
		if timeMs := ParseKeyTimeMs(key); timeMs != expectedMs {
			t.Errorf("key %q has the time %d, expected %d", key, timeMs, expectedMs)
		}
	}
}
