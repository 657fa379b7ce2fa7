package evidence

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestSignaturesOfAllSendersShareOneBatch(t *testing.T) {
	c := newCluster(t, 7)
	c.isBlockDelayed = true
	reader, counter := c.nodes[0], &countingVerifier{}
	reader.verifier = newCachingVerifier(counter)
	var submissions []submission
	for _, n := range c.nodes[2:] {
		submissions = append(submissions, n.pushNewBundle())
	}
	forged := c.nodes[1].prepareSubmission(c.newBundle())
	forged.attempt.SignedProposal.ExpiresAtMs++
	forged = c.nodes[1].pushSubmission(forged.withProposal(forged.attempt.GetSignedProposal()))
	for _, s := range submissions {
		reader.expectNotifications(s, "shard")
	}
	isDone := false
	reader.FlushSignatures(func() {
		isDone = true
		for _, s := range submissions {
			reader.expectComplete(s)
		}
	})
	c.runFor(jobDuration)
	reader.expectNotifications(forged, "bundle", "shard")
	if !isDone || counter.batchCount != 1 || !reader.records[forged.id].isInvalid {
		t.Fatalf("done was called: %t, after %d batches; expected one batch that invalidates the forged attempt", isDone, counter.batchCount)
	}
}

func TestSignaturesWaitNeitherBeyondAFullBatchNorBeyondASweep(t *testing.T) {
	c := newCluster(t, 4)
	c.isBlockDelayed = true
	reader, template := c.nodes[0], c.nodes[1].prepareSubmission(c.newBundle())
	template.recipients.Checkers = validatorset.Set{}
	for index := range signatureBatchSize + 1 {
		reader.HandleMessage(1+index%3, c.renewSubmission(template, index).buildPush(0))
	}
	if c.runFor(sweepInterval / 2); len(reader.bundles) != signatureBatchSize {
		t.Fatalf("%d bundles were delivered before the sweep, expected %d", len(reader.bundles), signatureBatchSize)
	}
	if c.runFor(sweepInterval); len(reader.bundles) != signatureBatchSize+1 {
		t.Fatalf("%d bundles were delivered after the sweep, expected %d", len(reader.bundles), signatureBatchSize+1)
	}
	c.runFor(reader.evidenceTimeout)
	reader.expectIdle()
}

// Admission and the choice of panels detect a CPU backlog by late acknowledgements.
func TestBusyWorkersDelayOnlyTheShardsThatComeWithABundle(t *testing.T) {
	c := newCluster(t, 4)
	reader, holder := c.nodes[1], c.nodes[2]
	reader.busyUntil[runloop.PoolEvidence], holder.busyUntil[runloop.PoolEvidence] = time.Second, time.Second
	s := c.nodes[0].prepareSubmission(c.newBundle())
	s.recipients.Readers.Remove(holder.index)
	c.nodes[0].pushSubmission(s)
	holder.expectNotifications(s, "shard")
	reader.expectNotifications(s)
	c.runFor(time.Second)
	reader.expectComplete(s)
}
