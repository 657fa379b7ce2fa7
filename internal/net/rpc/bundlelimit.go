package rpc

import (
	"errors"
	"strconv"

	"connectrpc.com/connect"
)

const bundleLimitHeader = "Declog-Bundle-Limit"

// NewBundleLimitError says that this validator admits no bundle above maxBytes. Another may have a higher limit.
func NewBundleLimitError(cause error, maxBytes int64) error {
	err := connect.NewError(connect.CodeUnavailable, cause)
	err.Meta().Set(bundleLimitHeader, strconv.FormatInt(maxBytes, 10))
	return err
}

// IsBundleLimitError reports whether err is a result of NewBundleLimitError.
func IsBundleLimitError(err error) bool {
	status, isStatus := errors.AsType[*connect.Error](err)
	return isStatus && status.Meta().Get(bundleLimitHeader) != ""
}
