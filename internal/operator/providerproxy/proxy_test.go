package providerproxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/zclconf/go-cty/cty"
	ctymsgpack "github.com/zclconf/go-cty/cty/msgpack"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// TestMain is also a provider of protocol version 6, which creates a file in its working directory for each method that is called.
func TestMain(m *testing.M) {
	if os.Getenv("TF_PLUGIN_MAGIC_COOKIE") == "" {
		os.Exit(m.Run())
	}
	listener := require.Value(net.Listen("unix", filepath.Join(os.Getenv("PLUGIN_UNIX_SOCKET_DIR"), fmt.Sprint("plugin", os.Getpid()))))
	fmt.Printf("1|6|unix|%s|grpc|\n", listener.Addr())
	server := &http.Server{Protocols: newProtocols(), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connect.NewUnaryHandlerSimple(request.URL.Path, func(_ context.Context, message *emptypb.Empty) (*emptypb.Empty, error) {
			if path.Dir(request.URL.Path) != "/tfplugin6.Provider" {
				return nil, errors.ErrUnsupported
			}
			state := rawproto.GetField(message.ProtoReflect().GetUnknown(), plannedStateField)
			response := rawproto.EncodeField(stateField, state)
			if bytes.HasPrefix(rawproto.GetField(message.ProtoReflect().GetUnknown(), typeNameField), []byte("failing")) {
				response = append(response, encodeRefusal(errors.New("access denied"))...)
			}
			return wrapMessage(response), os.WriteFile(path.Base(request.URL.Path), nil, 0o600)
		}).ServeHTTP(writer, request)
	})}
	panic(server.Serve(listener))
}

func encodeValue(value cty.Value, valueType cty.Type) []byte {
	return rawproto.EncodeField(messagePackField, require.Value(ctymsgpack.Marshal(value, valueType)))
}

func TestOnlyPermittedCallsReachTheProvider(t *testing.T) {
	directory, workingDirectory := require.Value(os.MkdirTemp("", "")), t.TempDir() // A socket needs a short path.
	defer os.RemoveAll(directory)
	provider := terraform.InstalledProvider{Address: "example/example", Executable: require.Value(os.Executable()), WorkingDirectory: workingDirectory}
	proxy := require.Value(Start([]terraform.InstalledProvider{provider}, directory, func(_ context.Context, write *terraform.Write, forward Forward) error {
		if write.Type != "permitted" {
			return errors.New("no certificate")
		}
		if newState, isApplied := forward(); !isApplied || newState["name"] != "new" {
			t.Errorf("new state is %v with isApplied = %t, expected the planned state", newState, isApplied)
		}
		return nil
	}, nil))
	defer proxy.Close()
	client := &process{version: 6, client: newSocketClient(filepath.Join(directory, "0"))}
	prior, planned := encodeObject(map[string]any{"name": "old"}), encodeObject(map[string]any{"name": "new"})
	for _, c := range []struct {
		method, resourceType string
		isForwarded          bool
	}{
		{"InvokeAction", "permitted", false}, {"ReadDataSource", "external", false}, {"OpenEphemeralResource", "random_password", false},
		{"ApplyResourceChange", "refused", false}, {"ApplyResourceChange", "permitted", true}, {"PlanResourceChange", "refused", true},
	} {
		response, err := client.callMethod(t.Context(), c.method, slices.Concat(rawproto.EncodeField(typeNameField, []byte(c.resourceType)),
			rawproto.EncodeField(inputField, prior), rawproto.EncodeField(plannedStateField, planned), rawproto.EncodeField(configField, planned)))
		if diagnostic := findError(response, applyDiagnosticsField); diagnostic != nil {
			if err = diagnostic; rawproto.GetField(response, stateField) != nil { // V5-83
				t.Errorf("%+v: the refusal has a state, which would get new marks", c)
			}
		}
		if _, statErr := os.Stat(filepath.Join(workingDirectory, c.method)); (statErr == nil) != c.isForwarded || (err == nil) != c.isForwarded {
			t.Errorf("%+v: reached the provider: %t, with error %v", c, statErr == nil, err)
		}
	}
}

// V5-83.
func TestFailedWriteOfAMarkedObjectReturnsNoState(t *testing.T) {
	directory := require.Value(os.MkdirTemp("", ""))
	defer os.RemoveAll(directory)
	provider := terraform.InstalledProvider{Address: "example/example", Executable: require.Value(os.Executable()), WorkingDirectory: t.TempDir()}
	proxy := require.Value(Start([]terraform.InstalledProvider{provider}, directory, func(_ context.Context, write *terraform.Write, forward Forward) error {
		write.HasMarkedPrior = write.Type != "failing_unmarked"
		forward()
		return nil
	}, nil))
	defer proxy.Close()
	client, state := &process{version: 6, client: newSocketClient(filepath.Join(directory, "0"))}, encodeObject(map[string]any{"name": "a"})
	for resourceType, hasState := range map[string]bool{"failing": false, "failing_unmarked": true, "succeeding": true} {
		response := require.Value(client.callMethod(t.Context(), "ApplyResourceChange", slices.Concat(rawproto.EncodeField(typeNameField, []byte(resourceType)),
			rawproto.EncodeField(inputField, state), rawproto.EncodeField(plannedStateField, state), rawproto.EncodeField(configField, state))))
		err := findError(response, applyDiagnosticsField)
		if (rawproto.GetField(response, stateField) != nil) != hasState || (err == nil) != (resourceType == "succeeding") {
			t.Errorf("response for %s is %q, expected a state: %t", resourceType, response, hasState)
		}
	}
}

func TestValuesDecodeAsInAPlan(t *testing.T) {
	value := cty.ObjectVal(map[string]cty.Value{
		"numbers": cty.ListVal([]cty.Value{cty.NumberIntVal(-1), cty.NumberIntVal(200), cty.NumberIntVal(65535), cty.NumberFloatVal(0.5)}),
		"unknown": cty.DynamicVal, "refined": cty.UnknownVal(cty.String).RefineNotNull(), "null": cty.NullVal(cty.String),
		"tags": cty.MapVal(map[string]cty.Value{"a": cty.True}),
	})
	expected := map[string]any{
		"numbers": []any{-1.0, 200.0, 65535.0, 0.5}, "unknown": terraform.GetUnknownValue(), "refined": terraform.GetUnknownValue(), "null": nil, "tags": map[string]any{"a": true},
	}
	for _, valueType := range []cty.Type{value.Type(), cty.DynamicPseudoType} {
		if actual, err := decodeObject(encodeValue(value, valueType)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("object is %v with error %v, expected %v", actual, err, expected)
		}
	}
	if _, err := decodeObject(rawproto.EncodeField(2, []byte("{}"))); err == nil {
		t.Error("a value in JSON decodes as null, which would make its write a deletion")
	}
}
