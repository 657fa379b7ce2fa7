package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// commandWaitDelay limits the wait for descendants that keep a command's output open.
const commandWaitDelay = 5 * time.Second

// CommandConfig describes a program that reads a query as JSON from standard input, and prints records.
type CommandConfig struct {
	ExternalConfig
	// Command is the program and its arguments. It has no placeholders, and no shell interprets it.
	Command []string `toml:"command"`
}

type commandSource struct {
	CommandConfig
	programPath, directory string
}

func openCommand(parent Config, config CommandConfig) (source, error) {
	if len(config.Command) == 0 {
		return nil, errors.New("command is required")
	}
	path := config.Command[0]
	if strings.Contains(path, "/") {
		var err error
		if path, err = filepath.Abs(parent.ResolvePath(path)); err != nil {
			return nil, err
		}
	}
	path, err := exec.LookPath(path)
	return &commandSource{config, path, parent.Directory}, cmp.Or(err, config.checkKeys())
}

func (s *commandSource) answerQuery(ctx context.Context, query Query) (Answer, error) {
	input, err := encodeQuery(query)
	if err != nil {
		return Answer{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	output := &limitedOutput{cancel: cancel}
	command := exec.CommandContext(ctx, s.programPath, s.Command[1:]...)
	// Standard error may have credentials, so only the attestor's operator sees it. A service's default logger
	// queues it, so that a blocked or closed standard error of the attestor fails no query.
	command.Stdout, command.Stderr = output, log.Writer()
	command.Dir, command.Stdin = s.directory, bytes.NewReader(append(input, '\n'))
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, commandWaitDelay
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if err := command.Run(); err != nil {
		return Answer{}, fmt.Errorf("run %s: %w", filepath.Base(s.programPath), cmp.Or(context.Cause(ctx), err))
	}
	return s.parseResponse(query, output.content)
}

// limitedOutput cancels a command that prints more than maxResponseBytes.
type limitedOutput struct {
	content []byte
	cancel  context.CancelCauseFunc
}

func (o *limitedOutput) Write(data []byte) (int, error) {
	if len(o.content)+len(data) > maxResponseBytes {
		o.cancel(errResponseTooLarge)
		return 0, errResponseTooLarge
	}
	o.content = append(o.content, data...)
	return len(data), nil
}
