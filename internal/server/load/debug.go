package load

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

func tune(n string, d time.Duration) time.Duration {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return time.Duration(v)
	}
	return d
}

var dbg = os.Getenv("DBG") != ""
var first atomic.Pointer[Window]
var dt time.Duration

func debug(w *Window, s Sample, p float64, l WindowLimits) {
	if !dbg {
		return
	}
	first.CompareAndSwap(nil, w)
	if first.Load() != w {
		return
	}
	dt += s.Interval
	if s.ClusterStoredCount+s.StartedCount+s.PendingCount > 0 {
		fmt.Fprintf(os.Stderr, "DBG %.1f ov=%.1s q=%d pq=%d uns=%d base=%d size=%.0f started=%d wait=%d own=%d cl=%d pend=%d\n", dt.Seconds(), fmt.Sprint(w.IsOverloaded()), s.QueueTime.Milliseconds(), s.PeerQueueTime.Milliseconds(), s.LongestUnstored.Milliseconds(), w.baseDelay.Milliseconds(), w.size, s.StartedCount, s.LongestWait.Milliseconds(), s.StoredCount, s.ClusterStoredCount, s.PendingCount)
	}
}

var fb *EvidenceBacklog

func debug2(b *EvidenceBacklog, m MissingEvidence) {
	if os.Getenv("DB2") == "" {
		return
	}
	if fb == nil && m.Count > 20 {
		fb = b
	}
	if fb == b {
		fmt.Fprintf(os.Stderr, "n=%d arr=%d age=%d rate=%.0f base=%d lim=%d min=%d\n", m.Count, m.ArrivedCount, m.MaxAge.Milliseconds(), b.rate, b.baseDelay.Milliseconds(), b.limitTime.Milliseconds(), b.minSlots)
	}
}
