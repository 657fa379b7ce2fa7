package terraform

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"time"
)

const (
	spoolPollInterval = 50 * time.Millisecond
	// maxSpooledLineBytes bounds the memory of an outputSpool, which replaces a longer line with longLineNotice.
	maxSpooledLineBytes = 1 << 20
	longLineNotice      = "(a line above 1 MiB is withheld)"
)

// outputSpool takes one output stream of Terraform, and relays its lines through a mask.
//
// Invariant: Terraform can write whatever happens to this process. The stream is therefore an unlinked file. With a
// pipe, SIGPIPE could end Terraform after a kill of this process, before it has saved and unlocked its state.
type outputSpool struct {
	file   *os.File
	offset int64
	mask   *outputMask
	output io.Writer
	// line has no line break, and at most one byte more than maxSpooledLineBytes.
	line []byte
}

func createSpool(mask *outputMask, output io.Writer) (*outputSpool, error) {
	file, err := os.CreateTemp("", "declog-output")
	if err != nil {
		return nil, fmt.Errorf("create a file for the output of Terraform: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &outputSpool{file: file, mask: mask, output: output}, nil
}

// relayLines relays the complete lines that the file has gained. A write of Terraform can end within a value.
func (s *outputSpool) relayLines() error {
	byteCount, err := io.Copy(s, io.NewSectionReader(s.file, s.offset, math.MaxInt64-s.offset))
	s.offset += byteCount
	return err
}

// relayRemainder is relayLines after the program's exit.
func (s *outputSpool) relayRemainder() error {
	if err := s.relayLines(); err != nil || len(s.line) == 0 {
		return err
	}
	return s.writeLine("")
}

// Write takes the next bytes of the file. It consumes all of them despite an error, so that no line is relayed twice.
func (s *outputSpool) Write(text []byte) (int, error) {
	var err error
	for line := range bytes.Lines(text) {
		line, isComplete := bytes.CutSuffix(line, []byte("\n"))
		s.line = append(s.line, line[:min(len(line), maxSpooledLineBytes+1-len(s.line))]...)
		if isComplete {
			err = cmp.Or(err, s.writeLine("\n"))
		}
	}
	return len(text), err
}

func (s *outputSpool) writeLine(ending string) error {
	masked := []byte(longLineNotice)
	if len(s.line) <= maxSpooledLineBytes {
		masked = s.mask.maskLine(s.line)
	}
	s.line = s.line[:0]
	_, err := s.output.Write(append(masked, ending...))
	return err
}

// commandOutput has the spools of one command.
type commandOutput struct{ stdout, stderr *outputSpool }

// attachSpools sets the output streams of command. The caller must call closeFiles.
func attachSpools(command *exec.Cmd, mask *outputMask, stdout, stderr io.Writer) (output commandOutput, err error) {
	if output.stdout, err = createSpool(mask, stdout); err != nil {
		return output, err
	}
	if output.stderr, err = createSpool(mask, stderr); err != nil {
		return output, errors.Join(err, output.stdout.file.Close())
	}
	command.Stdout, command.Stderr = output.stdout.file, output.stderr.file
	return output, nil
}

func (o commandOutput) closeFiles() {
	_, _ = o.stdout.file.Close(), o.stderr.file.Close() // This process has written nothing to them.
}

func (o commandOutput) relayRemainders() error {
	return errors.Join(o.stdout.relayRemainder(), o.stderr.relayRemainder())
}

// saveOutput copies both streams, unmasked, to a new file that only its owner can read. It returns a text for the user.
func (o commandOutput) saveOutput(path string) string {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = io.Copy(file, io.MultiReader(
			io.NewSectionReader(o.stdout.file, 0, math.MaxInt64), io.NewSectionReader(o.stderr.file, 0, math.MaxInt64)))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Sprintf("its output can have sensitive values, and could not be saved: %v", err)
	}
	return "its output can have sensitive values, so it is only in " + path
}

// RunCommand runs command, and relays its output without the copies of sensitive values, including those that the
// application's reads and writes return meanwhile. It returns the error of command. A failure of stdout or stderr
// does not affect the application, whose result must be recorded.
func (a *Application) RunCommand(command *exec.Cmd, stdout, stderr io.Writer) error {
	output, err := attachSpools(command, a.mask, stdout, stderr)
	if err != nil {
		return err
	}
	defer output.closeFiles()
	result, ticker := make(chan error, 1), time.NewTicker(spoolPollInterval)
	defer ticker.Stop()
	go func() { result <- command.Run() }()
	for {
		select {
		case err := <-result:
			_ = output.relayRemainders()
			return err
		case <-ticker.C:
			_, _ = output.stdout.relayLines(), output.stderr.relayLines()
		}
	}
}
