package logqueue

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedOutput passes each write to handleWrite, which returns the number of bytes that it accepts.
type scriptedOutput struct {
	text        strings.Builder
	handleWrite func(data []byte) (int, error)
}

func (o *scriptedOutput) Write(data []byte) (int, error) {
	byteCount, err := o.handleWrite(data)
	o.text.Write(data[:byteCount])
	return byteCount, err
}

func formatNotice(droppedCount uint64) []byte { return fmt.Appendf(nil, "dropped %d\n", droppedCount) }

const recordBytes = 1024

func writeRecords(w *Writer, first, end int) {
	for number := first; number < end; number++ {
		fmt.Fprintf(w, "%0*d\n", recordBytes-1, number)
	}
}

func TestBlockedOutputDropsAndCountsTheOldestRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblocked := make(chan struct{})
		output := &scriptedOutput{handleWrite: func(data []byte) (int, error) {
			<-unblocked
			return len(data), nil
		}}
		w := NewWriter(output, formatNotice)
		writeRecords(w, 0, 1)
		synctest.Wait()
		writeRecords(w, 1, 5001)
		close(unblocked)
		w.Close()
		const keptCount = maxQueuedBytes / recordBytes
		lines := strings.Fields(strings.ReplaceAll(output.text.String(), "dropped ", "dropped="))
		if len(lines) != 2+keptCount || lines[1] != fmt.Sprint("dropped=", 5000-keptCount) ||
			w.CountDropped() != 5000-keptCount {
			t.Errorf(
				"%d lines are written and %d dropped, expected the first, a notice and %d",
				len(lines),
				w.CountDropped(),
				keptCount,
			)
		}
		if !strings.HasSuffix(lines[len(lines)-1], "05000") {
			t.Error("the latest record is not the last line")
		}
	})
}

func TestLastRecordReachesASlowOutputBeforeCloseReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &scriptedOutput{handleWrite: func(data []byte) (int, error) {
			time.Sleep(50 * time.Millisecond)
			return len(data), nil
		}}
		w := NewWriter(output, formatNotice)
		writeRecords(w, 0, 1000)
		fmt.Fprintln(w, "the cause of the exit")
		w.Close()
		if text := output.text.String(); !strings.HasSuffix(text, "the cause of the exit\n") ||
			!strings.Contains(text, "dropped") {
			t.Errorf("the output ends with %q, expected a notice and the last record", text[len(text)-40:])
		}
	})
}

func TestCloseReturnsWhileTheOutputBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblocked, startedAt := make(chan struct{}), time.Now()
		defer close(unblocked)
		w := NewWriter(&scriptedOutput{handleWrite: func(data []byte) (int, error) {
			<-unblocked
			return len(data), nil
		}}, formatNotice)
		writeRecords(w, 0, 3)
		if w.Close(); time.Since(startedAt) != drainTimeout+finalTimeout {
			t.Errorf("Close took %v, expected %v", time.Since(startedAt), drainTimeout+finalTimeout)
		}
	})
}

func TestFailedWritesAreCountedAndLeaveNoJoinedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		freeBytes := 9
		output := &scriptedOutput{handleWrite: func(data []byte) (byteCount int, err error) {
			if byteCount = min(len(data), freeBytes); byteCount < len(data) {
				err = syscall.ENOSPC
			}
			freeBytes -= byteCount
			return byteCount, err
		}}
		w := NewWriter(output, formatNotice)
		for _, record := range []string{"first", "second", "third"} {
			if _, err := fmt.Fprintln(w, record); err != nil {
				t.Errorf("Write returned %v, expected nil", err)
			}
		}
		synctest.Wait()
		freeBytes = 100
		fmt.Fprintln(w, "fourth")
		w.Close()
		if expected := "first\nsec\ndropped 2\nfourth\n"; output.text.String() != expected || w.CountDropped() != 2 {
			t.Errorf(
				"the output is %q with %d dropped, expected %q with 2",
				output.text.String(),
				w.CountDropped(),
				expected,
			)
		}
	})
}
