//go:build linux

package integration

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/verify"
)

// measureCommands times commands that change nothing. INDEX stands for the result of getIndex.
func (o *operations) measureCommands(b *testing.B, inputName string, getIndex func() uint64, lines ...string) {
	for _, line := range lines {
		measureCall(b, strings.Fields(line)[0]+"/"+inputName+"/cli", func(b *testing.B) func() {
			directory, arguments := b.TempDir(), strings.ReplaceAll(line, "INDEX", fmt.Sprint(getIndex()))
			return func() { o.runCLI(b, directory, arguments+" --config CONFIG") }
		})
	}
}

// measureEntry times the operations on one decision.
func (o *operations) measureEntry(b *testing.B, inputName string, paddingBytes int) {
	decideRequest := func() *verify.Decision {
		return require.Value(o.submitByClient(b.Context(), o.newRequests(1, paddingBytes)[0]))
	}
	getDecision := sync.OnceValue(decideRequest)
	o.measureCommands(b, inputName, func() uint64 { return getDecision().Index },
		"get INDEX", "explain INDEX", "evidence INDEX --output restored", "rationale INDEX", "audit --from INDEX --to INDEX")
	measureGo := func(operation string, call func(*verify.Decision)) {
		measureCall(b, operation+"/"+inputName+"/go", func(*testing.B) func() { return func() { call(getDecision()) } })
	}
	measureGo("get", func(d *verify.Decision) { require.Value(o.client.GetByIndex(b.Context(), d.Index)) })
	measureGo("evidence", func(d *verify.Decision) { require.Value(o.client.GetBundle(b.Context(), d)) })
	measureGo("audit", func(d *verify.Decision) { require.Value(o.client.GetFullCertificate(b.Context(), d)) })
	if paddingBytes > 0 {
		return
	}
	measureCall(b, "record/"+inputName+"/cli", func(b *testing.B) func() {
		directory := o.writeInput(b, 1, 0)
		o.runCLI(b, directory, "submit proposal.json --certificate receipt.json --config CONFIG")
		o.runCLI(b, directory, "gate receipt.json --proposal proposal.json --claim-id run --config CONFIG --allow-simulation")
		return func() { o.runCLI(b, directory, "record receipt.json --applied --claim-id run --config CONFIG") }
	})
	measureCall(b, "record/"+inputName+"/go", func(b *testing.B) func() {
		decision := decideRequest()
		require.Value(o.client.ClaimChanges(b.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: "run"}, decision))
		return func() { require.Value(o.client.RecordResult(b.Context(), "run", true, "", decision.Index)) }
	})
}

// measureLogCommands follows measureReads.
func (o *operations) measureLogCommands(b *testing.B, logSize uint64) {
	o.measureCommands(b, fmt.Sprint(logSize), func() uint64 { return logSize - 1 },
		"status", "governance status", "escalations list", "restrictions list", "recount --without validator-00", "export tables", "audit --to INDEX")
}
