package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	sampleCount = 5
	// minSampleTimeout allows for reads of the archive, and for validators that do not answer.
	minSampleTimeout = 10 * time.Second
)

// SampleHistory reads the first, the last and a few other retained entries, and makes a failure a problem.
// It does nothing if the cluster has a problem already.
func (c *Cluster) SampleHistory(ctx context.Context, readEntry func(ctx context.Context, index uint64) error, timeout time.Duration) {
	if len(c.ListProblems()) > 0 {
		return
	}
	first := c.findMedian(func(status *pb.GetStatusResponse) uint64 { return status.GetArchive().GetFirstRetainedIndex() })
	end := c.findMedian((*pb.GetStatusResponse).GetLogSize)
	if first >= end {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, max(timeout, minSampleTimeout))
	defer cancel()
	errs := make([]error, min(sampleCount, end-first))
	var group sync.WaitGroup
	for position := range uint64(len(errs)) {
		group.Go(func() {
			index := first + (end-1-first)*position/max(uint64(len(errs))-1, 1)
			if err := readEntry(ctx, index); err != nil {
				errs[position] = fmt.Errorf("the log cannot be read from entry %d: %w", index, err)
			}
		})
	}
	group.Wait()
	if err := cmp.Or(errs...); err != nil {
		c.observedProblems = append(c.observedProblems, err.Error())
	}
}

func (c *Cluster) listReady() (ready []*pb.GetStatusResponse) {
	for _, endpoint := range c.Endpoints {
		if endpoint.Status.GetReady() {
			ready = append(ready, endpoint.Status)
		}
	}
	return ready
}

// findMedian requires a ready validator.
func (c *Cluster) findMedian(getValue func(*pb.GetStatusResponse) uint64) uint64 {
	var values []uint64
	for _, status := range c.listReady() {
		values = append(values, getValue(status))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (c *Cluster) listArchiveErrors(getError func(*pb.ArchiveStatus) string) (texts []string) {
	for _, status := range c.listReady() {
		if text := getError(status.GetArchive()); text != "" {
			texts = append(texts, text)
		}
	}
	return texts
}

func (c *Cluster) listArchiveProblems() (problems []string) {
	lossReports := slices.DeleteFunc(c.listReady(), func(status *pb.GetStatusResponse) bool { return status.GetArchive().GetLeastRedundancy() >= 0 })
	if 2*len(lossReports) > c.ReadyCount {
		problems = append(problems, "too few validators hold part of the history; if that part is within the idempotency window, nothing commits")
	}
	if texts := c.listArchiveErrors((*pb.ArchiveStatus).GetReadError); len(texts) > c.Log.ByzantineCount {
		problems = append(problems, fmt.Sprintf("%d validators cannot read part of the history: %s", len(texts), texts[0]))
	}
	if texts := c.listArchiveErrors((*pb.ArchiveStatus).GetBuildError); len(texts) > c.Log.Committee.GetSize()-c.Log.Committee.GetQuorumSize() {
		problems = append(problems, fmt.Sprintf("nothing is sealed, because %d validators cannot build the next segment: %s", len(texts), texts[0]))
	}
	return problems
}
