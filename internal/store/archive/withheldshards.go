package archive

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// repeatRedactedSegments replaces the shards that a new redaction withholds: those near its entries at once,
// and those with later votes when searchWithheldShards finds them.
func (c *rationaleCollector) repeatRedactedSegments() {
	redacted := c.env.Store.GetRedactions().ListBundles()
	if c.isListing || uint64(len(redacted)) <= c.redactedCount || len(c.env.getCatalog()) == 0 {
		return
	}
	c.isListing = true
	added := slices.SortedStableFunc(slices.Values(redacted), func(a, b *pb.WithheldBundle) int {
		return cmp.Compare(a.GetBundle().GetRedactionIndex(), b.GetBundle().GetRedactionIndex())
	})[c.redactedCount:]
	runRead(c.readers, func(r *Reader) ([]uint64, error) { return r.listRedactedSegments(added) }, func(numbers []uint64, err error) {
		for _, number := range numbers {
			c.repeatSegment(number)
			c.unsearched = c.unsearched.join(numberRange{number, c.env.getCatalog().getSealedCount()})
		}
		if err == nil {
			c.redactedCount = uint64(len(redacted))
			for _, cursor := range c.cursors { // The search would miss a shard that awaits its upload.
				cursor.isReset = true
			}
		}
		c.env.Scheduler.RunAfter(retryDelay, func() { c.isListing = false })
	})
}

func (c *rationaleCollector) searchWithheldShards() {
	firstNumber, _ := c.env.getCatalog().getFirstRetained()
	if c.unsearched.first = max(c.unsearched.first, firstNumber); c.isSearching || c.unsearched.isEmpty() {
		return
	}
	c.isSearching = true
	number, redactedCount, redacted := c.unsearched.first, c.redactedCount, c.env.Store.GetRedactions().ListBundles()
	runRead(c.readers, func(r *Reader) ([]redactedVotes, error) {
		_, ranges, err := r.findRedactedHeights(number, redacted)
		return ranges, err
	}, func(ranges []redactedVotes, err error) {
		var custodians []int
		c.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			if err != nil {
				return
			}
			_, err = c.env.visitPages(number, func(shards []*pb.RationaleShard) {
				for _, shard := range shards {
					if isShardWithheld(shard, ranges) {
						custodians = append(custodians, c.restorer.custodians[shard.GetCustodian()])
					}
				}
			})
		}, func() {
			for _, cursor := range c.cursors {
				if slices.Contains(custodians, cursor.peer) && !slices.Contains(cursor.repeatedNumbers, number) {
					cursor.outdated = cursor.outdated.join(numberRange{number, number + 1})
				}
			}
			delay := checkPause
			if err != nil {
				delay = retryDelay
			} else if c.unsearched.first == number && c.redactedCount == redactedCount {
				c.unsearched.first++
			}
			c.env.Scheduler.RunAfter(delay, func() {
				c.isSearching = false
				c.searchWithheldShards()
			})
		})
	})
}
