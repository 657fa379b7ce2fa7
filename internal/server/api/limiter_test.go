package api

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestLimiter(t *testing.T) {
	limiter := newLimiter(usage{requestCount: 2, byteCount: 100})
	var aborted []string
	acquire := func(client string, byteCount int64) *lease {
		t.Helper()
		acquired, err := limiter.acquireLease(client, byteCount, func() { aborted = append(aborted, client) })
		if err != nil {
			t.Fatalf("%d bytes for %s: %v", byteCount, client, err)
		}
		return acquired
	}
	requireRefusal := func(client string, byteCount int64) {
		t.Helper()
		if _, err := limiter.acquireLease(client, byteCount, nil); connect.CodeOf(err) != connect.CodeResourceExhausted {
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
	requireRefusal("d", 100)
	oversized.releaseBytes()
	fourth := acquire("d", 100)

	small := acquire("e", 1)
	if len(aborted) != 1 || aborted[0] == "b" {
		t.Fatalf("the requests of %q were aborted for a small one, expected one of a client that holds 100 bytes", aborted)
	}

	for _, acquired := range []*lease{first, second, oversized, third, fourth, small} {
		acquired.close()
	}
	if limiter.total != (usage{}) || limiter.byClient["a"] != (usage{}) {
		t.Fatalf("usage after all leases closed is %+v, expected zero", limiter.total)
	}
}

func TestScansWaitPerClientAndProcedure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(usage{requestCount: 100})
		acquireSlot := func(client, procedure string) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return require.Value(limiter.acquireLease(client, 0, nil)).acquireScanSlot(ctx, procedure)
		}
		var release func()
		for range maxConcurrentScans {
			release = require.Value(acquireSlot("a", "ReadLog"))
		}
		if _, err := acquireSlot("a", "ReadLog"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error of an excess scan is %v, expected it to wait until its deadline", err)
		}
		require.Value(acquireSlot("a", "Search"))
		require.Value(acquireSlot("b", "ReadLog"))
		release()
		require.Value(acquireSlot("a", "ReadLog"))
	})
}

func TestStalledUploadsOfEqualSharesExcludeNoOtherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(usage{requestCount: 2, byteCount: 100})
		var aborted []string
		startUpload := func(client string) (*lease, error) {
			acquired, err := limiter.acquireLease(client, 100, func() { aborted = append(aborted, client) })
			if err == nil {
				acquired.recordUpload(0, false)
			}
			return acquired, err
		}
		complete, slow, stalled := require.Value(startUpload("complete")), require.Value(startUpload("slow")), require.Value(startUpload("stalled"))
		complete.recordUpload(100, true)
		stalled.recordUpload(16<<20, false)
		for range 3 {
			time.Sleep(time.Second)
			slow.recordUpload(minUploadBytesPerSecond, false)
			stalled.recordUpload(1, false)
		}
		_, firstErr := startUpload("first")
		if _, secondErr := startUpload("second"); firstErr != nil || secondErr == nil || !slices.Equal(aborted, []string{"stalled"}) {
			t.Errorf("two further uploads get %v and %v, and those of %q were aborted; expected nil, a refusal and only the stalled one", firstErr, secondErr, aborted)
		}
	})
}
