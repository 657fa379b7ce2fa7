package rationale

import (
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Nobody can tell a liar's bytes from a verbose judge's, so each holder limits what it accepts from one author.
// A bundle needs a quorum of holders, which makes that the limit of the committee too.
const (
	// bytesPerEntry is ten times what a judge on every second panel needs for texts of 400 bytes.
	bytesPerEntry  = 2 << 10
	bytesPerSecond = 16 << 10
	maxBurstBytes  = 16 << 20
	// maxAdmissionBytes is the usage from which an author takes no further text. The rest of the burst is for the texts that it has taken.
	maxAdmissionBytes = maxBurstBytes * 3 / 4
	// minBundleCost also bounds the number of bundles.
	minBundleCost = 4 << 10
)

// budget is the token bucket of one author. The zero value is full.
type budget struct {
	// usedBytes is as of the time and the log size at which getEarnedBytes returned earnedBytes.
	usedBytes, earnedBytes uint64
	// convertedBytes is the used part of a further bytesPerEntry for each entry from before protocol version 4.
	convertedBytes uint64
}

// budgetClock holds what a budget grows with.
type budgetClock struct {
	elapsed             time.Duration
	logSize, oldLogSize uint64
}

func (c budgetClock) getEarnedBytes() uint64 {
	return c.logSize*bytesPerEntry + uint64(c.elapsed.Milliseconds())*bytesPerSecond/1000
}

// chargeBundle returns the budget after bundle, and whether that is within the limits.
func (b budget) chargeBundle(bundle *pb.RationaleBundle, clock budgetClock) (next budget, isAllowed bool) {
	cost := max(bundle.GetEncoding().GetPackedSize(), minBundleCost)
	if bundle.GetHeights().GetConverted() != nil && b.convertedBytes+cost <= clock.oldLogSize*bytesPerEntry {
		b.convertedBytes += cost
		return b, true
	}
	b = b.addEarnings(clock)
	b.usedBytes += cost
	return b, b.usedBytes <= maxBurstBytes
}

func (b budget) addEarnings(clock budgetClock) budget {
	earnedBytes := max(clock.getEarnedBytes(), b.earnedBytes)
	b.usedBytes, b.earnedBytes = b.usedBytes-min(b.usedBytes, earnedBytes-b.earnedBytes), earnedBytes
	return b
}
