package latency

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// slowdownFactor is the multiple of the expected duration from which, plus a margin, a validator is slow.
const slowdownFactor = 3

// outlierRule compares one phase of the validators. A margin of 0 disables its comparison.
//
// Invariant: an expected duration is the validator's own usual one, or at least that of a correct peer. So f validators
// that report small values cannot make a validator slow that is not slowdownFactor times as slow as a correct one.
type outlierRule struct {
	phase pb.SlowPhase
	// peerMargin applies to the comparison with peers, and usualMargin to that with the validator's usual duration.
	peerMargin, usualMargin time.Duration
	// isPerLineage limits the peers to the validator's lineage, because models differ in speed.
	isPerLineage bool
}

var (
	hostRule  = outlierRule{phase: pb.SlowPhase_SLOW_PHASE_HOST, peerMargin: 30 * time.Millisecond}
	diskRule  = outlierRule{phase: pb.SlowPhase_SLOW_PHASE_DISK, peerMargin: 25 * time.Millisecond}
	judgeRule = outlierRule{
		phase: pb.SlowPhase_SLOW_PHASE_JUDGE, peerMargin: 500 * time.Millisecond, usualMargin: 500 * time.Millisecond,
		isPerLineage: true,
	}
	// The peerMargin of a link exceeds the round trip between any two regions.
	linkRule = outlierRule{
		phase: pb.SlowPhase_SLOW_PHASE_LINK, peerMargin: 400 * time.Millisecond, usualMargin: 150 * time.Millisecond,
	}
)

// finding states that a validator is slow.
type finding struct {
	validator          int
	phase              pb.SlowPhase
	observed, expected time.Duration
}

// findOutliers takes a summary, or nil, for each validator.
func (r outlierRule) findOutliers(config *Config, summaries []*pb.LatencySummary) (findings []finding) {
	for validator, summary := range summaries {
		lowerQuartile := ConvertMicroseconds(summary.GetLowerQuartileUs())
		if lowerQuartile <= r.peerMargin && (r.usualMargin == 0 || lowerQuartile <= r.usualMargin) {
			continue
		}
		expected, isKnown := r.findPeerMedian(config, summaries, validator)
		isSlow := isKnown && lowerQuartile > slowdownFactor*expected+r.peerMargin
		if !isSlow && r.usualMargin > 0 {
			expected = ConvertMicroseconds(summary.GetUsualUs())
			isSlow = lowerQuartile > slowdownFactor*expected+r.usualMargin && r.arePeersAsUsual(config, summaries, validator)
		}
		if isSlow {
			findings = append(findings, finding{validator, r.phase, ConvertMicroseconds(summary.GetMedianUs()), expected})
		}
	}
	return findings
}

// findPeerMedian returns the median of the validator's peers, or the lowest value above it that f cannot determine.
func (r outlierRule) findPeerMedian(
	config *Config, summaries []*pb.LatencySummary, validator int,
) (median time.Duration, isKnown bool) {
	var medians []time.Duration
	for peer, summary := range summaries {
		isComparable := !r.isPerLineage || config.Validators[peer].GetLineage() == config.Validators[validator].GetLineage()
		if peer != validator && summary != nil && isComparable {
			medians = append(medians, ConvertMicroseconds(summary.GetMedianUs()))
		}
	}
	if len(medians) <= config.ByzantineCount {
		return 0, false
	}
	slices.Sort(medians)
	return medians[max((len(medians)-1)/2, config.ByzantineCount)], true
}

// arePeersAsUsual reports that most other validators, and more than f, have not slowed down. Otherwise the cause is
// shared, such as the load, harder cases or the observer's own link.
func (r outlierRule) arePeersAsUsual(config *Config, summaries []*pb.LatencySummary, validator int) bool {
	peerCount, usualCount := 0, 0
	for peer, summary := range summaries {
		if peer == validator || summary == nil {
			continue
		}
		peerCount++
		if ConvertMicroseconds(summary.GetMedianUs()) <= 2*ConvertMicroseconds(summary.GetUsualUs())+r.usualMargin/4 {
			usualCount++
		}
	}
	return 2*usualCount > peerCount && usualCount > config.ByzantineCount
}
