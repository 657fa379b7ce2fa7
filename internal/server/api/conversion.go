package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// conversionReportTimeout lets a short conversion end, and its report be finalized.
	conversionReportTimeout = 6 * time.Second
	conversionPollInterval  = 100 * time.Millisecond
)

// checkConversion applies the ledger's rule before the action is ordered, so that the refusal is final and names its cause.
func checkConversion(ctx context.Context, backend *Backend, action *ingress.Action, request *pb.SubmitActionRequest) error {
	body := request.GetSignedAction().GetAction()
	if action.DecidedIndex != nil || body.GetRedaction() == nil && action.NextLog.GetEpoch() == backend.Log.GetEpoch() {
		return nil
	}
	for deadline := time.Now().Add(conversionReportTimeout); ; time.Sleep(conversionPollInterval) {
		names, err := callOnLoop(ctx, backend, func(done func([]string, error)) {
			done(backend.Replica.GetStatus().GetArchive().GetUnconvertedValidators(), nil)
		})
		if err != nil {
			return err
		}
		if err = ledger.CheckConversion(body, action.NextLog, names); err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
}
