package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

const (
	// childStopTimeout applies after the end of a child's input, and again after SIGTERM.
	childStopTimeout = 5 * time.Second
	// childDrainTimeout ends the output of a child that has exited, whose own children can keep the pipe open.
	childDrainTimeout = time.Second
	// lineEndBytes is the part of an oversized line, at each end, in which its ID is searched.
	lineEndBytes = 256
)

// responseIDPatterns match the ID of a response as the first or the last member beside jsonrpc.
var responseIDPatterns = []*regexp.Regexp{
	regexp.MustCompile(`^\s*\{\s*(?:"jsonrpc"\s*:\s*"2\.0"\s*,\s*)?"id"\s*:\s*(\d+)\s*,`),
	regexp.MustCompile(`,\s*"id"\s*:\s*(\d+)\s*(?:,\s*"jsonrpc"\s*:\s*"2\.0"\s*)?\}\s*$`),
}

// childTransport starts an MCP server on standard input and output. With mcp.CommandTransport, one long line would end all calls,
// a write would have no deadline, and only the end of the output would reveal an exit.
type childTransport struct {
	command *exec.Cmd
	// writeTimeout ends a child that does not read a message.
	writeTimeout time.Duration
}

func (t *childTransport) Connect(context.Context) (mcp.Connection, error) {
	childInput, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childInput.Close()
	output, childOutput, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	defer childOutput.Close()
	t.command.Stdin, t.command.Stdout = childInput, childOutput
	t.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // An interrupt from the terminal must not end its running calls.
	if err := t.command.Start(); err != nil {
		return nil, errors.Join(err, input.Close(), output.Close())
	}
	c := &childConnection{childTransport: t, input: input, output: output, lines: bufio.NewReader(output), writeSlot: make(chan struct{}, 1), exited: make(chan struct{})}
	go func() {
		_ = t.command.Wait() // The child's standard error has the cause.
		close(c.exited)
		_ = output.SetReadDeadline(time.Now().Add(childDrainTimeout))
	}()
	return c, nil
}

type childConnection struct {
	*childTransport
	input, output     *os.File
	lines             *bufio.Reader
	writeSlot, exited chan struct{}
	// responseCopies has the *responseCopy of each running tool call by its jsonrpc.ID.
	responseCopies sync.Map
}

func (c *childConnection) SessionID() string { return "" }

// Read skips a line that is no message, so that only its own call, if any, fails.
func (c *childConnection) Read(context.Context) (jsonrpc.Message, error) {
	for {
		line, isOversized, err := c.readLine()
		if err != nil {
			return nil, fmt.Errorf("read the server's output: %w", err)
		}
		if !isOversized {
			if message, err := jsonrpc.DecodeMessage(line); err == nil {
				c.copyResponse(message, line)
				return message, nil
			}
		} else if id, isFound := findResponseID(line); isFound {
			return &jsonrpc.Response{ID: id, Error: fmt.Errorf("the response exceeds the limit of %d bytes", mcp.DefaultMaxLineLength)}, nil
		}
	}
}

func (c *childConnection) copyResponse(message jsonrpc.Message, line []byte) {
	if response, isResponse := message.(*jsonrpc.Response); isResponse {
		if target, isFound := c.responseCopies.LoadAndDelete(response.ID); isFound {
			_, _ = target.(*responseCopy).Write(line) // It cannot fail.
		}
	}
}

// readLine returns only both ends of an oversized line.
func (c *childConnection) readLine() (line []byte, isOversized bool, err error) {
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var fragment []byte
		fragment, err = c.lines.ReadSlice('\n')
		if line = append(line, fragment...); len(line) > mcp.DefaultMaxLineLength {
			line, isOversized = slices.Delete(line, lineEndBytes, len(line)-lineEndBytes), true
		}
	}
	return line, isOversized, err
}

func findResponseID(line []byte) (id jsonrpc.ID, isFound bool) {
	for index, end := range [][]byte{line[:lineEndBytes], line[len(line)-lineEndBytes:]} {
		if match := responseIDPatterns[index].FindSubmatch(end); match != nil {
			number, parseErr := strconv.ParseFloat(string(match[1]), 64)
			id, err := jsonrpc.MakeID(number)
			return id, parseErr == nil && err == nil
		}
	}
	return id, false
}

// cancelIfLateKey has the func() that Write calls once the earlier messages are written.
type cancelIfLateKey struct{}

// prepareChildCall returns a context that ends if the local part of its writeCheck fails at the write. Any other error of Write would end the child's other calls.
func prepareChildCall(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	return context.WithValue(ctx, cancelIfLateKey{}, func() {
		if check, isSet := ctx.Value(writeCheckKey{}).(writeCheck); isSet && check.checkLocal() != nil {
			cancel()
		}
	}), cancel
}

// Write completes a line that it has begun even after ctx has ended, because a part of one would corrupt the next message.
func (c *childConnection) Write(ctx context.Context, message jsonrpc.Message) error {
	line, err := jsonrpc.EncodeMessage(message)
	if err != nil {
		return err
	}
	select {
	case c.writeSlot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	request, isRequest := message.(*jsonrpc.Request)
	isCall := isRequest && request.IsCall()
	if cancelIfLate, isSet := ctx.Value(cancelIfLateKey{}).(func()); isSet && isCall {
		cancelIfLate()
	}
	if err := c.checkWritable(ctx); err != nil {
		<-c.writeSlot
		return err
	}
	markWritten(ctx)
	if isCall && getResponseCopy(ctx) != nil {
		c.responseCopies.Store(request.ID, getResponseCopy(ctx))
		context.AfterFunc(ctx, func() { c.responseCopies.Delete(request.ID) })
	}
	written := make(chan error, 1)
	go func() {
		defer func() { <-c.writeSlot }()
		_ = c.input.SetWriteDeadline(time.Now().Add(c.writeTimeout)) // It fails only if the write does too.
		_, err := c.input.Write(append(line, '\n'))
		if written <- err; err != nil {
			c.stopChild(0, syscall.SIGKILL)
			<-c.exited
		}
	}()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *childConnection) checkWritable(ctx context.Context) error {
	select {
	case <-c.exited:
		return errors.New("the server has exited")
	default:
		return ctx.Err()
	}
}

// stopChild sends signal to the child's process group, unless the child exits within delay.
func (c *childConnection) stopChild(delay time.Duration, signal syscall.Signal) {
	select {
	case <-c.exited:
	case <-time.After(delay):
		_ = syscall.Kill(-c.command.Process.Pid, signal) // It fails if the group has just ended.
	}
}

func (c *childConnection) Close() error {
	err := c.input.Close()
	c.stopChild(childStopTimeout, syscall.SIGTERM)
	c.stopChild(childStopTimeout, syscall.SIGKILL)
	return errors.Join(err, c.output.Close())
}
