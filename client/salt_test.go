package client

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSaltDependsOnlyOnTheKeyAndTheProposal(t *testing.T) {
	t.Parallel()
	signRequest := func(resource string) *pb.SubmitRequest {
		c := startValidators(t, &mockValidator{log: newMockLog(), behavior: answerHonestly})
		return require.Value(c.SignRequest(newRequest(resource), false))
	}
	first, repeated, other := signRequest("a"), signRequest("a"), signRequest("b")
	if !bytes.Equal(first.GetSalt(), repeated.GetSalt()) || bytes.Equal(first.GetSalt(), other.GetSalt()) ||
		!bytes.Equal(first.GetSignedProposal().GetSaltDigest(), signing.HashSalt(first.GetSalt())) {
		t.Errorf("the salts are %x, %x and %x, expected only the first two to be equal and signed",
			first.GetSalt(), repeated.GetSalt(), other.GetSalt())
	}
}

func TestSaltIsOmittedOnlyIfAnHonestValidatorIsBeforeVersion6(t *testing.T) {
	t.Parallel()
	for oldCount, expectsSalt := range map[int]bool{1: true, 4: false} {
		var hasOmittedSalt atomic.Bool
		shared := newMockLog()
		validators := make([]*mockValidator, 4)
		for index := range validators {
			validators[index] = &mockValidator{log: shared}
			if index < oldCount {
				validators[index].version = new("5")
			}
			validators[index].behavior = func(_ context.Context, request any, answer func() (any, error)) (any, error) {
				if submitted, isSubmit := request.(*pb.SubmitRequest); isSubmit && len(submitted.GetSalt()) == 0 {
					hasOmittedSalt.Store(true)
				} else if isSubmit && index < oldCount {
					return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the signature does not verify"))
				}
				return answer()
			}
		}
		require.NoError(t, getError(startValidators(t, validators...).Submit(newContext(t, testTimeout), newRequest("a"))))
		if hasOmittedSalt.Load() == expectsSalt {
			t.Errorf("with %d old validators, the salt was omitted: %t", oldCount, hasOmittedSalt.Load())
		}
	}
}
