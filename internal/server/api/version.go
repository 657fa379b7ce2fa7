package api

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A client discards the fields that it does not know, computes another hash, and reports a forgery. So a validator
// gives no client an answer with signed data that is newer than that client. See journal/decisions/client-versions.md.

// version5Schema has the numbers of the fields or values of each message and enum that a client of version 5 hashes.
//
//go:embed version5.json
var version5Schema []byte

var loadVersion5Numbers = sync.OnceValue(func() (numbers map[protoreflect.FullName][]int32) {
	if err := json.Unmarshal(version5Schema, &numbers); err != nil {
		panic(fmt.Sprintf("embedded version5.json: %v", err))
	}
	return numbers
})

// getClientVersion returns "" for a Go client before version 5, and the current version for any other program that
// states none. Before version 6, declog's own clients stated none, and only their other headers identify them.
func getClientVersion(header http.Header) string {
	agent := header.Get("User-Agent")
	isGoClient := strings.HasPrefix(agent, "connect-go/") &&
		header.Get("Accept-Encoding") == "identity" // A generated client accepts gzip.
	switch stated := header.Get(rpc.ProtocolVersionHeader); {
	case stated != "":
		return stated
	case (isGoClient || agent == "") && header.Get(rpc.LogIDHeader) != "": // The JavaScript client has no User-Agent.
		return "5"
	case isGoClient:
		return ""
	default:
		return strconv.Itoa(signing.ProtocolVersion)
	}
}

// refuseUnverifiableAnswers returns the interceptor for clients of version 5. It refuses a submission before its
// admission if the configuration is too new, and replaces any answer that turns out to be.
func refuseUnverifiableAnswers() connect.UnaryInterceptorFunc {
	configurationErrors, _ := lru.New[*genesis.Log, error](1) // It fails only for a size below 1.
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if getClientVersion(request.Header()) != "5" {
				return next(ctx, request)
			}
			isWrite := isSubmission(request.Spec().Procedure)
			if log := getCaller(ctx).state.Log; isWrite && log != nil {
				err, isCached := configurationErrors.Get(log)
				if !isCached {
					err = checkVersion5Fields(log.Configuration)
					configurationErrors.Add(log, err)
				}
				if err != nil {
					return nil, newError(
						connect.CodeInvalidArgument,
						"nothing was submitted, because the log's configuration %w",
						err,
					)
				}
			}
			response, err := next(ctx, request)
			if err != nil {
				return nil, err
			}
			switch err := checkVersion5Fields(response.Any().(proto.Message)); {
			case err == nil:
				return response, nil
			case isWrite:
				return nil, newError(
					connect.CodeInvalidArgument,
					"the log has decided the request, but its receipt %w, and repeat the request",
					err,
				)
			default:
				return nil, newError(connect.CodeInvalidArgument, "the answer %w", err)
			}
		}
	}
}

// checkVersion5Fields returns an error that continues a sentence about message, unless a client of version 5 knows
// all that it hashes of it. That includes the encoded entries and ballots.
func checkVersion5Fields(message proto.Message) error {
	requireKnown := func(parent protoreflect.Descriptor, number int32) error {
		if numbers, isHashed := loadVersion5Numbers()[parent.FullName()]; isHashed &&
			!slices.Contains(numbers, number) {
			return fmt.Errorf(
				"has the number %d in %s, which a client of protocol version 5 cannot verify; "+
					"upgrade the client to version %d",
				number,
				parent.Name(),
				signing.ProtocolVersion,
			)
		}
		return nil
	}
	checkEncoded := func(encoded []byte, decoded proto.Message) error {
		if signing.Unmarshal(encoded, decoded) != nil { // The client refuses it for the right reason.
			return nil
		}
		return checkVersion5Fields(decoded)
	}
	return protorange.Range(message.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		field := last.Step.FieldDescriptor()
		if last.Step.Kind() == protopath.ListIndexStep {
			field = path.Index(-2).Step.FieldDescriptor()
		}
		if field == nil {
			return nil
		}
		if err := requireKnown(field.ContainingMessage(), int32(field.Number())); err != nil {
			return err
		}
		switch value := last.Value.Interface().(type) {
		case protoreflect.EnumNumber:
			return requireKnown(field.Enum(), int32(value))
		case []byte:
			switch field.FullName() {
			case "declog.v1.EntryRange.entries":
				return checkEncoded(value, &pb.Entry{})
			case "declog.v1.SignedBallot.body":
				return checkEncoded(value, &pb.Ballot{})
			}
		}
		return nil
	})
}
