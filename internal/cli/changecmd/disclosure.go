package changecmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// readDisclosure reads the file of --disclosure, or else the default one beside the plan or in the working directory.
// Without any, the result is nil, which permits nothing.
func (f *planFlags) readDisclosure() (*disclosure.File, error) {
	if f.disclosurePath != "" {
		return disclosure.ReadFile(f.disclosurePath)
	}
	for _, directory := range []string{filepath.Dir(f.path), "."} {
		f.disclosurePath = filepath.Join(directory, disclosure.DefaultName)
		if _, err := os.Stat(f.disclosurePath); !errors.Is(err, fs.ErrNotExist) {
			return disclosure.ReadFile(f.disclosurePath)
		}
	}
	return nil, nil
}

// printMissingLinesOnFailure makes command print the lines that the disclosure file lacks, if that is why it fails.
func (f *planFlags) printMissingLinesOnFailure(app *console.Application, command *cobra.Command) {
	runCommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := runCommand(command, arguments)
		lines := listMissingLines(err)
		if len(lines) == 0 {
			return err
		}
		var printErr error
		if text := disclosure.FormatLines(lines); app.JSONOutput {
			printErr = app.PrintJSON(map[string]string{"disclosure": f.disclosurePath, "missing_lines": text})
		} else {
			_, printErr = fmt.Fprint(app.Stdout, text)
		}
		advice := fmt.Errorf("standard output has the missing lines; check that they reveal no secret, and append them to %s",
			f.disclosurePath)
		if exit, hasCode := errors.AsType[*console.ExitError](err); hasCode {
			return &console.ExitError{Code: exit.Code, Err: errors.Join(exit.Err, advice, printErr)}
		}
		return errors.Join(err, advice, printErr)
	}
}

// listMissingLines searches the whole tree of err, because each blocked write of an application has an error.
func listMissingLines(err error) (lines []disclosure.Line) {
	switch err := err.(type) { //nolint:errorlint // errors.AsType finds only the first.
	case *disclosure.MissingLinesError:
		return err.Lines
	case interface{ Unwrap() error }:
		return listMissingLines(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, cause := range err.Unwrap() {
			lines = append(lines, listMissingLines(cause)...)
		}
	}
	return lines
}
