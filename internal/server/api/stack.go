package api

import (
	"fmt"
	"runtime/debug"
)

// runOnTemporaryStack runs task on another goroutine, and waits for it. The runtime does not shrink a stack that is a
// quarter full, so a handler that waits for slow judges would keep the large one that encoding and signatures need.
// A panic continues in the caller, where net/http limits it to the request.
func runOnTemporaryStack(task func()) {
	failures := make(chan string, 1)
	go func() {
		defer close(failures)
		defer func() {
			if cause := recover(); cause != nil {
				failures <- fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
		}()
		task()
	}()
	if failure, hasFailed := <-failures; hasFailed {
		panic(failure)
	}
}
