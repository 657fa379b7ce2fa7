package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

// The departed validator was down for the last entries, each of which the scan reads with one request.
func TestScanOfADepartureDoesNotReadEachEntryWithoutItsVote(t *testing.T) {
	t.Parallel()
	const entryCount, requestDelay, timeout = 200, 20 * time.Millisecond, 2 * time.Second
	log := newMockLog()
	for index := range entryCount {
		log.appendResource(fmt.Sprint("resource-", index))
	}
	answerLate := func(_ context.Context, _ any, answer func() (any, error)) (any, error) {
		time.Sleep(requestDelay)
		return answer()
	}
	c, _ := startCluster(t, log, answerLate, answerLate, answerLate)
	scan := &dispersalScan{name: getFixture().Log.Validators[0].GetName(), endIndex: entryCount}
	knownbug.ExpectFailure(t, "V5-203", scan.checkEntries(newContext(t, timeout), c, 0), "deadline exceeded")
}
