package pipeline

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/verify"
)

// journalDirectory, in a workspace, has a file for each claim that may lack its result.
const journalDirectory = "open-claims"

// openClaim is the content of such a file.
type openClaim struct {
	ClaimID string   `json:"claim_id"`
	Indexes []uint64 `json:"indexes"`
	// ExpiresAt is the time after which the log cannot grant the claim.
	ExpiresAt time.Time `json:"expires_at"`
	// IsApplied is set once every write of the claim has succeeded.
	IsApplied bool `json:"is_applied"`

	isGranted bool
}

// claimJournal keeps claims across a crash. It is safe for concurrent use, and only one process can have it open.
//
// Invariant: a claim is durable before it is sent, and stays until the log has its result or can no longer grant it.
type claimJournal struct {
	// sendResult returns verify.ErrNotClaimed if the log has no such open claim.
	sendResult func(context.Context, openClaim) error
	directory  *os.File

	mutex sync.Mutex
	// claims is indexed by path.
	claims map[string]openClaim
}

// openJournal reads the claims of earlier runs. The caller must close the journal's directory.
func openJournal(workspaceDirectory string, sendResult func(context.Context, openClaim) error) (j *claimJournal, err error) {
	path := filepath.Join(workspaceDirectory, journalDirectory)
	if err := durable.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	j = &claimJournal{sendResult: sendResult, claims: map[string]openClaim{}}
	if j.directory, err = os.Open(path); err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(j.directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("lock %s, which another 'declog apply' may be using: %w", path, err)
	} else {
		err = j.readClaims()
	}
	if err != nil {
		return nil, errors.Join(err, j.directory.Close())
	}
	return j, nil
}

func (j *claimJournal) readClaims() error {
	names, err := j.directory.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".json") { // A crash can leave a temporary file.
			continue
		}
		var claim openClaim
		path := filepath.Join(j.directory.Name(), name)
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &claim)
		}
		if err != nil {
			return fmt.Errorf("read the open claim %s: %w", path, err)
		}
		j.claims[path] = claim
	}
	return nil
}

// addClaim returns the key of claim, which must be sent only if the error is nil.
func (j *claimJournal) addClaim(claim openClaim) (key string, err error) {
	key = filepath.Join(j.directory.Name(), fmt.Sprintf("%.16x.json", sha256.Sum256(fmt.Appendf(nil, "%q%d", claim.ClaimID, claim.Indexes))))
	return key, j.storeClaim(key, claim)
}

// storeClaim also keeps claim in memory after an error, so that this run can still record it.
func (j *claimJournal) storeClaim(key string, claim openClaim) error {
	j.mutex.Lock()
	j.claims[key] = claim
	j.mutex.Unlock()
	text, err := json.Marshal(claim)
	if err != nil {
		return err
	}
	return durable.WriteFile(key, text, 0o600)
}

func (j *claimJournal) getClaim(key string) (claim openClaim, isOpen bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	claim, isOpen = j.claims[key]
	return claim, isOpen
}

func (j *claimJournal) markGranted(key string) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	claim := j.claims[key]
	claim.isGranted = true
	j.claims[key] = claim
}

// markApplied does nothing for an empty key.
func (j *claimJournal) markApplied(key string) error {
	claim, isOpen := j.getClaim(key)
	if !isOpen || claim.IsApplied {
		return nil
	}
	claim.IsApplied = true
	return j.storeClaim(key, claim)
}

// recordResult logs the result of a claim whose writes have ended. It does nothing for an empty key.
func (j *claimJournal) recordResult(ctx context.Context, key string) error {
	claim, isOpen := j.getClaim(key)
	if !isOpen {
		return nil
	}
	err := j.sendResult(ctx, claim)
	isAbsent := errors.Is(err, verify.ErrNotClaimed)
	var removalErr error
	if err == nil || isAbsent && time.Now().After(claim.ExpiresAt) { // Until then, the claim can be in transit, or the read stale.
		j.mutex.Lock()
		delete(j.claims, key)
		j.mutex.Unlock()
		removalErr = os.RemoveAll(key)
	}
	if err == nil || isAbsent && !claim.isGranted && !claim.IsApplied {
		return removalErr
	}
	return fmt.Errorf("record applied = %t for the entries %v of claim %q: %w; run 'declog apply' again with this workspace", claim.IsApplied, claim.Indexes, claim.ClaimID, err)
}

// recordResults is recordResult for all claims. No write may be running.
func (j *claimJournal) recordResults(ctx context.Context) (err error) {
	j.mutex.Lock()
	keys := slices.Sorted(maps.Keys(j.claims))
	j.mutex.Unlock()
	for _, key := range keys {
		recordErr := j.recordResult(ctx, key)
		if err = errors.Join(err, recordErr); errors.Is(recordErr, context.DeadlineExceeded) { // Each further claim would wait as long.
			break
		}
	}
	return err
}
