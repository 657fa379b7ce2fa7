package api

import (
	"testing"

	"connectrpc.com/connect"
)

func TestLimiter(t *testing.T) {
	limiter := newLimiter(usage{requestCount: 2, byteCount: 100})
	acquire := func(client string, byteCount int64) *lease {
		t.Helper()
		acquired, err := limiter.acquireLease(client, byteCount)
		if err != nil {
			t.Fatalf("%d bytes for %s: %v", byteCount, client, err)
		}
		return acquired
	}
	requireRefusal := func(client string, byteCount int64) {
		t.Helper()
		if _, err := limiter.acquireLease(client, byteCount); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Fatalf("%d bytes for %s: error is %v, expected resource_exhausted", byteCount, client, err)
		}
	}

	first := acquire("a", 60)
	requireRefusal("a", 41)
	second := acquire("a", 40)
	requireRefusal("a", 0)
	if err := second.addBytes(1); err == nil {
		t.Fatal("a lease grew beyond its client's limit")
	}

	oversized := acquire("b", 1000)
	requireRefusal("b", 1)
	third := acquire("c", 100)
	requireRefusal("d", 1)
	oversized.releaseBytes()
	fourth := acquire("d", 100)

	for _, acquired := range []*lease{first, second, oversized, third, fourth} {
		acquired.close()
	}
	if limiter.total != (usage{}) || limiter.byClient["a"] != (usage{}) {
		t.Fatalf("usage after all leases closed is %+v, expected zero", limiter.total)
	}
}
