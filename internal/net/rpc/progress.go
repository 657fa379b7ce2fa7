package rpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"connectrpc.com/connect"
)

// acknowledgeHeader asks for interim responses with status 102. With any value, the validator sends one when it has
// read the request. With storageValue, it sends a second one when a quorum has stored the evidence.
const acknowledgeHeader, storageValue = "Declog-Acknowledge", "stored"

// Progress is the number of interim responses that a submission has received.
type Progress int

// These are the steps of a submission, in their order.
const (
	ProgressSent Progress = iota
	ProgressReceived
	ProgressStored
)

// RequestProgress returns the context for one call. onProgress must not block.
func RequestProgress(ctx context.Context, onProgress func(Progress)) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(acknowledgeHeader, storageValue)
	progress := ProgressSent
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		if progress++; progress > ProgressStored { // With this hook, net/http sets no limit of its own.
			return errors.New("validator sent more than two interim responses")
		}
		onProgress(progress)
		return nil
	}})
}

// SendProgress does nothing unless the client has asked for that step. Only the handler's goroutine may call it.
func SendProgress(response http.ResponseWriter, request *http.Request, progress Progress) {
	if value := request.Header.Get(acknowledgeHeader); value == storageValue || value != "" && progress == ProgressReceived {
		// The HTTP/2 server encodes an interim response on another goroutine, which outlives WriteHeader if the call is canceled.
		// It copies the header map only if that has a Content-Length, which it does not send.
		response.Header().Set("Content-Length", "0")
		response.WriteHeader(http.StatusProcessing)
		response.Header().Del("Content-Length")
	}
}
