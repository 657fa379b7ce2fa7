package notify

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/retryafter"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	minSecretBytes   = 24
	firstRetryDelay  = 250 * time.Millisecond
	maxRetryDelay    = time.Minute
	maxResponseBytes = 64 << 10
)

// httpClient follows no redirect, which would turn the POST into a GET whose success acknowledges nothing.
var httpClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// Webhook posts signed messages to one URL. Its errors omit the URL, which can hold a credential.
type Webhook struct {
	URL    string
	Secret []byte
	// MaxAttempts bounds the requests for one message, and Timeout each of them.
	MaxAttempts int
	Timeout     time.Duration
	Logger      *slog.Logger
}

// ValidateURL accepts HTTPS, and HTTP to a loopback address.
func ValidateURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" {
		return errors.New("value is not an absolute URL")
	}
	isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopback) {
		return fmt.Errorf("scheme is %q, expected https, or http with a loopback address", parsed.Scheme)
	}
	return nil
}

// ReadSecretFile reads a key in base64, with the optional prefix "whsec_".
func ReadSecretFile(path string) ([]byte, error) {
	text, err := textfile.ReadFile(path, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read secret: %w", err)
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), "whsec_"))
	if err != nil || len(secret) < minSecretBytes {
		return nil, fmt.Errorf("secret %s is invalid, expected at least %d random bytes in base64", path, minSecretBytes)
	}
	return secret, nil
}

// deliverMessage returns nil once the receiver has answered with a 2xx status.
func (w Webhook) deliverMessage(ctx context.Context, messageID string, body []byte) error {
	for attempt, backoff := 1, firstRetryDelay; ; attempt, backoff = attempt+1, min(2*backoff, maxRetryDelay) {
		requestedDelay, err := w.postMessage(ctx, messageID, body)
		if err == nil {
			return nil
		}
		if attempt >= w.MaxAttempts || ctx.Err() != nil {
			return fmt.Errorf("%d attempts failed, the last with: %w", attempt, err)
		}
		delay := max(backoff, requestedDelay)
		w.Logger.Warn("delivery failed", "id", messageID, "attempt", attempt, "retry_delay", delay, "error", err)
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (w Webhook) postMessage(ctx context.Context, messageID string, body []byte) (requestedDelay time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return 0, omitURL(err)
	}
	timestamp, signer := strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, w.Secret)
	fmt.Fprintf(signer, "%s.%s.%s", messageID, timestamp, body)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", messageID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(signer.Sum(nil)))
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, omitURL(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // A failure only prevents the reuse of the connection.
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	delay := retryafter.ParseDelay(response.Header, time.Now(), maxRetryDelay)
	return delay, fmt.Errorf("status is %d, expected 2xx", response.StatusCode)
}

func omitURL(err error) error {
	if wrapper, hasURL := errors.AsType[*url.Error](err); hasURL {
		return wrapper.Err
	}
	return err
}
