package simnode

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// interruptionDelay lets the response to SetFaults leave first.
	interruptionDelay = 20 * time.Millisecond
	// stealPeriod is about the period in which a kernel alternates between competing threads.
	stealPeriod = 10 * time.Millisecond

	shellPath     = "/bin/sh"
	pauseScript   = `kill -STOP $PPID; sleep "$1"; kill -CONT $PPID`
	restartScript = `sleep "$1" & [ -z "$2" ] || rm -rf -- "$2"; wait; shift 2; exec "$@"`
)

func scheduleInterruption(request *pb.Interruption, dataDirectory string, logger *slog.Logger) error {
	if err := checkRange("interruption.duration_ms", request.GetDurationMs(), (24 * time.Hour).Milliseconds()); err != nil {
		return err
	}
	if !request.GetRestart() && (request.GetErase() || !request.GetPause()) {
		return errors.New("interruption needs restart, or pause without erase")
	}
	logger.Warn("interrupting the process", "interruption", request.String())
	endTime := time.Now().Add(time.Duration(request.GetDurationMs()) * time.Millisecond)
	time.AfterFunc(interruptionDelay, func() {
		if err := interruptProcess(request, endTime, dataDirectory); err != nil {
			logger.Error("interrupting the process failed", "error", err)
		}
	})
	return nil
}

// interruptProcess restarts by execve, which like SIGKILL discards all memory and closes all files. So it needs no supervisor.
func interruptProcess(request *pb.Interruption, endTime time.Time, dataDirectory string) error {
	formatRemainingSeconds := func() string { return fmt.Sprintf("%.3f", max(time.Until(endTime), 0).Seconds()) }
	if request.GetPause() {
		if err := exec.Command(shellPath, "-c", pauseScript, shellPath, formatRemainingSeconds()).Run(); err != nil || !request.GetRestart() {
			return err
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	erasedDirectory := ""
	if request.GetErase() {
		erasedDirectory = dataDirectory
	}
	argv := []string{shellPath, "-c", restartScript, shellPath, formatRemainingSeconds(), erasedDirectory, executable}
	return syscall.Exec(shellPath, append(argv, os.Args[1:]...), os.Environ())
}

// stealCPU occupies every processor of the Go scheduler for share of each stealPeriod, while isActive holds.
func stealCPU(share float64, isActive func() bool) {
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for ticks := time.Tick(stealPeriod); isActive(); <-ticks {
				for start := time.Now(); time.Since(start).Seconds() < share*stealPeriod.Seconds(); {
				}
			}
		}()
	}
}
