package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// Exit codes. Scripts rely on them.
const (
	exitSuccess    = 0
	exitFailure    = 1
	exitUsage      = 2
	exitRefused    = 3
	exitEscalated  = 4
	exitNoDecision = 5
	exitApproved   = 6
	exitDenied     = 7
	exitGovernance = 8
	exitCanary     = 9
)

// exitError ends the process with code. If err is nil, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.err.Error()
}

func (e *exitError) Unwrap() error { return e.err }

// newUsageError reports an invalid flag or argument.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, err: fmt.Errorf(format, arguments...)}
}

// application holds what all commands share.
type application struct {
	jsonOutput bool
	stdout     io.Writer
	stderr     io.Writer
}

// run executes one command line and returns its exit code. ctx is cancelled by SIGINT and SIGTERM.
func run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	app := &application{stdout: stdout, stderr: stderr}
	root := newRootCommand(app)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Every error before a command's RunE is a usage error. Cobra validates flags only after this hook.
	exitCode := exitUsage
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups()); err != nil {
			return err
		}
		exitCode = exitFailure
		return nil
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if exit, hasCode := errors.AsType[*exitError](err); hasCode {
		exitCode, err = exit.code, exit.err
	}
	if err != nil {
		app.printError(err, exitCode)
	}
	if exitCode == exitUsage && !app.jsonOutput {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exitCode
}
