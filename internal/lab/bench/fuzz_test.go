package bench

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
)

func FuzzParseTraceLine(f *testing.F) {
	f.Add([]byte(`{"at_ms": 1.5, "client": "x", "expected": "refused", "proposal": {"change": {"action": "data.delete", "resource": "r", "content": {}},` +
		`"evidence": [{"kind": "approval", "content": {"ok": true}, "attestor": "approval-service"}]}}`))
	f.Add([]byte(`{"at_ms": 1e30, "expected": "refused", "proposal": {"change": {"action": "a", "resource": "r", "content": {}}}}`))
	log, keys := newLogAndKeys(2)
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		// A line whose proposal is a path would make the fuzzer read arbitrary files.
		var line traceLine
		if decodeStrictly(encoded, &line) == nil && len(line.Proposal) > 0 && line.Proposal[0] == '"' {
			return
		}
		reader := traceReader{directory: directory, log: log, keys: keys, clients: map[string]devnet.NamedKey{}}
		arrival, err := reader.parseLine(encoded)
		if err != nil {
			return
		}
		if proposal, err := arrival.Build(); err != nil || proposal.Change == nil || proposal.Bundle == nil || arrival.Offset < 0 {
			t.Errorf("the line is accepted with offset %v and proposal %+v, error %v", arrival.Offset, proposal, err)
		}
	})
}
