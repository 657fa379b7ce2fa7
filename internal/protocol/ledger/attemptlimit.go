package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/signing"
)

// A draw that ends without a commit has these records in the cooldown:
//
//	Block            Keys                                    Counts against
//	up to version 3  the change's ID                         every client, and their total
//	from version 4   getTotalDrawsKey and hashClientChange   its own client, and the total

// clientChange identifies the proposals of one change by one client.
type clientChange struct {
	changeID signing.Digest
	client   string
}

func (p *proposal) getClientChange() clientChange {
	return clientChange{p.changeID, p.signed.GetProposal().GetClient()}
}

func (p *proposal) hashClientChange() signing.Digest {
	return signing.Hash("client-change", p.changeID[:], []byte(p.signed.GetProposal().GetClient()))
}

func getTotalDrawsKey(changeID signing.Digest) signing.Digest {
	changeID[0] ^= 1
	return changeID
}

// countRecentDraws returns the number of draws of all clients in the cooldown.
func (l *Ledger) countRecentDraws(changeID signing.Digest) uint32 {
	if !l.getRules().CountsDrawsByClient { // A second lookup could match a short fingerprint, and so alter a replay.
		return l.cooldown.getCount(changeID)
	}
	return l.cooldown.getCount(changeID) + l.cooldown.getCount(getTotalDrawsKey(changeID))
}

func (l *Ledger) addDrawToCooldown(p *proposal) {
	if !l.getRules().CountsDrawsByClient {
		l.cooldown.exact.addDigest(p.changeID, l.getMonotonicTimeMs())
		return
	}
	l.cooldown.exact.addDigest(getTotalDrawsKey(p.changeID), l.getMonotonicTimeMs())
	l.cooldown.exact.addDigest(p.hashClientChange(), l.getMonotonicTimeMs())
}

// isAtAttemptLimit takes a proposal that is not yet registered. It first removes the forged attempts if they could make the difference.
func (l *Ledger) isAtAttemptLimit(p *proposal) bool {
	clientLimit := uint64(l.log.Parameters.GetMaxAttemptsPerChange())
	totalCount, totalLimit := uint64(l.cooldown.getCount(p.changeID)), clientLimit
	clientCount := totalCount
	if l.getRules().CountsDrawsByClient {
		if totalCount, totalLimit = uint64(l.countRecentDraws(p.changeID)), genesis.TotalAttemptsFactor*clientLimit; totalCount > clientCount {
			clientCount += uint64(l.cooldown.getCount(p.hashClientChange()))
		}
	}
	if totalCount >= totalLimit || clientCount >= clientLimit {
		return true
	}
	isAtLimitWithUndecided := func() bool {
		return totalCount+uint64(l.drawsByChange[p.changeID]) >= totalLimit || clientCount+uint64(l.drawsByClient[p.getClientChange()]) >= clientLimit
	}
	if !isAtLimitWithUndecided() {
		return false
	}
	l.authenticateOlderThan(0)
	return isAtLimitWithUndecided()
}

func decrementCount[K comparable](counts map[K]uint32, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
