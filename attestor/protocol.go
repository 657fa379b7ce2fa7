// Package attestor collects signed evidence from attestor servers, and has the parts of their protocol that both sides share.
//
// The protocol is declog.v1.AttestorService over mutual TLS. Each side proves a key that the log has registered,
// so it needs no certificate authority. Most programs call client.Client.CollectEvidence instead of this package.
package attestor

import (
	"cmp"
	"crypto/tls"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxItemBytes limits the content of an item that an attestor returns.
const MaxItemBytes = 1 << 20

// ListObligations returns the obligations that apply to change and need an attestation. A change without a domain has none.
func ListObligations(log *genesis.Log, change *justification.Change) []*pb.Obligation {
	domain := log.MatchDomain(change)
	if domain == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(domain.Policy.Source.GetObligations()), func(obligation *pb.Obligation) bool {
		return len(obligation.GetAttestors()) == 0 || !domain.Policy.IsApplicable(obligation, change)
	})
}

// GetServerName returns the TLS server name that selects an attestor among those of one address.
func GetServerName(attestor string) string {
	return signing.Hash("attestor-name", []byte(attestor)).String()[:32] + ".attestor"
}

// NewServerTLSConfig returns the TLS configuration of a server with the given keys, by attestor name.
// It accepts any client key, so the handler must authorize the result of FindRequester.
func NewServerTLSConfig[K signing.Key](keys map[string]K) (*tls.Config, error) {
	configs := map[string]*tls.Config{}
	for name, key := range keys {
		config, err := identity.NewServerConfig(key, func([]byte) error { return nil })
		if err != nil {
			return nil, err
		}
		config.NextProtos = []string{"h2", "http/1.1"}
		configs[GetServerName(name)], configs[""] = config, config
	}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// For an unknown name, any key lets the client report the cause, which a TLS alert would not.
		return cmp.Or(configs[hello.ServerName], configs[""]), nil
	}}, nil
}

// FindRequester returns the registered client whose key the connection has proved, or nil.
func FindRequester(log *genesis.Log, connection *tls.ConnectionState) *genesis.Client {
	return log.FindClientByKey(identity.GetPeerKey(connection))
}
