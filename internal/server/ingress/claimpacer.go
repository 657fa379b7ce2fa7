package ingress

import (
	"slices"
	"time"
)

const (
	// claimShareDivisor is the ratio of the loop's time to the part that claims of several entries may take.
	claimShareDivisor = 8
	// claimBurstTime is the time for which a client's unused share accumulates.
	claimBurstTime = time.Second
	// maxClaimDebt exceeds the charge for the largest claim.
	maxClaimDebt = 10 * time.Second
	// maxReleasedEntries bounds the entries of a client's released claims, unless it has only one.
	maxReleasedEntries = 256
)

// claimPacer holds back the claims of several entries whose client has used its share of the loop. Every validator
// validates each of those entries on its loop, although one takes only a few bytes of a ballot. A client is charged for
// its claims in all validators' ballots, so further ingresses give it no further share.
//
// Invariant: a claim of at most one entry is never held, and a client's other claims are released in order of arrival.
// The queue of the ClaimSubmitter bounds the held claims.
type claimPacer struct {
	// accounts has the clients with a queued claim of several entries, or with a recent charge.
	accounts map[string]*claimAccount
}

type claimAccount struct {
	held               []*queuedClaim
	releasedEntryCount int
	// paidAt is the elapsed time at which the client's share covers all its charges.
	paidAt time.Duration
}

func newClaimPacer() *claimPacer { return &claimPacer{accounts: map[string]*claimAccount{}} }

func (p *claimPacer) getAccount(client string, now time.Duration) *claimAccount {
	if p.accounts[client] == nil {
		p.accounts[client] = &claimAccount{paidAt: now - claimBurstTime}
	}
	return p.accounts[client]
}

// addClaim sets claim.isHeld if the claim must wait.
func (p *claimPacer) addClaim(claim *queuedClaim, now time.Duration) {
	if claim.entryCount > 1 {
		account := p.getAccount(claim.client, now)
		account.held, claim.isHeld = append(account.held, claim), true
		account.releaseClaims(now)
	}
}

// removeClaim takes each argument of addClaim once.
func (p *claimPacer) removeClaim(claim *queuedClaim) {
	if account := p.accounts[claim.client]; claim.isHeld {
		account.held = slices.DeleteFunc(account.held, func(other *queuedClaim) bool { return other == claim })
	} else if claim.entryCount > 1 {
		account.releasedEntryCount -= claim.entryCount
	}
}

// chargeClient takes the ledger.Entry.ClaimTime of a finalized claim. The clients in debt divide one share.
func (p *claimPacer) chargeClient(client string, claimTime, now time.Duration) {
	charged, sharingCount := p.getAccount(client, now), time.Duration(1)
	for _, account := range p.accounts {
		if account != charged && account.paidAt > now {
			sharingCount++
		}
	}
	paidAt := max(charged.paidAt, now-claimBurstTime) + claimTime*claimShareDivisor*sharingCount
	charged.paidAt = min(paidAt, now+maxClaimDebt)
}

// releaseClaims reports whether it has cleared isHeld of any claim.
func (p *claimPacer) releaseClaims(now time.Duration) (hasReleased bool) {
	for client, account := range p.accounts {
		hasReleased = account.releaseClaims(now) || hasReleased
		if account.releasedEntryCount == 0 && account.paidAt <= now-claimBurstTime {
			delete(p.accounts, client)
		}
	}
	return hasReleased
}

func (a *claimAccount) releaseClaims(now time.Duration) (hasReleased bool) {
	for len(a.held) > 0 && a.paidAt <= now {
		first := a.held[0]
		if a.releasedEntryCount > 0 && a.releasedEntryCount+first.entryCount > maxReleasedEntries {
			break
		}
		a.held, a.releasedEntryCount = slices.Delete(a.held, 0, 1), a.releasedEntryCount+first.entryCount
		first.isHeld, hasReleased = false, true
	}
	return hasReleased
}
