package node

import "testing"

func TestLostShareCombinesStolenTimeAndLateSleeps(t *testing.T) {
	for name, test := range map[string]struct {
		sampleCount, lateCount int
		stolenShare, expected  float64
	}{
		"too few samples": {samplesPerRead, lostTimeSampleCount, 0.5, 0},
		"late sleeps":     {lostTimeSampleCount, lostTimeSampleCount / 2, 0, 0.375},
		"stolen time":     {lostTimeSampleCount, 0, 0.25, 0.25},
		"both":            {lostTimeSampleCount, lostTimeSampleCount / 2, 0.25, 0.53125},
		"an old stall":    {2 * lostTimeSampleCount, lostTimeSampleCount, 0, 0},
	} {
		var meter lostTimeMeter
		for index := range test.sampleCount {
			total := float64(index + 1)
			meter.addSample(lostTimeSample{
				isLate: index < test.lateCount, stolenSeconds: test.stolenShare * total, totalSeconds: total,
			})
		}
		if share := meter.getLostShare(); share != test.expected {
			t.Errorf("%s: the share is %v, expected %v", name, share, test.expected)
		}
	}
}
