package rpc

import (
	"errors"
	"strconv"
	"time"

	"connectrpc.com/connect"
)

// pushbackTrailer is gRPC's standard trailer for the delay before a retry.
const pushbackTrailer = "grpc-retry-pushback-ms"

// NewRetryableError returns an error that names delay, if that is positive, to gRPC and HTTP clients.
func NewRetryableError(code connect.Code, cause error, delay time.Duration) error {
	err := connect.NewError(code, cause)
	if delay > 0 {
		err.Meta().Set(pushbackTrailer, strconv.FormatInt(max(delay.Milliseconds(), 1), 10))
		err.Meta().Set("Retry-After", strconv.FormatInt(int64((delay+time.Second-1)/time.Second), 10))
	}
	return err
}

// GetRetryDelay returns the delay that err names, up to maxDelay, or 0.
func GetRetryDelay(err error, maxDelay time.Duration) time.Duration {
	status, isStatus := errors.AsType[*connect.Error](err)
	if !isStatus {
		return 0
	}
	delayMs, _ := strconv.ParseInt(status.Meta().Get(pushbackTrailer), 10, 64) // A malformed delay counts as none.
	return time.Duration(min(max(delayMs, 0), maxDelay.Milliseconds())) * time.Millisecond
}
