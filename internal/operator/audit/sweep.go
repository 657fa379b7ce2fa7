package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxFailures ends a sweep, because that many failures have a common cause.
const maxFailures = 1000

var (
	errExpired     = errors.New("retention has deleted the next entry of the sweep")
	errForkedEntry = errors.New("quorums have signed two different entries at this index")
)

// Source gives verified entries and full certificates. A *client.Client is one.
type Source interface {
	ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error]
	GetByIndex(ctx context.Context, index uint64) (*verify.Decision, error)
	GetFullCertificate(ctx context.Context, decision *verify.Decision) (*verify.Decision, error)
}

// Progress is the result of a sweep so far, from which another sweep can resume.
type Progress struct {
	LogID      string `json:"log_id"`
	FirstIndex uint64 `json:"first_index"`
	// NextIndex is the first entry that is neither verified, expired nor in Failures.
	NextIndex uint64 `json:"next_index"`
	// LastEntryDigest is the SHA-256 of the entry before NextIndex. The states of earlier releases have none.
	LastEntryDigest string `json:"last_entry_digest,omitempty"`
	// Outcomes counts the verified entries.
	Outcomes map[string]uint64 `json:"outcomes"`
	// BallotCount and EvidenceBytes sum what backed each of them.
	BallotCount   uint64    `json:"ballots"`
	EvidenceBytes uint64    `json:"evidence_bytes"`
	Failures      []Failure `json:"failures"`
	// Redacted lists the entries that have no full certificate because of a verified redaction.
	Redacted []uint64 `json:"redacted,omitempty"`
	// Unlisted maps those among them that their redaction does not list to the index of that redaction.
	Unlisted map[uint64]uint64 `json:"unlisted,omitempty"`
	// ExpiredCount is the number of entries that retention deleted before a sweep reached them.
	ExpiredCount uint64 `json:"expired,omitempty"`
}

// Failure is an entry for which no validator gave a valid full certificate.
type Failure struct {
	Index uint64 `json:"index"`
	Error string `json:"error"`
}

// Sweep verifies the full certificate of every entry in a range.
type Sweep struct {
	Source Source
	// VerifyBatch, if not nil, is client.BatchVerifier.VerifyDecisions. Only the entries that it leaves out need their full certificates.
	VerifyBatch func(context.Context, []*verify.Decision) ([]*client.Verification, error)
	// EndIndex is exclusive. The sweep also ends with the log.
	EndIndex uint64
	// FirstRetainedIndex is the index below which retention has deleted all entries. The sweep requests none of those.
	FirstRetainedIndex uint64
	// FetchFirstRetainedIndex, if not nil, returns the current FirstRetainedIndex. That rises with each deletion, and again
	// once validators have found the expired entries whose ballots or configuration it removed.
	FetchFirstRetainedIndex func(context.Context) uint64
	// Parallelism bounds the certificates in flight, and Timeout the wait for each, and for each page of the log.
	Parallelism int
	Timeout     time.Duration
	// Observe is called after each change of the progress. An error ends the sweep.
	Observe func(*Progress) error
}

type check struct {
	// listed is nil in the retry of a failure.
	listed  *verify.Decision
	index   uint64
	done    chan struct{}
	outcome pb.Outcome
	// verification is set if err is nil.
	verification *client.Verification
	err          error
}

// Run tries the failed entries again, and then continues from progress.NextIndex.
// progress stays valid for resuming, whatever the result.
func (s Sweep) Run(ctx context.Context, progress *Progress) error {
	for {
		if err := s.runUntilExpiry(ctx, progress); !errors.Is(err, errExpired) {
			return err
		}
	}
}

// hasExpired follows a failed read of the entry at index, and updates FirstRetainedIndex.
func (s *Sweep) hasExpired(ctx context.Context, index uint64) bool {
	if s.FetchFirstRetainedIndex != nil {
		s.FirstRetainedIndex = max(s.FirstRetainedIndex, s.FetchFirstRetainedIndex(ctx))
	}
	return index < s.FirstRetainedIndex
}

// runUntilExpiry is Run, but returns errExpired if FirstRetainedIndex has passed progress.NextIndex.
func (s *Sweep) runUntilExpiry(ctx context.Context, progress *Progress) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := s.checkContinuation(ctx, progress); err != nil {
		return err
	}
	if expiredEndIndex := min(s.FirstRetainedIndex, s.EndIndex); progress.NextIndex < expiredEndIndex {
		progress.ExpiredCount += expiredEndIndex - progress.NextIndex
		progress.NextIndex, progress.LastEntryDigest = expiredEndIndex, ""
	}
	var inFlight []*check
	finishChecks := func(remainingCount int) error {
		for ; len(inFlight) > remainingCount; inFlight = inFlight[1:] {
			if <-inFlight[0].done; inFlight[0].err != nil && ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if c := inFlight[0]; c.listed != nil && c.isUnread() && s.hasExpired(ctx, c.index) {
				return errExpired
			}
			progress.recordCheck(inFlight[0])
			if err := s.Observe(progress); err != nil {
				return err
			}
		}
		return nil
	}
	for _, failure := range slices.Clone(progress.Failures) {
		if failure.Index < s.FirstRetainedIndex {
			continue // The failure keeps its original cause.
		}
		inFlight = append(inFlight, s.startIndexCheck(ctx, failure.Index))
		if err := finishChecks(s.Parallelism - 1); err != nil {
			return err
		}
	}
	if progress.NextIndex >= s.EndIndex {
		return finishChecks(0)
	}
	watchdog := time.AfterFunc(s.Timeout, func() { cancel(fmt.Errorf("no validator served the log within %s", s.Timeout)) })
	defer watchdog.Stop()
	batcher := newBatcher(ctx, s.Parallelism, s.VerifyBatch, s.verifyCertificate)
	for decision, err := range s.Source.ReadLog(ctx, progress.NextIndex) {
		if watchdog.Stop(); err != nil {
			finishErr := finishChecks(0)
			if finishErr == nil && s.hasExpired(ctx, progress.NextIndex) {
				return errExpired
			}
			return errors.Join(err, finishErr, context.Cause(ctx))
		}
		inFlight = append(inFlight, startListedCheck(batcher, decision))
		if err := finishChecks(batcher.GetWindowSize() - 1); err != nil {
			return err
		}
		if err := progress.checkFailureCount(); err != nil {
			return err
		}
		if decision.Index+1 >= s.EndIndex {
			break
		}
		watchdog.Reset(s.Timeout)
	}
	watchdog.Stop()
	return finishChecks(0)
}

// HashEntry returns the digest by which a saved result recognizes its history.
func HashEntry(entry *pb.Entry) string {
	return fmt.Sprintf("%x", sha256.Sum256(signing.Marshal(entry)))
}

func (p *Progress) checkFailureCount() error {
	if len(p.Failures) >= maxFailures {
		return fmt.Errorf("stopped after %d failures", len(p.Failures))
	}
	return nil
}

// checkContinuation fails unless the log still has the last entry that progress covers, or retention has deleted it.
func (s Sweep) checkContinuation(ctx context.Context, progress *Progress) error {
	if progress.NextIndex <= max(progress.FirstIndex, s.FirstRetainedIndex) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	last, err := s.Source.GetByIndex(ctx, progress.NextIndex-1)
	if err == nil && progress.LastEntryDigest != "" && HashEntry(last.Entry) != progress.LastEntryDigest {
		err = errors.New("it has another entry there")
	}
	if err != nil {
		return fmt.Errorf("the log is not shown to have the audited entry at index %d: %w", progress.NextIndex-1, err)
	}
	return nil
}

// isUnread reports whether retention can be the cause of the check's error.
func (c *check) isUnread() bool {
	return c.err != nil && !errors.Is(c.err, client.ErrRedacted) && !errors.Is(c.err, errForkedEntry)
}

// startIndexCheck fetches the entry first.
func (s Sweep) startIndexCheck(ctx context.Context, index uint64) *check {
	c := &check{index: index, done: make(chan struct{})}
	go func() {
		defer close(c.done)
		ctx, cancel := context.WithTimeout(ctx, s.Timeout)
		defer cancel()
		var decision *verify.Decision
		if decision, c.err = s.Source.GetByIndex(ctx, index); c.err == nil {
			c.outcome = decision.Outcome
			c.verification, c.err = s.verifyCertificate(ctx, decision)
		}
	}()
	return c
}

func startListedCheck(batcher *Batcher[client.Verification], listed *verify.Decision) *check {
	c := &check{listed: listed, index: listed.Index, outcome: listed.Outcome, done: make(chan struct{})}
	getResult := batcher.AddDecision(listed)
	go func() {
		defer close(c.done)
		c.verification, c.err = getResult()
	}()
	return c
}

func (s Sweep) verifyCertificate(ctx context.Context, listed *verify.Decision) (*client.Verification, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	full, err := s.Source.GetFullCertificate(ctx, listed)
	if err != nil {
		return nil, err
	} else if !proto.Equal(full.Entry, listed.Entry) {
		return nil, errForkedEntry
	}
	verification := &client.Verification{BallotCount: len(full.Certificate.GetBallots())}
	for _, content := range full.Certificate.GetEvidence().GetContents() {
		verification.EvidenceBytes += uint64(len(content))
	}
	return verification, nil
}

func (p *Progress) recordCheck(c *check) {
	if p.NextIndex = max(p.NextIndex, c.index+1); c.listed != nil {
		p.LastEntryDigest = HashEntry(c.listed.Entry)
	}
	p.Failures = slices.DeleteFunc(p.Failures, func(failure Failure) bool { return failure.Index == c.index })
	if errors.Is(c.err, client.ErrRedacted) {
		p.Redacted = append(p.Redacted, c.index)
		if refusal, hasRedaction := errors.AsType[*client.RedactionError](c.err); hasRedaction && !refusal.IsListed() {
			if p.Unlisted == nil {
				p.Unlisted = map[uint64]uint64{}
			}
			p.Unlisted[c.index] = refusal.Redaction.Index
		}
		return
	}
	if c.err != nil {
		p.Failures = append(p.Failures, Failure{Index: c.index, Error: c.err.Error()})
		return
	}
	if p.Outcomes == nil {
		p.Outcomes = map[string]uint64{}
	}
	p.Outcomes[FormatEnum(c.outcome)]++
	p.BallotCount += uint64(c.verification.BallotCount)
	p.EvidenceBytes += c.verification.EvidenceBytes
}
