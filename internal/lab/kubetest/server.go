// Package kubetest runs etcd and a real kube-apiserver for tests. It runs no controllers, so an object has only the state that a test gives it.
package kubetest

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
)

const startTimeout = 3 * time.Minute

// Server is an API server on loopback with RBAC.
type Server struct {
	// URL is also the OIDC issuer of the tokens of service accounts. Its discovery document and keys need no credentials.
	URL string
	// CAFile has the authority of the server's certificate. TokenFile and Kubeconfig have the credentials of the administrator "admin".
	CAFile, TokenFile, Kubeconfig string
	// SigningKey signs the tokens of service accounts.
	SigningKey *rsa.PrivateKey
	// Client trusts CAFile, and sends no credentials.
	Client *http.Client

	token, impersonatedUser string
}

// Impersonate returns a handle whose requests have the user name and the administrator's permissions.
func (s *Server) Impersonate(user string) *Server {
	handle := *s
	handle.impersonatedUser = user
	return &handle
}

// Start returns a server that is ready, and stops it at the end of the test. etcd and kube-apiserver must be on PATH.
func Start(t testing.TB, apiServerFlags ...string) *Server {
	directory, port := t.TempDir(), require.Value(ports.Reserve(1))
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	s := &Server{
		URL: fmt.Sprint("https://127.0.0.1:", port), CAFile: filepath.Join(directory, "apiserver.crt"),
		SigningKey: require.Value(rsa.GenerateKey(rand.Reader, 2048)), token: rand.Text(),
	}
	s.TokenFile = writeFile("token", s.token)
	s.Kubeconfig = writeFile("kubeconfig", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": %q, "certificate-authority": %q}}], "users": [{"name": "admin", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}]}`, s.URL, s.CAFile, s.token))
	keyPath := writeFile("signing.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(s.SigningKey)})))

	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	etcdURL, peerURL := fmt.Sprint("http://127.0.0.1:", require.Value(ports.Reserve(1))), fmt.Sprint("http://127.0.0.1:", require.Value(ports.Reserve(1)))
	startProcess(t, directory, cancel, "etcd", "--data-dir=etcd", "--unsafe-no-fsync", "--listen-client-urls="+etcdURL, "--advertise-client-urls="+etcdURL,
		"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
	startProcess(t, directory, cancel, "kube-apiserver", append([]string{"--etcd-servers=" + etcdURL, "--cert-dir=" + directory, fmt.Sprint("--secure-port=", port),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/24",
		"--authorization-mode=RBAC", "--token-auth-file=" + writeFile("tokens.csv", s.token+",admin,admin,system:masters\n"),
		"--service-account-issuer=" + s.URL, "--service-account-jwks-uri=" + s.URL + "/openid/v1/jwks",
		"--service-account-key-file=" + keyPath, "--service-account-signing-key-file=" + keyPath,
		"--disable-admission-plugins=StorageObjectInUseProtection", // No controller would remove its finalizers.
	}, apiServerFlags...)...)

	authorities := x509.NewCertPool()
	waitUntil(ctx, t, "the server's certificate", func() bool {
		certificates, _ := os.ReadFile(s.CAFile)
		return authorities.AppendCertsFromPEM(certificates)
	})
	s.Client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, ForceAttemptHTTP2: true}, Timeout: startTimeout}
	t.Cleanup(s.Client.CloseIdleConnections)
	s.waitForPaths(ctx, t, "/readyz", "/api/v1/namespaces/default")
	s.Create(t, "/apis/rbac.authorization.k8s.io/v1/clusterrolebindings", `{"metadata": {"name": "oidc-discovery"},
		"roleRef": {"kind": "ClusterRole", "name": "system:service-account-issuer-discovery"}, "subjects": [{"kind": "Group", "name": "system:unauthenticated"}]}`)
	s.installSnapshotTypes(ctx, t)
	waitUntil(ctx, t, "anonymous access to the issuer's keys", func() bool {
		response, err := s.Client.Get(s.URL + "/openid/v1/jwks")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return s
}

// startProcess calls onExit once the program has ended. A test that fails prints the end of the program's output.
func startProcess(t testing.TB, directory string, onExit func(), program string, arguments ...string) {
	output := require.Value(os.Create(filepath.Join(directory, program+".log")))
	defer output.Close()
	process, exited := exec.Command(program, arguments...), make(chan struct{})
	process.Dir, process.Stdout, process.Stderr = directory, output, output
	require.NoError(t, process.Start())
	go func() {
		_ = process.Wait() // It reports the signal.
		onExit()
		close(exited)
	}()
	t.Cleanup(func() {
		_ = process.Process.Kill()
		if <-exited; t.Failed() {
			text, _ := os.ReadFile(output.Name())
			t.Logf("output of %s:\n%s", program, text[max(len(text)-2000, 0):])
		}
	})
}

func waitUntil(ctx context.Context, t testing.TB, subject string, isReady func() bool) {
	for !isReady() {
		select {
		case <-ctx.Done():
			t.Fatalf("etcd or kube-apiserver exited or timed out during the wait for %s", subject)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (s *Server) waitForPaths(ctx context.Context, t testing.TB, paths ...string) {
	for _, path := range paths {
		waitUntil(ctx, t, path, func() bool {
			status, _ := s.Send(http.MethodGet, path, "")
			return status == http.StatusOK
		})
	}
}

// Send makes a request as the administrator. The body of a PATCH is a JSON merge patch. Without a response it returns 0 and the error's text.
func (s *Server) Send(method, path, body string) (status int, responseBody string) {
	request := require.Value(http.NewRequest(method, s.URL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.token)
	if s.impersonatedUser != "" {
		request.Header.Set("Impersonate-User", s.impersonatedUser)
		request.Header.Set("Impersonate-Group", "system:masters")
	}
	if request.Header.Set("Content-Type", "application/json"); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
		if request.URL.Query().Has("fieldManager") { // Server-side apply.
			request.Header.Set("Content-Type", "application/apply-patch+yaml")
		}
	}
	response, err := s.Client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

// RequireSuccess is Send, and fails the test unless the status is 2xx.
func (s *Server) RequireSuccess(t testing.TB, method, path, body string) string {
	t.Helper()
	status, response := s.Send(method, path, body)
	if status/100 != 2 {
		t.Fatalf("%s %s: status %d: %s", method, path, status, response)
	}
	return response
}

// Create posts an object to the collection at path, and returns the stored object.
func (s *Server) Create(t testing.TB, path, object string) string {
	t.Helper()
	return s.RequireSuccess(t, http.MethodPost, path, object)
}

func (s *Server) createIfAbsent(t testing.TB, path, name string) {
	t.Helper()
	if status, response := s.Send(http.MethodPost, path, fmt.Sprintf(`{"metadata": {"name": %q}}`, name)); status != http.StatusCreated && status != http.StatusConflict {
		t.Fatalf("POST %s: status %d: %s", path, status, response)
	}
}

// CreateToken returns an OIDC token of the service account. It creates the account and its namespace if they are absent.
func (s *Server) CreateToken(t testing.TB, namespace, serviceAccount, audience string) string {
	t.Helper()
	path := "/api/v1/namespaces/" + namespace + "/serviceaccounts"
	s.createIfAbsent(t, "/api/v1/namespaces", namespace)
	s.createIfAbsent(t, path, serviceAccount)
	return gjson.Get(s.Create(t, path+"/"+serviceAccount+"/token", fmt.Sprintf(`{"spec": {"audiences": [%q]}}`, audience)), "status.token").Str
}
