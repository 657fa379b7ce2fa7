package evidence

import (
	"math/bits"
	"sync"
)

// Pooled buffers have capacities of 2 and 3 times a power of two, from minPooledSize to maxPooledSize.
const (
	minPooledSize = 4 << 10
	maxPooledSize = 2 << 20
)

// bufferPools holds buffers for decompressed items by size class. A recycled buffer is neither cleared nor faulted in,
// and usually still in the processor's cache.
var bufferPools [64]sync.Pool

// findSizeClass returns the index and the capacity of the smallest class that holds size bytes.
func findSizeClass(size int) (index, capacity int) {
	largestOffset := max(size, minPooledSize) - 1
	shift := bits.Len(uint(largestOffset)) - 2
	multiple := largestOffset>>shift + 1
	return 2*shift + multiple, multiple << shift
}

// acquireBuffer returns at least size bytes of arbitrary content.
func acquireBuffer(size int) *[]byte {
	if size <= maxPooledSize {
		var index int
		index, size = findSizeClass(size)
		if buffer, isPooled := bufferPools[index].Get().(*[]byte); isPooled {
			return buffer
		}
	}
	return new(make([]byte, size))
}

// recycleBuffer takes nil or a result of acquireBuffer that nothing reads any more.
func recycleBuffer(buffer *[]byte) {
	if buffer != nil && len(*buffer) <= maxPooledSize {
		index, _ := findSizeClass(len(*buffer))
		bufferPools[index].Put(buffer)
	}
}
