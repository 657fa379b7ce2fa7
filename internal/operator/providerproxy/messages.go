package providerproxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/terraform"
)

// Field numbers that tfplugin5.proto and tfplugin6.proto share.
const (
	// Requests. inputField is prior_state in ApplyResourceChange, current_state in ReadResource and config in ReadDataSource.
	typeNameField, inputField      protowire.Number = 1, 2
	plannedStateField, configField protowire.Number = 3, 4
	// UpgradeResourceState and its RawState.
	rawStateField, jsonField protowire.Number = 3, 1
	// Responses.
	stateField, readDiagnosticsField protowire.Number = 1, 2
	applyDiagnosticsField            protowire.Number = 3
	// Diagnostic and DynamicValue.
	severityField, summaryField, detailField protowire.Number = 1, 2, 3
	messagePackField                         protowire.Number = 1
)

const errorSeverity = 1

// decodeWrite takes a request of ApplyResourceChange.
func (p *process) decodeWrite(ctx context.Context, request []byte) (write *terraform.Write, err error) {
	write = &terraform.Write{Provider: p.address, Type: string(rawproto.GetField(request, typeNameField))}
	for field, object := range map[protowire.Number]*map[string]any{inputField: &write.Prior, plannedStateField: &write.Planned, configField: &write.Config} {
		if *object, err = decodeObject(rawproto.GetField(request, field)); err != nil {
			return nil, fmt.Errorf("decode field %d of ApplyResourceChange: %w", field, err)
		}
	}
	write.ReadObject = func(id string) (map[string]any, error) {
		state := rawproto.GetField(request, inputField)
		if id != "" {
			values := map[string]any{}
			for name := range write.Planned {
				values[name] = nil
			}
			values["id"] = id
			state = encodeObject(values)
		}
		return p.readState(ctx, "ReadResource", write.Type, state)
	}
	write.ReadOtherObject = func(resourceType string, state map[string]any) (map[string]any, error) {
		return p.readPartialState(ctx, resourceType, state)
	}
	if terraform.IsAWSProvider(p.address) {
		write.Account, err = p.readAccount(ctx)
	}
	return write, err
}

// readAccount asks the configured process itself, so the result covers every way to select credentials.
func (p *process) readAccount(ctx context.Context) (string, error) {
	p.accountMutex.Lock()
	defer p.accountMutex.Unlock()
	if p.account != "" {
		return p.account, nil
	}
	identity, err := p.readState(ctx, "ReadDataSource", "aws_caller_identity", encodeObject(map[string]any{"account_id": nil, "arn": nil, "id": nil, "user_id": nil}))
	if err != nil {
		return "", fmt.Errorf("read the provider's account: %w", err)
	}
	if p.account, _ = identity["account_id"].(string); p.account == "" {
		return "", errors.New("the provider's aws_caller_identity has no account_id")
	}
	return p.account, nil
}

// readPartialState reads the object that some attributes identify. UpgradeResourceState adds the other attributes of the provider's schema.
func (p *process) readPartialState(ctx context.Context, resourceType string, values map[string]any) (map[string]any, error) {
	text, err := json.Marshal(values)
	if err != nil {
		return nil, err
	}
	request := slices.Concat(rawproto.EncodeField(typeNameField, []byte(resourceType)), rawproto.EncodeField(rawStateField, rawproto.EncodeField(jsonField, text)))
	response, err := p.callMethod(ctx, "UpgradeResourceState", request)
	if err = cmp.Or(err, findError(response, readDiagnosticsField)); err != nil {
		return nil, err
	}
	return p.readState(ctx, "ReadResource", resourceType, rawproto.GetField(response, stateField))
}

// readState calls ReadResource or ReadDataSource. input is a DynamicValue.
func (p *process) readState(ctx context.Context, method, resourceType string, input []byte) (map[string]any, error) {
	response, err := p.callMethod(ctx, method, slices.Concat(rawproto.EncodeField(typeNameField, []byte(resourceType)), rawproto.EncodeField(inputField, input)))
	if err == nil {
		err = findError(response, readDiagnosticsField)
	}
	if err != nil {
		return nil, err
	}
	return decodeObject(rawproto.GetField(response, stateField))
}

func findError(response []byte, diagnosticsField protowire.Number) error {
	for _, diagnostic := range rawproto.ListFields(response, diagnosticsField) {
		if bytes.Equal(rawproto.GetField(diagnostic, severityField), []byte{errorSeverity}) {
			return fmt.Errorf("%s %s", rawproto.GetField(diagnostic, summaryField), rawproto.GetField(diagnostic, detailField))
		}
	}
	return nil
}

// encodeRefusal answers ApplyResourceChange with an error and no state, so that Terraform keeps the object in its state as it is.
// It would store a returned prior state with the sensitivity marks of the new configuration.
func encodeRefusal(reason error) []byte {
	diagnostic := slices.Concat(protowire.AppendVarint(protowire.AppendTag(nil, severityField, protowire.VarintType), errorSeverity),
		rawproto.EncodeField(summaryField, []byte("declog blocked the write")), rawproto.EncodeField(detailField, []byte(reason.Error())))
	return rawproto.EncodeField(applyDiagnosticsField, diagnostic)
}

// selectDiagnostics returns a response of ApplyResourceChange without its state.
func selectDiagnostics(response []byte) (selected []byte) {
	for _, diagnostic := range rawproto.ListFields(response, applyDiagnosticsField) {
		selected = append(selected, rawproto.EncodeField(applyDiagnosticsField, diagnostic)...)
	}
	return selected
}
