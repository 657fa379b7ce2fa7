package gateway

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"time"
)

// Config is the content of gateway.toml. docs/guide/gateway.md describes each key.
type Config struct {
	// Directory is the base of the relative paths, and the working directory of the commands.
	Directory string `toml:"-"`

	Client          string `toml:"client"`
	AllowSimulation bool   `toml:"allow_simulation"`

	Listen             string `toml:"listen"`
	TLSCertificateFile string `toml:"tls_certificate_file"`
	TLSKeyFile         string `toml:"tls_key_file"`
	AllowPlaintext     bool   `toml:"allow_plaintext"`

	WaitSeconds            float64 `toml:"wait_seconds"`
	UpstreamTimeoutSeconds float64 `toml:"upstream_timeout_seconds"`
	Limits                 Limits  `toml:"limits"`

	Issuers    map[string]IssuerConfig     `toml:"issuers"`
	Tokens     map[string]TokenConfig      `toml:"tokens"`
	MCP        map[string]ServerConfig     `toml:"mcp"`
	HTTP       map[string]ServerConfig     `toml:"http"`
	Kubernetes map[string]KubernetesConfig `toml:"kubernetes"`
}

// Limits apply to each caller at each instance.
type Limits struct {
	CallsPerSecond  float64 `toml:"calls_per_second"`
	ConcurrentCalls int     `toml:"concurrent_calls"`
}

// IssuerConfig accepts the ID tokens of one OIDC issuer.
type IssuerConfig struct {
	URL      string `toml:"url"`
	Audience string `toml:"audience"`
	CAFile   string `toml:"ca_file"`
	// TokenFile has the bearer token with which the gateway reads the issuer's discovery document and keys.
	TokenFile string `toml:"token_file"`
	// Subject and Scope are CEL expressions over claims.
	Subject string `toml:"subject"`
	Scope   string `toml:"scope"`
}

// TokenConfig accepts one static bearer token.
type TokenConfig struct {
	File  string   `toml:"file"`
	Scope []string `toml:"scope"`
}

// ServerConfig describes an upstream MCP or HTTP server.
type ServerConfig struct {
	Command     []string              `toml:"command"`
	Environment map[string]string     `toml:"environment"`
	URL         string                `toml:"url"`
	CAFile      string                `toml:"ca_file"`
	TokenFile   string                `toml:"token_file"`
	Headers     map[string]string     `toml:"headers"`
	ReadOnly    []string              `toml:"read_only"`
	Tools       map[string]ToolConfig `toml:"tools"`
	// SecretPath states whether the path of URL is a credential. It is required if that path has a token.
	SecretPath *bool `toml:"secret_path"`
}

// ToolConfig maps the calls of one tool to changes.
type ToolConfig struct {
	// Route is a pattern of http.ServeMux, for the tool of an HTTP server.
	Route  string `toml:"route"`
	Action string `toml:"action"`
	// Resource and Content are CEL expressions over arguments and caller.
	Resource string `toml:"resource"`
	Content  string `toml:"content"`
}

// KubernetesConfig describes a cluster whose API server calls the admission webhook.
type KubernetesConfig struct {
	// APIServer is the name of the only caller that may send admission reviews.
	APIServer string `toml:"api_server"`
	// RequestTimeoutSeconds is the API server's --request-timeout, or 0 for its default.
	RequestTimeoutSeconds float64 `toml:"request_timeout_seconds"`
}

// BuildDefaultConfig returns the values of the keys that a file in directory omits.
func BuildDefaultConfig(directory string) Config {
	return Config{
		Directory: directory, Client: "client.toml", Listen: "127.0.0.1:8470", WaitSeconds: 20, UpstreamTimeoutSeconds: 300,
		Limits: Limits{CallsPerSecond: 50, ConcurrentCalls: 64},
	}
}

// ResolvePath returns a path of the configuration as one that the process can open. An empty path stays empty.
func (c *Config) ResolvePath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.Directory, path)
}

const maxTimeoutSeconds = 3600

func (c *Config) validateSettings() error {
	host, _, err := net.SplitHostPort(c.Listen)
	switch {
	case err != nil:
		return fmt.Errorf("listen: %w", err)
	case (c.TLSCertificateFile == "") != (c.TLSKeyFile == ""):
		return errors.New("expected both tls_certificate_file and tls_key_file, or neither")
	case c.TLSKeyFile == "" && !isLoopback(host) && !c.AllowPlaintext:
		return fmt.Errorf("listen is %q, which would receive tokens without TLS; set tls_certificate_file and tls_key_file, or allow_plaintext behind a TLS proxy", c.Listen)
	case !(c.WaitSeconds > 0 && c.WaitSeconds <= maxTimeoutSeconds):
		return fmt.Errorf("wait_seconds is %v, expected more than 0 and at most %d", c.WaitSeconds, maxTimeoutSeconds)
	case !(c.UpstreamTimeoutSeconds > 0 && c.UpstreamTimeoutSeconds <= maxTimeoutSeconds):
		return fmt.Errorf("upstream_timeout_seconds is %v, expected more than 0 and at most %d", c.UpstreamTimeoutSeconds, maxTimeoutSeconds)
	case !(c.Limits.CallsPerSecond > 0) || c.Limits.ConcurrentCalls < 1:
		return fmt.Errorf("limits has calls_per_second %v and concurrent_calls %d, expected positive values", c.Limits.CallsPerSecond, c.Limits.ConcurrentCalls)
	case len(c.Issuers)+len(c.Tokens) == 0:
		return errors.New("no caller could authenticate: expected a table [issuers.NAME] or [tokens.NAME]")
	case len(c.MCP)+len(c.HTTP)+len(c.Kubernetes) == 0:
		return errors.New("expected a table [mcp.NAME], [http.NAME] or [kubernetes.NAME]")
	}
	return nil
}

var tableNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// visitTables calls visit for each table [section.NAME], and names that table in an error.
func visitTables[T any](section string, tables map[string]T, visit func(name string, table T) error) error {
	for name, table := range tables {
		if !tableNamePattern.MatchString(name) {
			return fmt.Errorf("[%s] has the name %q, expected 1 to 63 letters, digits, '_', '.' or '-'", section, name)
		}
		if err := visit(name, table); err != nil {
			return fmt.Errorf("[%s.%s]: %w", section, name, err)
		}
	}
	return nil
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
