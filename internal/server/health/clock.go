package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
)

// listClockProblems reports that the ledger would refuse what a client on this host has signed at any time since askedAt.
func (c *Cluster) listClockProblems(askedAt time.Time) []string {
	var timesMs []int64
	for _, status := range c.listReady() {
		if timeMs := status.GetLedgerTimeMs(); timeMs != 0 {
			timesMs = append(timesMs, timeMs)
		}
	}
	if len(timesMs) <= c.ReadyCount/2 {
		return nil
	}
	slices.Sort(timesMs)
	ledgerTimeMs, now := timesMs[len(timesMs)/2], time.Now()
	signedAtMs := min(max(ledgerTimeMs, askedAt.UnixMilli()), now.UnixMilli())
	if ledger.CheckLifetime(c.Log.Parameters, signedAtMs+c.Log.Parameters.GetMaxProposalLifetimeMs()/2, ledgerTimeMs) == nil {
		return nil
	}
	return []string{fmt.Sprintf("ledger time is %s and the clock of this host is %s, so the log admits nothing that is signed by that clock; "+
		"next step: correct the clocks of the validators, or that of this host", formatTime(ledgerTimeMs), formatTime(signedAtMs))}
}
