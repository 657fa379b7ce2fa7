package devnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

const (
	terminationTimeout = 10 * time.Second
	logTailBytes       = 1500
)

// process is one child process with its output in a log file.
type process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(argv []string, logPath string, validator, validatorCount int) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{command: exec.Command(argv[0], argv[1:]...), logPath: logPath, exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = logFile, logFile, newProcessAttributes()
	if err := startOnCPUGroup(p.command, validator, validatorCount); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // ProcessState holds the outcome.
	}()
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// describeExit returns the exit status and the end of the log of a process that has exited.
func (p *process) describeExit() string {
	content, _ := os.ReadFile(p.logPath) // Without the log, the status is still useful.
	tail := strings.TrimSpace(string(content[max(len(content)-logTailBytes, 0):]))
	return fmt.Sprintf("%s; %s ends with:\n%s", p.command.ProcessState, p.logPath, tail)
}

// sendSignal ignores that the process has already exited.
func (p *process) sendSignal(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) kill() error {
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

// terminate sends SIGTERM, also to a paused process, and SIGKILL after terminationTimeout.
func (p *process) terminate() error {
	if err := errors.Join(p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-time.After(terminationTimeout):
		return p.kill()
	}
}
