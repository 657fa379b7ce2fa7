package api

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// conversionReportTimeout exceeds the interval at which a peer reports the end of its conversion.
	conversionReportTimeout = 6 * time.Second
	conversionPollInterval  = 100 * time.Millisecond
)

// checkConversion refuses an action that could lose rationales from before protocol version 4. A departed validator converts none,
// and a redaction makes the peers withhold the pages from which a validator replaces its lost objects.
func checkConversion(ctx context.Context, backend *Backend, action *ingress.Action, request *pb.SubmitActionRequest) error {
	isRedaction := request.GetSignedAction().GetAction().GetRedaction() != nil
	if action.DecidedIndex != nil || request.GetAbandonsRationales() || !isRedaction && action.NextLog.GetEpoch() == backend.Log.GetEpoch() {
		return nil
	}
	for deadline := time.Now().Add(conversionReportTimeout); ; time.Sleep(conversionPollInterval) {
		names, err := callOnLoop(ctx, backend, func(done func([]string, error)) {
			done(backend.Replica.GetStatus().GetArchive().GetUnconvertedValidators(), nil)
		})
		names = slices.DeleteFunc(names, func(name string) bool {
			_, isContinuing := action.NextLog.FindValidatorByName(name)
			return isContinuing && !isRedaction
		})
		if err != nil || len(names) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return newError(connect.CodeInvalidArgument, "the action could lose rationales, because the validators %q have not reported that they converted those from before the upgrade; "+
				"start them and wait, or give those texts up with abandons_rationales (--abandon-rationales)", names)
		}
	}
}
