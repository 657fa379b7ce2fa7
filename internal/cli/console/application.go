package console

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/logqueue"
)

// Exit codes. Scripts rely on them.
const (
	ExitSuccess    = 0
	ExitFailure    = 1
	ExitUsage      = 2
	ExitRefused    = 3
	ExitEscalated  = 4
	ExitNoDecision = 5
	ExitApproved   = 6
	ExitDenied     = 7
	ExitGovernance = 8
	ExitCanary     = 9
	ExitObserved   = 10
	// ExitUnprovenWaiver is for a commit that names a waived lineage without the operators' signatures.
	ExitUnprovenWaiver = 11
)

// ExitError ends the process with code. If err is nil, nothing is printed.
type ExitError struct {
	Code int
	Err  error
}

func (e *ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit code %d", e.Code)
	}
	return e.Err.Error()
}

func (e *ExitError) Unwrap() error { return e.Err }

// NewUsageError reports an invalid flag or argument.
func NewUsageError(format string, arguments ...any) error {
	return &ExitError{Code: ExitUsage, Err: fmt.Errorf(format, arguments...)}
}

// Application holds what all commands share.
type Application struct {
	JSONOutput  bool
	Stdout      io.Writer
	Stderr      io.Writer
	outputError atomic.Pointer[error]
	// logQueue is nil before NewServiceLogger.
	logQueue *logqueue.Writer
}

// NewParentCommand returns a command for which a missing or unknown subcommand is a usage error.
func NewParentCommand(name, summary, description string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: summary, Long: description, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var names []string
			for _, subcommand := range subcommands {
				names = append(names, subcommand.Name())
			}
			return NewUsageError("expected one of the subcommands %s", strings.Join(names, ", "))
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}
