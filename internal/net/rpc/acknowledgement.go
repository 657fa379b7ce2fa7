package rpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"connectrpc.com/connect"
)

// acknowledgeHeader asks for the interim status 102 as soon as the validator has received the whole request.
const acknowledgeHeader = "Declog-Acknowledge"

// RequestAcknowledgement returns the context for one call. onAcknowledged must not block.
func RequestAcknowledgement(ctx context.Context, onAcknowledged func()) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(acknowledgeHeader, "1")
	isAcknowledged := false
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		if isAcknowledged { // With this hook, net/http sets no limit of its own.
			return errors.New("validator sent more than one interim response")
		}
		isAcknowledged = true
		onAcknowledged()
		return nil
	}})
}

// SendAcknowledgement does nothing unless the client has asked for one. Only the handler's goroutine may call it.
func SendAcknowledgement(response http.ResponseWriter, request *http.Request) {
	if request.Header.Get(acknowledgeHeader) != "" {
		response.WriteHeader(http.StatusProcessing)
	}
}
