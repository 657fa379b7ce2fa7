// Package cli is the command line. Its subpackages hold the flags and output of one group of commands each.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

// run executes one command line and returns its exit code. ctx is cancelled by SIGINT and SIGTERM.
func run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	app := &console.Application{Stdout: stdout, Stderr: stderr}
	root := newRootCommand(app)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Every error before a command's RunE is a usage error. Cobra validates flags only after this hook.
	exitCode := console.ExitUsage
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups()); err != nil {
			return err
		}
		exitCode = console.ExitFailure
		return nil
	}
	command, err := root.ExecuteContextC(ctx)
	if err = cmp.Or(err, app.CheckOutput()); err == nil {
		app.CloseLog()
		return console.ExitSuccess
	}
	if exitCode == console.ExitUsage {
		app.JSONOutput = hasJSONFlag(arguments)
	}
	if exit, hasCode := errors.AsType[*console.ExitError](err); hasCode {
		exitCode, err = exit.Code, exit.Err
	}
	if err != nil {
		app.PrintError(err, exitCode)
	}
	if app.CloseLog(); exitCode == console.ExitUsage && !app.JSONOutput {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exitCode
}

// hasJSONFlag is for usage errors, because flag parsing stops at the first invalid argument.
func hasJSONFlag(arguments []string) (isSet bool) {
	for _, argument := range arguments {
		if argument == "--" {
			break
		}
		if name, value, hasValue := strings.Cut(argument, "="); name == "--json" {
			isTrue, _ := strconv.ParseBool(value)
			isSet = isTrue || !hasValue
		}
	}
	return isSet
}

// Main runs the command line of the process and exits.
func Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
