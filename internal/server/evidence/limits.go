package evidence

import "time"

// Memory.
const (
	// defaultMemoryBytes applies to a validator that shares its process.
	defaultMemoryBytes = 2 << 30
	// The bundles that are not in the ledger, and the pushes that are not yet verified, may take unorderedCapacity
	// or unorderedBundleCount largest bundles.
	unorderedCapacity, unorderedBundleCount = 384 << 20, 24
	// bundlesPerPush is the multiple of its bundle's size that a push takes at most, with its shard and its unpacked content.
	bundlesPerPush = 3
	// recordOverhead is charged for the bookkeeping of each attempt and job, so that budgets also bound their number.
	recordOverhead    = 2048
	itemCacheCapacity = 32 << 20
	// maxAttemptBytes is far above the size of any attempt that the ledger admits.
	maxAttemptBytes = 64 << 10
)

// Bundles that wait for a judge or a decision.
const (
	// Unpacked ones may take memory_bytes divided by unpackedMemoryDivisor, and packed ones by residentMemoryDivisor.
	unpackedMemoryDivisor, residentMemoryDivisor = 64, 32
	// Packed ones may take up to 1/maxResidentDivisor while admission leaves 1/spareHeapDivisor of memory_bytes unused.
	// The live heap is then below three eighths, at which the collector's goal reaches the budget.
	maxResidentDivisor, spareHeapDivisor = 8, 4
	// The spool may take spoolMemoryFactor times memory_bytes, in spoolSegmentCount files.
	spoolMemoryFactor, spoolSegmentCount = 2, 64
	maxSpoolBatchBytes                   = 2 << 20
	// Bundles share a write of up to maxSpoolWriteBytes, for which the kernel allocates its pages together.
	maxSpoolWriteBytes = 512 << 10
	spoolRetryDelay    = 10 * time.Second
	// spoolSampleCount is the number of bundles over which their size is averaged.
	spoolSampleCount = 64
	// pendingAttemptBytes is the heap that an attempt with a spooled bundle takes in all parts of a replica.
	pendingAttemptBytes = 10 << 10
)

// Disk space for the shards of attempts that are not in the ledger, per peer.
const (
	maxUnorderedShardBytes = 64 << 20
	// unorderedShardRefill is subtracted from the usage at each sweep, which allows a peer to waste 16 KiB/s.
	unorderedShardRefill = 4 << 10
	// shardOverhead approximates the stored size of a shard's proof, framing and index entry.
	shardOverhead = 512
)

// Batches of pushes.
const (
	// A batch waits for its ballot if recent ballots averaged minBallotPushCount pushes, and otherwise for pushDelay.
	// With fewer, waiting saves few messages, and only leaves the readers less time.
	minBallotPushCount = 0.5
	pushDelay          = 2 * time.Millisecond
	maxBatchPushes     = 64
	// maxBatchPackedBytes is the size from which a batch leaves before its ballot, so that its transfer ends before the next block.
	maxBatchPackedBytes = 80 << 10
	// maxShardSourceBytes is the packed size up to which a reader computes its shard, for which it copies the bundle.
	maxShardSourceBytes = 1 << 20
	// maxMessageDataBytes keeps a message within the transport's pooled buffers.
	maxMessageDataBytes = 120 << 10
)

// Jobs.
const (
	// maxLoopShardBytes is the size up to which hashing a shard takes the loop less time than a job.
	maxLoopShardBytes = 4 << 10
	// signatureBatchSize is the number of signatures from which a larger batch saves little.
	signatureBatchSize = 24
	// maxSignatureDelay is the time for which the signatures of a proposed attempt wait for those of running jobs.
	maxSignatureDelay = time.Millisecond
	// maxJobCost is the number of bytes from which no further push joins a job.
	maxJobCost = 1 << 20
	// A job counts as running until the loop has taken its result. So the limit must cover the jobs that arrive
	// while a slow loop executes a block, or the workers idle beside a growing queue. Their number grows with the senders.
	runningJobsPerValidator = 4
	// maxRunningAccountJobs bounds the jobs by which one account can delay another.
	maxRunningAccountJobs = 24
	maxRunningDiskJobs    = 8
	// maxRunningCost is the number of bytes in running jobs above which an account starts no other job.
	maxRunningCost = 4 << 20
)

// Requests that this validator serves, per peer.
const (
	maxQueuedRequests = 1024
	// maxServedBytes applies to each sweep interval, which makes 256 MiB/s.
	maxServedBytes = 64 << 20
)

// Requests that this validator makes.
const (
	maxActiveFetches    = 256
	maxActiveRetrievals = 64
	maxActiveRepairs    = 128
	// maxActivePullBytes bounds the packed sizes of the active operations of each limiter.
	maxActivePullBytes = 64 << 20
	// maxWaitingPulls bounds the operations that wait in each limiter.
	maxWaitingPulls = 8192
	// maxBundleSources is the number of peers asked for a whole bundle before it is rebuilt from shards.
	maxBundleSources = 8
	// maxSpareShardCount further holders are asked for a shard once some have been slow.
	maxSpareShardCount = 4
)

// Times.
const (
	sweepInterval = 250 * time.Millisecond
	// The hedge delay and the pull timeouts are extended by the transfer time at assumedBytesPerSecond.
	hedgeDelay            = 100 * time.Millisecond
	bundlePullTimeout     = time.Second
	shardPullTimeout      = 8 * time.Second
	assumedBytesPerSecond = 32 << 20
	// The repair of a bundle of at least minLargeRepairBytes assumes repairBytesPerSecond, or slowRepairBytesPerSecond after a timeout.
	minLargeRepairBytes, repairBytesPerSecond, slowRepairBytesPerSecond = 1 << 20, 1 << 20, 64 << 10
	// maxInboundDelay bounds the time by which late pushes extend the pull of a bundle, and the age of those pushes.
	maxInboundDelay = 3 * time.Second
	// maxPushWait is how long Require waits for a push that has arrived but is not yet processed.
	maxPushWait = 2 * time.Second
	// The delay after a failed fetch doubles from minFetchBackoff to maxFetchBackoff.
	minFetchBackoff = 100 * time.Millisecond
	maxFetchBackoff = 2 * time.Second
)

func getMaxRunningComputeJobs(validatorCount int) int {
	return max(runningJobsPerValidator*validatorCount, maxRunningAccountJobs)
}

func estimateTransferTime(size uint64) time.Duration {
	return time.Duration(size) * time.Second / assumedBytesPerSecond
}
