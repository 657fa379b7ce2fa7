package storage

import "slices"

type update[K, V comparable] struct {
	key   K
	value V
}

// writeBuffer queues updates of derived data and serves them to readers until they are written.
// It keeps the latest written updates as a read cache. The zero value is an empty buffer.
type writeBuffer[K, V comparable] struct {
	values map[K]V
	queue  []update[K, V]
	// Each count is a prefix of all updates ever queued: evicted <= written <= writable.
	// An update is writable once the record that it refers to is durable.
	evictedCount, writtenCount, writableCount int
}

func (b *writeBuffer[K, V]) putValue(key K, value V) {
	if b.values == nil {
		b.values = map[K]V{}
	}
	b.values[key] = value
	b.queue = append(b.queue, update[K, V]{key, value})
}

func (b *writeBuffer[K, V]) countQueued() int { return b.evictedCount + len(b.queue) }

// listWritable returns the updates to write. They stay valid until the next markWritten.
func (b *writeBuffer[K, V]) listWritable() []update[K, V] {
	return b.queue[b.writtenCount-b.evictedCount : b.writableCount-b.evictedCount]
}

// markWritten records that count more updates were written, and keeps at most cachedCount of all written ones.
func (b *writeBuffer[K, V]) markWritten(count, cachedCount int) {
	b.writtenCount += count
	excessCount := max(0, b.writtenCount-b.evictedCount-cachedCount)
	for _, evicted := range b.queue[:excessCount] {
		if b.values[evicted.key] == evicted.value {
			delete(b.values, evicted.key)
		}
	}
	b.queue = slices.Delete(b.queue, 0, excessCount)
	b.evictedCount += excessCount
}
