package workload

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"
)

// maxLineBytes is more than any generated line, so that a buffer never grows.
const maxLineBytes = 512

var (
	auditEvents = []string{"object.read", "object.write", "object.list", "config.read", "tag.update", "session.start", "snapshot.create", "metrics.query"}
	auditAgents = []string{"pilgrim-cli/2.14.1", "pilgrim-sdk-go/1.8.0", "pilgrim-sdk-python/3.2.7", "console/2026.11"}
	auditResult = []string{"success", "success", "success", "success", "success", "success", "throttled", "not_found"}
	planSteps   = []string{"reading current state", "comparing with the desired state", "checking dependencies", "no drift detected"}
	hostClasses = []string{"standard-4", "standard-8", "memory-16", "compute-32"}
)

// textWriter generates bulk evidence. The share of random identifiers in each line sets the compression ratio.
type textWriter struct {
	random *rand.Rand
	minute string
	buffer []byte
}

func newTextWriter(random *rand.Rand, nowMs int64) *textWriter {
	return &textWriter{random: random, minute: time.UnixMilli(nowMs).Add(-time.Minute).UTC().Format("2006-01-02T15:04:")}
}

// buildAuditLog returns about size bytes of JSON Lines, and at least one line, with events at a random line.
func (w *textWriter) buildAuditLog(size int, resource, events string) []byte {
	w.buffer = make([]byte, 0, size+len(events)+maxLineBytes)
	eventOffset := w.random.IntN(size + 1)
	for len(w.buffer) < eventOffset {
		w.writeAuditRecord(resource, len(w.buffer), size)
	}
	w.writeText(events)
	for len(w.buffer) < max(size, 1) {
		w.writeAuditRecord(resource, len(w.buffer), size)
	}
	return w.buffer
}

func (w *textWriter) writeAuditRecord(resource string, offset, size int) {
	w.writeText(`{"time":"`)
	w.writeTime(offset, size)
	w.writeText(`","event":"`, pickElement(w.random, auditEvents), `","resource":"`, resource, `","actor":"`, pickElement(w.random, users), `","source_ip":"`)
	w.writeAddress()
	w.writeText(`","user_agent":"`, pickElement(w.random, auditAgents), `","request_id":"`)
	w.writeHex(16)
	w.writeText(`","span_id":"`)
	w.writeHex(8)
	w.writeText(`","sha256":"`)
	w.writeHex(32)
	w.writeText(`","result":"`, pickElement(w.random, auditResult), `","bytes":`)
	w.writeNumber(1 << 20)
	w.writeText("}\n")
}

// buildToolOutput returns about size bytes of a planning tool's log.
func (w *textWriter) buildToolOutput(size int, resource string) []byte {
	w.buffer = make([]byte, 0, size+maxLineBytes)
	for len(w.buffer) < max(size, 1) {
		w.writeTime(len(w.buffer), size)
		w.writeText(" INFO  planner: ", resource, "/partition-")
		w.writeNumber(1000)
		w.writeText(": ", pickElement(w.random, planSteps), " in ", pickElement(w.random, regions), " [state_sha256=")
		w.writeHex(32)
		w.writeText("] elapsed_ms=")
		w.writeNumber(500)
		w.writeText("\n")
	}
	return w.buffer
}

// buildInventory returns a JSON array of about size bytes.
func (w *textWriter) buildInventory(size int) []byte {
	w.buffer = make([]byte, 0, size+maxLineBytes)
	for separator := "[\n"; len(w.buffer) < size; separator = ",\n" {
		w.writeText(separator, `  {"instance_id": "i-`)
		w.writeHex(8)
		w.writeText(`", "team": "`, pickElement(w.random, teams), `", "region": "`, pickElement(w.random, regions),
			`", "class": "`, pickElement(w.random, hostClasses), `", "private_ip": "`)
		w.writeAddress()
		w.writeText(`", "image": "sha256:`)
		w.writeHex(32)
		w.writeText(`", "state": "running"}`)
	}
	w.writeText("\n]\n")
	return w.buffer
}

func (w *textWriter) writeText(parts ...string) {
	for _, part := range parts {
		w.buffer = append(w.buffer, part...)
	}
}

// writeTime writes a timestamp that advances from second 10 to second 59 as offset approaches size.
func (w *textWriter) writeTime(offset, size int) {
	milliseconds := int64(10_000 + 49_999*offset/(size+1))
	w.writeText(w.minute)
	w.buffer = strconv.AppendInt(w.buffer, milliseconds/1000, 10)
	w.buffer = append(w.buffer, '.', byte('0'+milliseconds/100%10), byte('0'+milliseconds/10%10), byte('0'+milliseconds%10), 'Z')
}

func (w *textWriter) writeAddress() {
	w.writeText("10.4.")
	w.writeNumber(16)
	w.writeText(".")
	w.writeNumber(256)
}

// writeNumber writes a random number below limit.
func (w *textWriter) writeNumber(limit int64) {
	w.buffer = strconv.AppendInt(w.buffer, w.random.Int64N(limit), 10)
}

// writeHex writes byteCount random bytes in hexadecimal.
func (w *textWriter) writeHex(byteCount int) {
	var word [8]byte
	for ; byteCount > 0; byteCount -= len(word) {
		binary.LittleEndian.PutUint64(word[:], w.random.Uint64())
		w.buffer = hex.AppendEncode(w.buffer, word[:min(byteCount, len(word))])
	}
}
