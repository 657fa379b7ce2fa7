package gateway

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const certificateReloadInterval = time.Minute

// newServerTLSConfig returns nil if config has no certificate. A renewed certificate takes effect without a restart.
func newServerTLSConfig(config *Config) (*tls.Config, error) {
	if config.TLSKeyFile == "" {
		return nil, nil
	}
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		chain, chainErr := textfile.ReadFile(config.ResolvePath(config.TLSCertificateFile), textfile.MaxSettingsBytes)
		key, keyErr := textfile.ReadFile(config.ResolvePath(config.TLSKeyFile), textfile.MaxSettingsBytes)
		certificate, err := tls.X509KeyPair(chain, key)
		if err := cmp.Or(chainErr, keyErr, err); err != nil {
			return fmt.Errorf("tls_certificate_file and tls_key_file: %w", err)
		}
		current.Store(&certificate)
		return nil
	}
	reload := rate.Sometimes{Interval: certificateReloadInterval}
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reload.Do(func() { _ = loadCertificate() }) // The two files do not match during a renewal.
		return current.Load(), nil
	}
	return &tls.Config{GetCertificate: getCertificate, NextProtos: []string{"h2", "http/1.1"}}, loadCertificate()
}
