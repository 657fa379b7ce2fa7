package ledger

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// An attempt is authentic if it passes genesis.Log.InspectAttempt and has its client's signature. More than f checks
// imply that, and every decision needs them, so the ledger admits an attempt without examining it. It examines
// the attempt itself before that can affect another attempt, a cooldown, an attempt limit or a throttle.
//
// A proposal with an attempt that is not known to be authentic has no other attempt.

// authenticationDelayMs is the time by the evidence clock after which the ledger stops waiting for the checks.
// Validators pull missing evidence only later, so a forged attempt causes no pulls.
const authenticationDelayMs = 300

func (l *Ledger) isAuthentic(attempt *Attempt) bool {
	return attempt.isVerified || attempt.CheckedBy.Count() > l.log.ByzantineCount
}

// hasAuthenticAttempts is also true of a dormant proposal.
func (l *Ledger) hasAuthenticAttempts(p *proposal) bool {
	return len(p.attempts) == 0 || l.isAuthentic(p.attempts[0])
}

// AttemptVerifier checks attempts with one batch of signatures.
type AttemptVerifier struct {
	claims []signing.Claim
	errs   []error
}

// AddAttempt makes the checks that need no signature, under the configuration that the attempt names.
func (v *AttemptVerifier) AddAttempt(log *genesis.Log, attempt *pb.Attempt) {
	claim, err := log.InspectAttempt(attempt)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrInvalidAttempt, err)
	} else {
		v.claims = append(v.claims, claim)
	}
	v.errs = append(v.errs, err)
}

// ListErrors returns one element per attempt, which is nil if the attempt is authentic.
func (v *AttemptVerifier) ListErrors(verifier signing.Verifier) []error {
	results := verifier.Verify(v.claims...)
	for index, err := range v.errs {
		if err != nil {
			continue
		}
		if !results[0] {
			v.errs[index] = errClientSignature
		}
		results = results[1:]
	}
	return v.errs
}

// authenticateAttempts examines pending attempts, and removes the proposals of the forged ones without a trace.
func (l *Ledger) authenticateAttempts(attempts []*Attempt) {
	if len(attempts) == 0 {
		return
	}
	var verifier AttemptVerifier
	for _, attempt := range attempts {
		verifier.AddAttempt(attempt.proposal.configuration.Log, attempt.Header)
	}
	for index, err := range verifier.ListErrors(l.log.Committee.Verifier) {
		attempt := attempts[index]
		if attempt.isVerified = err == nil; attempt.isVerified {
			continue
		}
		for ingress := range attempt.ingresses.All() {
			l.result.Ignored = append(l.result.Ignored, Ignored{AttemptID: attempt.ID, Ingress: ingress, Err: err})
		}
		l.throttle.undoAdmission(attempt.proposal)
		l.removeProposal(attempt.proposal, false)
	}
}

// authenticateOlderThan examines the attempts that have waited at least ageMs for their checks.
func (l *Ledger) authenticateOlderThan(ageMs int64) {
	var due []*Attempt
	l.unauthenticated = slices.DeleteFunc(l.unauthenticated, func(attempt *Attempt) bool {
		if len(attempt.proposal.attempts) == 0 || l.isAuthentic(attempt) {
			return true
		}
		if l.evidenceMs-attempt.admittedAtMs < ageMs {
			return false
		}
		due = append(due, attempt)
		return true
	})
	l.authenticateAttempts(due)
}

// authenticateRival is called if a new attempt has the key of p. It examines both, and may remove p.
func (l *Ledger) authenticateRival(p *proposal, ordered *BatchAttempt) error {
	if !l.hasAuthenticAttempts(p) {
		l.authenticateAttempts(p.attempts)
	}
	if l.attempts[ordered.ID] != nil {
		return nil
	}
	var verifier AttemptVerifier
	verifier.AddAttempt(l.log, ordered.Attempt)
	return verifier.ListErrors(l.log.Committee.Verifier)[0]
}
