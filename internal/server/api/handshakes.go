package api

import (
	"crypto/tls"
	"time"
)

// A handshake takes about half of handshakeInterval on an idle core.
const handshakeInterval, maxHandshakeInterval = time.Millisecond, 20 * time.Millisecond

// handshakePacer spaces TLS handshakes. The Go scheduler has no priorities, so hundreds of simultaneous ones
// would delay the replica's loop beyond the leader timeout. It holds one element per handshake that began recently.
type handshakePacer chan struct{}

func newHandshakePacer(coreCount int) handshakePacer {
	return make(handshakePacer, max(coreCount/2, 1))
}

// waitForSlot is a tls.Config.GetConfigForClient. A timer releases the slot, so a stalled client cannot hold it.
// That timer is late if CPU time is short, and the slot is then held for as long again.
func (p handshakePacer) waitForSlot(*tls.ClientHelloInfo) (*tls.Config, error) {
	p <- struct{}{}
	dueAt := time.Now().Add(handshakeInterval)
	time.AfterFunc(handshakeInterval, func() {
		time.Sleep(min(time.Since(dueAt), maxHandshakeInterval))
		<-p
	})
	return nil, nil
}
