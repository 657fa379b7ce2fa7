package gateway

import (
	"cmp"
	"context"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	admissionv1 "k8s.io/api/admission/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxReviewBytes holds two objects of the API server's limit of 3 MiB.
	maxReviewBytes = 7 << 20
	// defaultRequestTimeoutSeconds is that of kube-apiserver.
	defaultRequestTimeoutSeconds = 60
)

// webhook is the adapter for the validating admission webhook of one Kubernetes cluster.
type webhook struct {
	cluster   string
	apiServer string
	// requestTimeout after an admission, the API server can no longer store its change.
	requestTimeout time.Duration
}

func (g *Gateway) addWebhook(name string, config KubernetesConfig) error {
	issuer, _, hasIssuer := strings.Cut(config.APIServer, ":")
	_, isIssuer := g.config.Issuers[issuer]
	if _, isToken := g.config.Tokens[config.APIServer]; !isToken && (!hasIssuer || !isIssuer) {
		return fmt.Errorf("api_server is %q, expected the NAME of a table [tokens.NAME], or NAME:SUBJECT for a table [issuers.NAME]", config.APIServer)
	}
	timeoutSeconds := cmp.Or(config.RequestTimeoutSeconds, defaultRequestTimeoutSeconds)
	if !(timeoutSeconds > 0 && timeoutSeconds <= maxTimeoutSeconds) {
		return fmt.Errorf("request_timeout_seconds is %v, expected more than 0 and at most %d", timeoutSeconds, maxTimeoutSeconds)
	}
	g.addRoute("kubernetes/"+name, "", &webhook{cluster: name, apiServer: config.APIServer, requestTimeout: convertSeconds(timeoutSeconds)})
	return nil
}

func (w *webhook) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	e := beginExchange(request.Context())
	review, err := w.readReview(e.caller, request)
	if err != nil {
		e.finishExchange(err).writeResponse(response)
		return
	}
	if timeout, err := time.ParseDuration(request.URL.Query().Get("timeout")); err == nil {
		e.waitTime = min(e.waitTime, max(timeout-time.Second, timeout/2)) // The API server rounds the remaining time up to seconds.
	}
	e.caller.name = w.cluster + "/" + review.Request.UserInfo.Username
	verdict := &admissionv1.AdmissionResponse{UID: review.Request.UID}
	if answer := e.finishExchange(w.admitRequest(e, review.Request, verdict)); answer != nil {
		// Clients repeat a request at once after the status 409, so pending has the status of a refusal.
		code := httpStatusCodes[answer.Status]
		if answer.Status != statusThrottled && answer.Status != statusUnavailable {
			code = http.StatusForbidden
		}
		verdict.Result = &metav1.Status{Status: metav1.StatusFailure, Code: int32(code), Message: answer.Error()}
	} else if verdict.Allowed = true; e.authorization != nil {
		verdict.AuditAnnotations = map[string]string{"entry": strconv.FormatUint(e.authorization.Index, 10)}
	} else if e.emergencyID != "" {
		verdict.AuditAnnotations = map[string]string{"emergency": e.emergencyID}
	}
	response.Header().Set("Content-Type", "application/json")
	_ = stdjson.NewEncoder(response).Encode(admissionv1.AdmissionReview{TypeMeta: review.TypeMeta, Response: verdict}) // It fails only if the caller has disconnected.
}

// readReview accepts only the API server, because a review states its user without a proof.
func (w *webhook) readReview(sender caller, request *http.Request) (*admissionv1.AdmissionReview, error) {
	if sender.name != w.apiServer {
		return nil, newAnswer(statusDenied, "caller %q is not the api_server of cluster %q", sender.name, w.cluster)
	}
	body, err := readBody(request, maxReviewBytes)
	if err != nil {
		return nil, err
	}
	review := &admissionv1.AdmissionReview{}
	if err = stdjson.Unmarshal(body, review); err == nil && (review.APIVersion != admissionv1.SchemeGroupVersion.String() || review.Request == nil) {
		err = errors.New("it has another apiVersion, or no request")
	}
	if err != nil {
		return nil, newAnswer(statusInvalid, "the body is not an AdmissionReview of admission.k8s.io/v1: %v", err)
	}
	return review, nil
}

func (w *webhook) admitRequest(e *exchange, request *admissionv1.AdmissionRequest, verdict *admissionv1.AdmissionResponse) error {
	if err := e.admitCaller(); err != nil {
		return err
	}
	mapped, err := mapAdmissionRequest(w.cluster, e.caller, request, noStep)
	if err != nil {
		return err
	}
	if *cmp.Or(request.DryRun, new(false)) {
		verdict.Warnings = []string{"declog does not decide a dry run, so the real request may be refused"}
		return nil
	}
	if mapped != nil {
		step, err := e.checkLaterStep(newReview(w.cluster, request), mapped)
		if err == nil && step != noStep {
			mapped, err = mapAdmissionRequest(w.cluster, e.caller, request, step)
		}
		if err != nil {
			return err
		}
		mapped.isRecurring, mapped.effectTimeout = true, w.requestTimeout
		// A deletion and its steps name their object's UID, so a second admission can have no further effect.
		mapped.isIdempotent = step != noStep || request.Operation == admissionv1.Delete && len(request.OldObject.Raw) > 0
	}
	return e.executeCall(mapped, func(context.Context) (outcome, error) {
		return outcome{kind: pb.ClaimKind_CLAIM_KIND_ENDED, note: "admitted"}, nil
	})
}
