package leadermonitor

import (
	"testing"
	"time"
)

func TestLeaderResignsOnlyIfMostHostsAreMuchFaster(t *testing.T) {
	const now = time.Hour
	for name, test := range map[string]struct {
		ownShare, peerShare float64
		peerCount           int
		reportAge, termAge  time.Duration
		expected            bool
	}{
		"a slow host":               {ownShare: 0.2, termAge: now, expected: true},
		"a small loss":              {ownShare: 0.09, termAge: now},
		"a new term":                {ownShare: 0.2, termAge: time.Second / 2},
		"a slow minority":           {ownShare: 0.2, peerShare: 1, peerCount: 30, termAge: now, expected: true},
		"half of the hosts as slow": {ownShare: 0.2, peerShare: 0.1, peerCount: 31, termAge: now},
		"all hosts less slow":       {ownShare: 0.2, peerShare: 0.09, peerCount: 63, termAge: now, expected: true},
		"expired reports": {
			ownShare: 0.2, peerShare: 1, peerCount: 63, reportAge: 3 * time.Second, termAge: now, expected: true,
		},
	} {
		handover := NewHandover(64)
		handover.EnterTerm(now - test.termAge)
		for peer := range test.peerCount {
			handover.RecordReport(now-test.reportAge, peer, test.peerShare)
		}
		if resigns := handover.ShouldResign(now, test.ownShare); resigns != test.expected {
			t.Errorf("%s: ShouldResign is %t, expected %t", name, resigns, test.expected)
		}
	}
}

func TestLeaderResignsAtMostOncePerMinute(t *testing.T) {
	handover, count := NewHandover(4), 0
	for now := time.Duration(0); now < 3*time.Minute; now += time.Second {
		if handover.ShouldResign(now, 1) {
			count++
		}
	}
	if count != 3 {
		t.Errorf("the leader resigned %d times in 3 minutes, expected 3", count)
	}
}
