package version1

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// An attempt is authentic if it passes genesis.Log.InspectAttempt and has its client's signature. More than f checks
// imply that, and every decision needs them, so the ledger admits an attempt without examining it. It examines
// the attempt itself before that can affect another attempt, a cooldown, an attempt limit or a throttle.
//
// A proposal with an attempt that is not known to be authentic has no other attempt.

// authenticationDelayMs is the time by the evidence clock after which the ledger stops waiting for the checks.
// Validators pull missing evidence only later, so a forged attempt causes no pulls.
const authenticationDelayMs = 300

func (l *Ledger) isAuthentic(attempt *pendingAttempt) bool {
	return attempt.isVerified || attempt.CheckedBy.Count() > l.log.ByzantineCount
}

// hasAuthenticAttempts is also true of a dormant proposal.
func (l *Ledger) hasAuthenticAttempts(p *proposal) bool {
	return len(p.attempts) == 0 || l.isAuthentic(p.attempts[0])
}

// authenticateOlderThan examines the attempts that have waited at least ageMs for their checks.
func (l *Ledger) authenticateOlderThan(ageMs int64) {
	var due []*pendingAttempt
	l.unauthenticated = slices.DeleteFunc(l.unauthenticated, func(attempt *pendingAttempt) bool {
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

func verifyAttempt(log *genesis.Log, attempt *pb.Attempt) bool {
	claim, err := log.InspectAttempt(attempt)
	return err == nil && log.Committee.Verifier.Verify(claim)[0]
}

// authenticateAttempts examines pending attempts, and removes the proposals of the forged ones without a trace.
func (l *Ledger) authenticateAttempts(attempts []*pendingAttempt) {
	for _, attempt := range attempts {
		if attempt.isVerified = verifyAttempt(attempt.proposal.configuration.Log, attempt.Header); !attempt.isVerified {
			l.throttle.undoAdmission(attempt.proposal)
			l.removeProposal(attempt.proposal, false)
		}
	}
}

// authenticateRival is called if a new attempt has the key of p. It examines both, may remove p, and reports whether the new one is authentic.
func (l *Ledger) authenticateRival(p *proposal, ordered *orderedAttempt) bool {
	if !l.hasAuthenticAttempts(p) {
		l.authenticateAttempts(p.attempts)
	}
	return l.attempts[ordered.ID] != nil || verifyAttempt(l.log, ordered.Attempt)
}
