package client

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyValidatorsBeforeVersion4AreRefused(t *testing.T) {
	t.Parallel()
	expectedTexts := map[string]string{"": "an earlier protocol version", "3": "protocol version 3", "4": "", "100": ""}
	for version, expectedText := range expectedTexts {
		ctx, shared := newContext(t, testTimeout), newMockLog("a")
		c := startValidators(
			t,
			&mockValidator{
				log:      shared,
				version:  &version,
				behavior: answerHonestly,
			},
			&mockValidator{log: shared, version: &version, behavior: answerHonestly},
		)
		for _, err := range []error{
			getError(c.GetByIndex(ctx, 0)),
			getError(c.Submit(ctx, newRequest("b"))),
			getError(collectResources(c.Search(ctx, nil, 0))),
			getError(collectResources(c.ReadCurrentLog(ctx, 0))),
			getError(c.GetGovernance(ctx)),
		} {
			if expectedText == "" {
				require.NoError(t, err)
				continue
			}
			require.ErrorIs(t, err, ErrOldValidator)
			require.ErrorContains(t, err, expectedText)
		}
		if expectedText != "" {
			require.ErrorIs(t, getError(c.GetByIndex(ctx, 100)), ErrOldValidator)
		}
	}
}

func TestCurrentValidatorsReplaceAnOldOne(t *testing.T) {
	t.Parallel()
	shared := newMockLog("a")
	stale := &mockValidator{
		log:     newMockLog(),
		version: new(""),
		behavior: func(context.Context, any, func() (any, error)) (any, error) {
			return &pb.SearchResponse{}, nil
		},
	}
	c := startValidators(t, stale, &mockValidator{log: shared, behavior: answerHonestly},
		&mockValidator{log: shared, behavior: answerHonestly}, &mockValidator{log: shared, behavior: answerHonestly})
	if resources, err := collectResources(
		c.Search(newContext(t, testTimeout), nil, 0),
	); resources != "a" ||
		err != nil {
		t.Errorf("found %q with error %v, expected a", resources, err)
	}
}

func TestRefusalOfANewProfileByAnEarlierValidatorNamesTheVersions(t *testing.T) {
	for _, test := range []struct {
		version           string
		derivationVersion uint32
		code              connect.Code
		isExplained       bool
	}{
		{"5", 1, connect.CodeInvalidArgument, true}, {"6", 1, connect.CodeInvalidArgument, false},
		{"5", 0, connect.CodeInvalidArgument, false}, {"5", 1, connect.CodeUnavailable, false},
	} {
		failure := connect.NewWireError(test.code, errors.New("signature is invalid"))
		failure.Meta().Set(rpc.ProtocolVersionHeader, test.version)
		profile := &pb.Profile{DerivationVersion: test.derivationVersion}
		change := &pb.ConfigurationChange{Operations: []*pb.Operation{{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}}}
		err := explainDiscardedFields(failure, &pb.Action{Body: &pb.Action_Change{Change: change}})
		if strings.Contains(err.Error(), "the validator has version 5") != test.isExplained || connect.CodeOf(err) != test.code {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}
