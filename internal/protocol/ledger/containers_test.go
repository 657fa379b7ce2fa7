package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestDigestCountsAgreeWithMap(t *testing.T) {
	const keyCount = 500
	random, counts, expected := rand.New(rand.NewPCG(1, 2)), new(digestCounts), map[shortDigest]uint32{}
	for step := range 200_000 {
		var key shortDigest
		binary.LittleEndian.PutUint16(key[1:], uint16(random.IntN(keyCount)))
		requireEqual(t, "count", counts.getCount(key), expected[key])
		// The table alternates between growing and shrinking.
		if isGrowing := step/(10*keyCount)%4 == 0; isGrowing && random.IntN(3) > 0 {
			counts.addKey(key)
			expected[key]++
		} else if expected[key] > 0 {
			counts.removeKey(key)
			expected[key]--
		}
	}
	requireEqual(t, "key count", counts[0].keyCount, 0)
	requireEqual(t, "slot count of the empty table", len(counts[0].slots), 0)
}

func TestTimerHeapVisitsExactlyTheDueProposals(t *testing.T) {
	random, proposals := rand.New(rand.NewPCG(1, 2)), make([]proposal, 50)
	var timers timerHeap
	for range 2_000 {
		changed, nowMs, visitCounts := &proposals[random.IntN(len(proposals))], random.Int64N(10), map[*proposal]int{}
		changed.widenAtMs = random.Int64N(10)
		timers.setTimer(changed, &changed.wideningTimer, changed.widenAtMs)
		timers.visitDue(0, nowMs, func(p *proposal) { visitCounts[p]++ })
		for index := range proposals {
			p := &proposals[index]
			requireEqual(t, "visit of a proposal", visitCounts[p] == 1, p.widenAtMs != 0 && p.widenAtMs <= nowMs)
		}
	}
}
