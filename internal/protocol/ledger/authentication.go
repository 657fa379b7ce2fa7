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
// the attempt itself before that can affect another attempt, a cooldown or an attempt limit.
//
// A proposal with an attempt that is not known to be authentic has no other attempt.

const (
	// authenticationDelayMs is the time by the evidence clock after which an attempt's checks are overdue.
	// Validators pull missing evidence only later, so a forged attempt normally causes no pulls.
	authenticationDelayMs = 300
	// authenticationSampleSize authentic attempts in a row end a block's examination of the overdue ones.
	authenticationSampleSize = 4
)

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

// authenticitySubject is an attempt with the configuration that it names.
type authenticitySubject struct {
	log        *genesis.Log
	proposalID signing.Digest
	attempt    *pb.Attempt
}

// authenticityKey holds all that an attempt's authenticity depends on. The encoding and the panel are not part of it.
type authenticityKey struct {
	proposalID              signing.Digest
	expiresAtMs             int64
	configurationSequence   uint64
	signature, policyDigest string
	saltDigest              string
}

// authenticityCache holds the results of AttemptVerifier for one block.
type authenticityCache map[authenticityKey]error

func (a *Attempt) getSubject() authenticitySubject {
	return authenticitySubject{log: a.proposal.configuration.Log, proposalID: a.ProposalID, attempt: a.Header}
}

func (s authenticitySubject) getKey() authenticityKey {
	signed := s.attempt.GetSignedProposal()
	return authenticityKey{
		proposalID: s.proposalID, expiresAtMs: signed.GetExpiresAtMs(), configurationSequence: s.log.Sequence,
		signature: string(signed.GetSignature()), policyDigest: string(s.attempt.GetPolicyDigest()),
		saltDigest: string(signed.GetSaltDigest()),
	}
}

// verifySubjects adds the results that l.authenticity lacks.
func (l *Ledger) verifySubjects(subjects ...authenticitySubject) {
	if len(subjects) == 0 {
		return
	}
	if l.authenticity == nil {
		l.authenticity = authenticityCache{}
	}
	var verifier AttemptVerifier
	var keys []authenticityKey
	for _, subject := range subjects {
		key := subject.getKey()
		if _, isCached := l.authenticity[key]; !isCached {
			verifier.AddAttempt(subject.log, subject.attempt)
			keys, l.authenticity[key] = append(keys, key), errClientSignature
		}
	}
	for index, err := range verifier.ListErrors(l.log.Committee.Verifier) {
		l.authenticity[keys[index]] = err
	}
}

// authenticateAttempts examines pending attempts, and removes the proposals of the forged ones without a trace.
func (l *Ledger) authenticateAttempts(attempts []*Attempt) {
	subjects := make([]authenticitySubject, len(attempts))
	for index, attempt := range attempts {
		subjects[index] = attempt.getSubject()
	}
	l.verifySubjects(subjects...)
	for index, attempt := range attempts {
		err := l.authenticity[subjects[index].getKey()]
		l.preserveProposal(attempt.proposal)
		if attempt.isVerified = err == nil; attempt.isVerified {
			continue
		}
		for ingress := range attempt.ingresses.All() {
			l.result.Ignored = append(l.result.Ignored, Ignored{AttemptID: attempt.ID, Ingress: ingress, Err: err})
		}
		l.removeProposal(attempt.proposal, false)
	}
}

// isSignatureConfirmed is hasAuthenticAttempts for up to t liars. Voters have verified the signature too, so as a rule it costs nothing.
func (l *Ledger) isSignatureConfirmed(p *proposal) bool {
	return len(p.attempts) == 0 || p.attempts[0].isVerified || l.isAuthentic(p.attempts[0]) &&
		p.attempts[0].CheckedBy.Union(p.votes.endorsedBy).Union(p.votes.rejectedBy).Count() > l.log.Committee.GetFaultTolerance()
}

// confirmSignature removes a forged proposal and then reports false. It precedes the proposal's entry, its dormancy and any other use of its key.
func (l *Ledger) confirmSignature(p *proposal) bool {
	if l.isSignatureConfirmed(p) {
		return true
	}
	first := p.attempts[0]
	l.authenticateAttempts([]*Attempt{first})
	return first.isVerified
}

// takeUnauthenticated dequeues up to maxCount attempts that have waited at least ageMs for their checks. The caller must examine them.
// The queue is also in order of age, because an attempt is examined before its evidence timeout restarts.
func (l *Ledger) takeUnauthenticated(ageMs int64, maxCount int) (attempts []*Attempt) {
	for len(l.unauthenticated) > 0 && len(attempts) < maxCount {
		if attempt := l.unauthenticated[0]; !l.isAuthentic(attempt) && len(attempt.proposal.attempts) > 0 {
			if l.evidenceMs-attempt.admittedAtMs < ageMs {
				break
			}
			attempts = append(attempts, attempt)
		}
		l.unauthenticated[0], l.unauthenticated = nil, l.unauthenticated[1:]
	}
	return attempts
}

func (l *Ledger) authenticateOlderThan(ageMs int64) {
	l.authenticateAttempts(l.takeUnauthenticated(ageMs, len(l.unauthenticated)))
}

// authenticateOverdue examines the overdue attempts only for as long as it finds forged ones. Under overload all checks
// are late, and examining every attempt on every validator would add to that overload.
func (l *Ledger) authenticateOverdue() {
	l.authenticateOlderThan(l.log.Parameters.GetEvidenceTimeoutMs())
	for {
		sample := l.takeUnauthenticated(authenticationDelayMs, authenticationSampleSize)
		if l.authenticateAttempts(sample); !slices.ContainsFunc(sample, func(attempt *Attempt) bool { return !attempt.isVerified }) {
			return
		}
	}
}

// authenticateRival is called if a new attempt has the key of p. It examines both, and may remove p.
func (l *Ledger) authenticateRival(p *proposal, subject authenticitySubject) error {
	l.confirmSignature(p)
	if p.hasEquivalentAttempt(subject) {
		return nil
	}
	return l.verifySubject(subject)
}

func (l *Ledger) verifySubject(subject authenticitySubject) error {
	l.verifySubjects(subject)
	return l.authenticity[subject.getKey()]
}

// hasEquivalentAttempt reports whether an attempt of p is authentic exactly if subject is, as after a client's hedged request.
func (p *proposal) hasEquivalentAttempt(subject authenticitySubject) bool {
	key := subject.getKey()
	return slices.ContainsFunc(p.attempts, func(attempt *Attempt) bool { return attempt.getSubject().getKey() == key })
}

// IsKnownAuthentic reports whether the pending proposal is certain not to be removed as forged, even if t validators have
// falsely checked it. The caller must have verified verifiedAttempt, which is an attempt of the same proposal.
func (l *Ledger) IsKnownAuthentic(proposalID signing.Digest, verifiedAttempt *pb.Attempt) bool {
	p := l.pending[proposalID]
	return p != nil && (l.isSignatureConfirmed(p) || p.configuration.Sequence == verifiedAttempt.GetConfigurationSequence() &&
		p.hasEquivalentAttempt(authenticitySubject{p.configuration.Log, proposalID, verifiedAttempt}))
}

// verifyRivals verifies, in one batch, what authenticateRival is going to need for the block.
func (l *Ledger) verifyRivals(batch *Batch) {
	var subjects []authenticitySubject
	candidates := batch.listCandidates(l.log)
	// newSubjects holds the block's first attempt of each key that the ledger lacks.
	newSubjects := make(map[signing.Digest]authenticitySubject, len(candidates))
	for offset := range candidates {
		candidate := &candidates[offset]
		subject := authenticitySubject{l.log, candidate.id, batch.Attempts[offset].Attempt}
		first, isRepeated := newSubjects[candidate.keyID]
		switch rival := l.proposals[candidate.keyID]; {
		case candidate.err != nil:
		case isRepeated:
			subjects = append(subjects, first, subject)
		case rival == nil:
			newSubjects[candidate.keyID] = subject
		case !l.isSignatureConfirmed(rival):
			subjects = append(subjects, rival.attempts[0].getSubject(), subject)
		case !rival.hasEquivalentAttempt(subject):
			subjects = append(subjects, subject)
		}
	}
	l.authenticity = nil // Proposed blocks that are never executed must not accumulate results.
	l.verifySubjects(subjects...)
}
