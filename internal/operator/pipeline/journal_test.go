package pipeline

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/verify"
)

// mockLog has one claim. results has IsApplied of each result that it accepted.
type mockLog struct {
	isGranted bool
	results   []bool
	err       error
}

func (l *mockLog) sendResult(_ context.Context, claim openClaim) error {
	if l.err != nil {
		return l.err
	} else if !l.isGranted {
		return verify.ErrNotClaimed
	}
	l.results = append(l.results, claim.IsApplied)
	return nil
}

func recoverJournal(t *testing.T, directory string, log *mockLog) error {
	journal := require.Value(openJournal(directory, log.sendResult))
	defer journal.directory.Close()
	return journal.recordResults(t.Context())
}

// V4-5, V5-86.
func TestClaimGetsItsResultAfterACrashAtEachStep(t *testing.T) {
	const grantStep, successStep = 2, 3
	for stepCount := 1; stepCount <= 4; stepCount++ {
		directory, log, key := t.TempDir(), &mockLog{}, ""
		journal := require.Value(openJournal(directory, log.sendResult))
		for _, runStep := range []func(){
			func() {
				key = require.Value(journal.addClaim(openClaim{ClaimID: "run", Indexes: []uint64{7}, ExpiresAt: time.Now().Add(time.Hour)}))
			},
			func() { log.isGranted = true; journal.markGranted(key) },
			func() { require.NoError(t, journal.markApplied(key)) },
			func() { require.NoError(t, journal.recordResult(t.Context(), key)) },
		}[:stepCount] {
			runStep()
		}
		_, err := openJournal(directory, log.sendResult)
		require.ErrorIs(t, err, syscall.EWOULDBLOCK)
		require.NoError(t, journal.directory.Close())

		log.err = errors.New("no quorum")
		if err := recoverJournal(t, directory, log); (err == nil) != (len(log.results) > 0) {
			t.Errorf("after %d steps, the error without a quorum is %v", stepCount, err)
		}
		log.err = nil
		if stepCount < grantStep { // The claim is still in transit.
			require.NoError(t, recoverJournal(t, directory, log))
			log.isGranted = true
		}
		require.NoError(t, errors.Join(recoverJournal(t, directory, log), recoverJournal(t, directory, log)))
		if isExpected := stepCount >= successStep; len(log.results) != 1 || log.results[0] != isExpected {
			t.Errorf("after %d steps, the results are %v, expected only applied = %t", stepCount, log.results, isExpected)
		}
	}
}

func TestClaimThatExpiredWithoutAGrantLeavesTheJournal(t *testing.T) {
	directory, log := t.TempDir(), &mockLog{}
	journal := require.Value(openJournal(directory, log.sendResult))
	require.Value(journal.addClaim(openClaim{ClaimID: "run", Indexes: []uint64{7}, ExpiresAt: time.Now().Add(-time.Hour)}))
	require.NoError(t, errors.Join(journal.recordResults(t.Context()), journal.directory.Close()))
	log.isGranted = true
	if require.NoError(t, recoverJournal(t, directory, log)); len(log.results) > 0 {
		t.Errorf("results are %v, expected none", log.results)
	}
}
