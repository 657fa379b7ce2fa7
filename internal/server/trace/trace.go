// Package trace counts the durations of the steps of proposals and rounds. docs/reference/benchmarks.md defines the steps.
package trace

import (
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Step names an interval, as "group/name". The steps of the groups verdict and decision exclude each other.
type Step int

// The steps, in the order of a report.
const (
	AdmissionToBallot Step = iota
	AdmissionToReceipt
	DecisionAfter2Blocks
	DecisionAfter3Blocks
	DecisionAfter4Blocks
	DecisionAfter5Blocks
	DecisionAfter6Blocks
	DecisionAfterMoreBlocks
	VerdictReady
	VerdictLacksBundle
	VerdictAwaitsCheck
	VerdictAwaitsJudge
	BatchDurableAfter1Block
	BatchDurableAfter2Blocks
	BatchDurableAfterMoreBlocks
	BatchLateShard
	LeaderCertificate
	LeaderRound
	LeaderTimelyBallot
	LeaderLateBallot
	VoterExecution
	VoterLogSync
	VoterSafetySync
	VoterVote
	LeaderProposal
	LeaderFirstPeers
	LeaderLastPeers
	LeaderQuorum
	LeaderLastBallot
	LeaderLookahead
	VoterCertificate
	VoterBallot
	VoterProposal
	VoterFinalization
	PermitWait
	PermitPreparation
	AdmissionToStorage
	JudgeStart
	JudgeWidening
	// The steps of the loop are in the order of runloop.Interval.
	loopBusy
	loopIdle
	loopOrderingWait
	loopBulkWait
	stepCount
)

var stepNames = [stepCount]string{
	"ingress/to_ballot", "ingress/to_receipt",
	"decision/2_blocks", "decision/3_blocks", "decision/4_blocks", "decision/5_blocks", "decision/6_blocks",
	"decision/more_blocks",
	"verdict/ready", "verdict/lacks_bundle", "verdict/awaits_check", "verdict/awaits_judge",
	"rationales/1_block", "rationales/2_blocks", "rationales/more_blocks", "rationales/late_shard",
	"leader/certificate", "leader/round", "leader/timely_ballot", "leader/late_ballot",
	"voter/execution", "voter/log_sync", "voter/safety_sync", "voter/vote",
	"leader/proposal", "leader/first_peers", "leader/last_peers", "leader/quorum", "leader/last_ballot",
	"leader/lookahead", "voter/certificate", "voter/ballot", "voter/proposal", "voter/finalization",
	"ingress/permit_wait", "ingress/preparation", "ingress/to_storage",
	"judge/start", "judge/widening",
	"loop/busy", "loop/idle", "loop/ordering_wait", "loop/bulk_wait",
}

const (
	firstBucketBound   = 250 * time.Microsecond
	bucketsPerDoubling = 4
	maxBucketIndex     = 16 * bucketsPerDoubling
)

// GetBucketBound returns the longest duration in the bucket at index. The last bucket also has all longer ones.
func GetBucketBound(index int) time.Duration {
	return time.Duration(float64(firstBucketBound) * math.Exp2(float64(index)/bucketsPerDoubling))
}

// Trace holds a histogram for each step. The zero value is empty. It is not safe for concurrent use.
type Trace struct {
	totals       [stepCount]time.Duration
	bucketCounts [stepCount][maxBucketIndex + 1]uint64
	// endIndexes bounds the buckets that are not zero.
	endIndexes [stepCount]int
}

// RecordStep counts one occurrence of step.
func (t *Trace) RecordStep(step Step, duration time.Duration) {
	index := 0
	if duration > firstBucketBound {
		index = min(int(math.Ceil(bucketsPerDoubling*math.Log2(float64(duration)/float64(firstBucketBound)))), maxBucketIndex)
	}
	t.endIndexes[step] = max(t.endIndexes[step], index+1)
	t.bucketCounts[step][index]++
	t.totals[step] += duration
}

// RecordInterval is the observer of a runloop.Loop.
func (t *Trace) RecordInterval(interval runloop.Interval, duration time.Duration) {
	t.RecordStep(loopBusy+Step(interval), duration)
}

// Encode returns the histograms of all steps, in their order.
func (t *Trace) Encode() []*pb.StepHistogram {
	histograms := make([]*pb.StepHistogram, stepCount)
	for step, name := range stepNames {
		histograms[step] = &pb.StepHistogram{Name: name, TotalSeconds: t.totals[step].Seconds(), BucketCounts: slices.Clone(t.bucketCounts[step][:t.endIndexes[step]])}
	}
	return histograms
}
