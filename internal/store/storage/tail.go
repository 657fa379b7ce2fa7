package storage

import "sort"

// maxTailBytes is 5 s of peak load, which covers the archive's lag and its wait for a seal.
const maxTailBytes = 24 << 20

// logTail holds the latest durable chunks, in address order.
type logTail struct {
	chunks    []chunk
	byteCount int
}

func (t *logTail) addChunks(chunks []chunk) {
	for _, added := range chunks {
		t.chunks, t.byteCount = append(t.chunks, added), t.byteCount+len(added.data)
	}
	for ; t.byteCount > maxTailBytes; t.chunks = t.chunks[1:] {
		t.byteCount, t.chunks[0] = t.byteCount-len(t.chunks[0].data), chunk{}
	}
}

// findPayload returns nil unless the tail has a record of the given kind at target.
func (t *logTail) findPayload(target location, kind recordKind) []byte {
	position := sort.Search(len(t.chunks), func(i int) bool { return t.chunks[i].getEnd() >= target.getEnd() })
	if position == len(t.chunks) || t.chunks[position].start > target.address || target.length < recordHeaderBytes {
		return nil
	}
	data := t.chunks[position].data[target.address-t.chunks[position].start:]
	if recordKind(data[kindOffset]) != kind {
		return nil
	}
	return data[recordHeaderBytes:target.length:target.length]
}

func (w *writeAheadLog) readCachedPayloads(targets []location, kind recordKind) [][]byte {
	payloads := make([][]byte, len(targets))
	w.mutex.Lock()
	for i, target := range targets {
		if payloads[i] = w.tail.findPayload(target, kind); payloads[i] != nil {
			targets[i] = location{}
		}
	}
	w.mutex.Unlock()
	for i, payload := range w.readPayloads(targets, kind) {
		if payload != nil {
			payloads[i] = payload
		}
	}
	return payloads
}
