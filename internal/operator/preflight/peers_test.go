package preflight

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestSkewBoundAllowsForTruncationAndRoundTrip(t *testing.T) {
	sentAt := time.Unix(1000, 900e6)
	receivedAt := sentAt.Add(300 * time.Millisecond)
	for seconds, expected := range map[int64]time.Duration{1000: 0, 1001: 0, 1005: 3800 * time.Millisecond, 995: -4900 * time.Millisecond} {
		if actual := boundSkew(sentAt, receivedAt, time.Unix(seconds, 0)); actual != expected {
			t.Errorf("date %d gives skew %s, expected %s", seconds, actual, expected)
		}
	}
}

func TestProbesAreSummarized(t *testing.T) {
	inSync, ahead, behind := probe{}, probe{skew: time.Minute}, probe{skew: -time.Minute}
	closed, silent := probe{err: syscall.ECONNREFUSED}, probe{err: os.ErrDeadlineExceeded}
	for name, test := range map[string]struct {
		probes           []probe
		isAnswerExpected bool
		expected         []string
	}{
		"healthy":             {[]probe{inSync, inSync}, true, []string{"peers pass", "clock pass"}},
		"one peer's clock":    {[]probe{inSync, inSync, ahead}, true, []string{"peers pass", "clock warning"}},
		"this host's clock":   {[]probe{inSync, behind, behind}, true, []string{"peers pass", "clock fail"}},
		"closed port":         {[]probe{closed}, false, []string{"peers warning", "clock warning"}},
		"closed despite wait": {[]probe{closed}, true, []string{"peers fail", "clock warning"}},
		"dropped packets":     {[]probe{silent, inSync}, false, []string{"peers fail", "peers pass", "clock pass"}},
	} {
		var actual []string
		for _, result := range summarizeProbes(test.probes, test.isAnswerExpected) {
			actual = append(actual, result.Name+" "+result.Status)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: results are %q, expected %q", name, actual, test.expected)
		}
	}
}
