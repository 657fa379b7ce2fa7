package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The log never sees a read-only call, so the gateway itself applies its client's scope and revocation.
// While the log does not answer, the last known registration applies.

const (
	registrationInterval = 3 * time.Second
	registrationTimeout  = 30 * time.Second
)

// storeRegistration reports whether log has the gateway's client with all of its roles.
func (p *pipeline) storeRegistration(log *genesis.Log) bool {
	own := log.FindClient(p.clientName)
	if !own.HasRole(pb.Role_ROLE_PROPOSER) || !own.HasRole(pb.Role_ROLE_READER) || !own.HasRole(pb.Role_ROLE_GATEWAY) {
		own = nil
	}
	p.registration.Store(own)
	return own != nil
}

func (p *pipeline) followRegistration() {
	for waitForDelay(p.lifetime, registrationInterval) {
		ctx, cancel := context.WithTimeout(p.lifetime, registrationTimeout)
		state, err := p.cluster.GetGovernance(ctx)
		if cancel(); err == nil {
			p.storeRegistration(state.Log)
		} else if errors.Is(err, client.ErrPermission) {
			p.registration.Store(nil)
		}
	}
}

// applyRegistration limits e.caller to the scope of the gateway's client.
func (e *exchange) applyRegistration() error {
	own := e.registration.Load()
	if own == nil {
		return newAnswer(statusUnavailable, "the gateway's client %q is revoked, or lacks one of the roles proposer, reader and gateway", e.clientName)
	}
	e.caller.gatewayScope = own.Resources
	return nil
}
