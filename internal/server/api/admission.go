package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxQueryBytes bounds the body of every request except Submit, JudgeCase and SubmitAction.
const maxQueryBytes = 384 << 10

// maxActionRequestBytes leaves room for the largest governance action in JSON.
const maxActionRequestBytes = 2 * governance.MaxActionWithReceiptBytes

// allowedRoles lists for each procedure the roles of which a client needs one.
var allowedRoles = map[string][]pb.Role{
	declogv1connect.DecisionServiceSubmitProcedure:           {pb.Role_ROLE_PROPOSER},
	declogv1connect.DecisionServiceGetDecisionProcedure:      {pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceReadLogProcedure:          {pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceSearchProcedure:           {pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceListEscalationsProcedure:  {pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceGetEvidenceProcedure:      {pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceGetEvidenceBatchProcedure: {pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceReadBallotsProcedure:      {pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceGetRationaleProcedure:     {pb.Role_ROLE_READER},
	declogv1connect.DecisionServiceGetStatusProcedure:        {pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR},
	declogv1connect.DecisionServiceGetConfigurationProcedure: {pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR},
	declogv1connect.DecisionServiceProveConsistencyProcedure: {pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR, pb.Role_ROLE_EXECUTOR},
	declogv1connect.DecisionServiceSubmitActionProcedure:     {pb.Role_ROLE_OPERATOR, pb.Role_ROLE_PROPOSER, pb.Role_ROLE_EXECUTOR},
	declogv1connect.DecisionServiceSubmitClaimProcedure:      {pb.Role_ROLE_PROPOSER, pb.Role_ROLE_EXECUTOR},
	declogv1connect.DecisionServiceSetFaultsProcedure:        {pb.Role_ROLE_OPERATOR},
	declogv1connect.DecisionServiceJudgeCaseProcedure:        {pb.Role_ROLE_OPERATOR},
	declogv1connect.DecisionServiceGetJudgeReportProcedure:   {pb.Role_ROLE_READER},

	declogv1connect.DecisionServiceGetDecisionTimingProcedure: {pb.Role_ROLE_READER},
}

// getMaxRequestBytes leaves room for a largest bundle in base64, its manifest and the proposal.
func getMaxRequestBytes(log *genesis.Log) int64 {
	return int64(log.Parameters.GetMaxBundleBytes())/3*4 + 1<<20
}

// caller is the authenticated origin of a request.
type caller struct {
	client *genesis.Client
	// state is the governance state in which client was found.
	state     governance.State
	lease     *lease
	procedure string
	// checkAccess repeats the check of the key and the role, which governance may have revoked.
	checkAccess func(context.Context) error
	// sendProgress sends an interim response.
	sendProgress func(rpc.Progress)
}

type callerKey struct{}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// admission refuses requests by role, size and load before their body is read.
type admission struct {
	config      Config
	barrier     *readBarrier
	limiter     *limiter
	next        http.Handler
	errorWriter *connect.ErrorWriter
}

func newAdmission(config Config, barrier *readBarrier, next http.Handler, errorWriter *connect.ErrorWriter) *admission {
	requestBytes, transferBytes := getMaxRequestBytes(config.Log), config.getMemoryBytes()/transferDivisor
	// A client may send two largest requests at once if the memory budget has room for them, and otherwise one beside small ones.
	perClient := usage{requestCount: 16384, byteCount: max(min(2*requestBytes, transferBytes), requestBytes+smallRequestsBytes, 32<<20)}
	limiter := newLimiter(perClient)
	// One client at its limit leaves room for a largest request of another, as far as the largest bundles in progress leave memory for that.
	spareBytes := config.getMemoryBytes() - (bundleMemoryFactor-1+concurrentPushCount)*int64(config.Log.Parameters.GetMaxBundleBytes())
	sharedBytes := max(min(perClient.byteCount+requestBytes, spareBytes), perClient.byteCount+smallRequestsBytes)
	limiter.totalLimit.byteCount = min(limiter.totalLimit.byteCount, max(transferBytes, sharedBytes))
	return &admission{config: config, barrier: barrier, limiter: limiter, next: next, errorWriter: errorWriter}
}

func (a *admission) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	// A successor has the keys and addresses of its predecessor. For a client of another log it is unreachable, and no witness of anything.
	if expected := request.Header.Get(rpc.LogIDHeader); expected != "" && expected != a.config.Log.ID.String() {
		_ = a.errorWriter.Write(response, request, newError(connect.CodeUnavailable, "the server has log %s, but the client's genesis is that of log %.64s", a.config.Log.ID, expected))
		return
	}
	if epoch := a.config.Log.GetEpoch(); epoch > genesis.Epoch {
		response.Header().Set(rpc.EpochHeader, strconv.FormatUint(epoch, 10))
	}
	response.Header().Set(rpc.ProtocolVersionHeader, strconv.Itoa(signing.ProtocolVersion))
	if request.URL.Path == declogv1connect.DecisionServiceGetEpochsProcedure {
		response.Header().Set(rpc.ClockHeader, strconv.FormatInt(time.Now().UnixMilli(), 10))
	}
	if request.Method == http.MethodHead {
		response.Header().Set(rpc.LogIDHeader, a.config.Log.ID.String())
	}
	if err := a.serveAdmitted(response, request); err != nil {
		if err = convertError(err); deferCall(request.Context(), err) {
			return
		}
		a.config.reportRequest(request.URL.Path, err, 0)
		_ = a.errorWriter.Write(response, request, err) // It fails only if the client is gone.
	}
}

// authorizeRequest applies the configuration in force, because a connection outlives its handshake.
// It refuses only after a read barrier, because the validator may not have executed a registration yet.
func (a *admission) authorizeRequest(ctx context.Context, publicKey []byte, procedure string) (caller, error) {
	authorized, err := a.checkRoles(publicKey, procedure)
	if err == nil || connect.CodeOf(err) != connect.CodePermissionDenied {
		return authorized, err
	}
	if barrierErr := a.barrier.waitUntilCurrent(ctx); barrierErr != nil {
		return caller{}, newUnconfirmedError(err, barrierErr)
	}
	return a.checkRoles(publicKey, procedure)
}

func (a *admission) checkRoles(publicKey []byte, procedure string) (caller, error) {
	client, state, hasView := findCaller(a.config, publicKey)
	roles, isKnown := allowedRoles[procedure]
	isEpochRequest := procedure == declogv1connect.DecisionServiceGetEpochsProcedure
	switch {
	case isEpochRequest && !isKeyRefused(a.config, publicKey): // Validators call it too.
		return caller{client: cmp.Or(client, &genesis.Client{}), state: state}, nil
	case !isKnown && !isEpochRequest:
		return caller{}, newError(connect.CodeUnimplemented, "unknown procedure %q", procedure)
	case slices.ContainsFunc(roles, client.HasRole), client.IsReviewer() && slices.Contains(reviewerProcedures, procedure):
		return caller{client: client, state: state}, nil
	case !hasView:
		return caller{}, errRecovering
	case client == nil:
		return caller{}, newError(connect.CodePermissionDenied, "key %x is not the key of a registered client", publicKey)
	default:
		return caller{}, newError(connect.CodePermissionDenied, "client %q has none of the roles %v", client.Name, roles)
	}
}

func (a *admission) serveAdmitted(response http.ResponseWriter, request *http.Request) error {
	publicKey, procedure := identity.GetPeerKey(request.TLS), request.URL.Path
	authorized, err := a.authorizeRequest(request.Context(), publicKey, procedure)
	if err != nil {
		return err
	}
	if err := rpc.CheckVersion(procedure, "client", getClientVersion(request.Header), rpc.MinClientVersion); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err) // Every release takes this code as final, and shows the text.
	}
	client := authorized.client
	checkAccess := func(ctx context.Context) error {
		current, err := a.authorizeRequest(ctx, publicKey, procedure)
		if err == nil && client.HasRole(pb.Role_ROLE_READER) && !current.client.HasRole(pb.Role_ROLE_READER) {
			// The handler has skipped the check of ownership, which a retry makes.
			return newError(connect.CodeUnavailable, "client %q lost the reader role during the request", client.Name)
		}
		if err == nil && !hasSameTeams(client, current.client) {
			return newError(connect.CodeUnavailable, "the teams of %q changed during the request", client.Name)
		}
		return err
	}

	isSubmit := request.URL.Path == declogv1connect.DecisionServiceSubmitProcedure
	maxBytes := int64(maxQueryBytes)
	if isSubmit || request.URL.Path == declogv1connect.DecisionServiceJudgeCaseProcedure {
		maxBytes = getMaxRequestBytes(a.config.Log)
	} else if request.URL.Path == declogv1connect.DecisionServiceSubmitActionProcedure {
		maxBytes = maxActionRequestBytes
	}
	if request.ContentLength > maxBytes {
		return newBodyTooLargeError(maxBytes)
	}
	if isSubmit {
		if err := a.checkSubmission(client.Name, request.ContentLength/4*3); err != nil { // JSON has the bundle in base64.
			return err
		}
	}

	ctx, cancel := context.WithTimeout(request.Context(), maxRequestTime)
	defer cancel()
	lease, err := a.limiter.acquireLease(client.Name, max(request.ContentLength, 0), func() {
		controller, past := http.NewResponseController(response), time.Unix(1, 0)
		_, _ = controller.SetReadDeadline(past), controller.SetWriteDeadline(past) // They fail only if the client is gone.
		cancel()
	})
	if err != nil {
		return err
	}
	defer lease.close()
	// Only an action may have so many fields that concurrent decoding alone would exhaust the memory.
	isAction := procedure == declogv1connect.DecisionServiceSubmitActionProcedure
	if isAction && request.ContentLength > 0 {
		if err := lease.reserveBytes(rpc.EstimateDecodedActionBytes(request.ContentLength)); err != nil {
			return err
		}
	}
	request = request.WithContext(context.WithValue(ctx, callerKey{}, caller{
		client: client, state: authorized.state, lease: lease, procedure: procedure, checkAccess: checkAccess,
		sendProgress: func(progress rpc.Progress) { rpc.SendProgress(response, request, progress) },
	}))
	if request.ContentLength < 0 { // gRPC declares no length. net/http enforces a declared one.
		request.Body = &meteredBody{ReadCloser: request.Body, lease: lease, maxBytes: maxBytes, isAction: isAction}
	}
	if request.ContentLength < 0 && isSubmit || request.ContentLength > maxQueryBytes {
		lease.recordUpload(0, false)
		request.Body = &timedBody{ReadCloser: request.Body, lease: lease}
	}
	a.next.ServeHTTP(response, request)
	return nil
}

// checkSubmission returns the error that would follow the upload and the scan of a bundle of at least bundleBytes.
func (a *admission) checkSubmission(clientName string, bundleBytes int64) error {
	if err := a.config.checkBundleFits(bundleBytes); err != nil {
		return err
	}
	backend, _, err := getView(a.config)
	if err != nil {
		return err
	}
	return backend.Replica.GetIngress().CheckSubmission(clientName, bundleBytes, load.NoTimeout) // Only the handler knows the timeout.
}

func newBodyTooLargeError(maxBytes int64) error {
	return newError(connect.CodeInvalidArgument, "request body exceeds the limit of %d bytes", maxBytes)
}

// timedBody reports the progress of an upload to its lease.
type timedBody struct {
	io.ReadCloser
	lease *lease
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.lease.recordUpload(byteCount, err != nil)
	return byteCount, err
}

// meteredBody charges a body of unknown length to its lease as it arrives.
type meteredBody struct {
	io.ReadCloser
	lease               *lease
	readBytes, maxBytes int64
	isAction            bool
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.readBytes += int64(byteCount); b.readBytes > b.maxBytes {
		return 0, newBodyTooLargeError(b.maxBytes)
	}
	if leaseErr := b.lease.addBytes(int64(byteCount)); leaseErr != nil {
		return 0, leaseErr
	}
	if b.isAction && byteCount > 0 {
		if leaseErr := b.lease.reserveBytes(rpc.EstimateDecodedActionBytes(b.readBytes)); leaseErr != nil {
			return 0, leaseErr
		}
	}
	return byteCount, err
}
