package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

const (
	// maxReceiptResponseBytes exceeds a page of a search, and a receipt with the proofs of 1,000 epochs of 64 validators.
	maxReceiptResponseBytes = 16 << 20
	// The parts beyond unchargedResponseBytes of one endpoint's unfinished responses share maxChargedResponseBytes.
	unchargedResponseBytes, maxChargedResponseBytes = 256 << 10, 64 << 20
)

// receiptProcedures are those of which a client can have any number of calls in flight, and whose responses have no evidence or ballots.
var receiptProcedures = []string{
	declogv1connect.DecisionServiceSubmitProcedure, declogv1connect.DecisionServiceSubmitClaimProcedure, declogv1connect.DecisionServiceSubmitActionProcedure,
	declogv1connect.DecisionServiceGetDecisionProcedure, declogv1connect.DecisionServiceSearchProcedure, declogv1connect.DecisionServiceGetStatusProcedure,
	declogv1connect.DecisionServiceGetConfigurationProcedure, declogv1connect.DecisionServiceProveConsistencyProcedure,
}

// fullCertificateKey marks the context of a GetDecision whose response has evidence and ballots.
type fullCertificateKey struct{}

func markFullCertificate(ctx context.Context) context.Context {
	return context.WithValue(ctx, fullCertificateKey{}, true)
}

// limitBody bounds the memory that the endpoint can take with the response to request.
func (t poolTransport) limitBody(request *http.Request, body io.ReadCloser) io.ReadCloser {
	if !slices.Contains(receiptProcedures, request.URL.Path) || request.Context().Value(fullCertificateKey{}) != nil {
		return &limitedBody{ReadCloser: body, maxBytes: t.maxResponseBytes}
	}
	return &chargedBody{ReadCloser: &limitedBody{ReadCloser: body, maxBytes: maxReceiptResponseBytes}, endpointBytes: t.chargedBytes}
}

// limitedBody fails after maxBytes. The RPC library would drain an oversized body to its end.
type limitedBody struct {
	io.ReadCloser
	byteCount, maxBytes int
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	if b.byteCount > b.maxBytes {
		return 0, fmt.Errorf("response exceeds the limit of %d bytes", b.maxBytes)
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	b.byteCount += byteCount
	return byteCount, err
}

// chargedBody fails instead of waiting at the limit, because an unread stream would block the others of its connection.
type chargedBody struct {
	io.ReadCloser
	endpointBytes *atomic.Int64
	byteCount     int64
	ownBytes      atomic.Int64
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	if b.byteCount > unchargedResponseBytes && b.endpointBytes.Load() > maxChargedResponseBytes {
		return 0, fmt.Errorf("the endpoint's unfinished responses exceed the limit of %d bytes", maxChargedResponseBytes)
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.byteCount += int64(byteCount); b.byteCount > unchargedResponseBytes {
		b.ownBytes.Add(int64(byteCount))
		b.endpointBytes.Add(int64(byteCount))
	}
	return byteCount, err
}

func (b *chargedBody) Close() error {
	err := b.ReadCloser.Close()
	b.endpointBytes.Add(-b.ownBytes.Swap(0))
	return err
}
