package rpc

import (
	"crypto/tls"
	"errors"
	"net"
)

// BadCertificateAlert is the TLS alert with which a validator refuses a key.
const BadCertificateAlert = 42

// IsKeyRefused reports whether err is the peer's BadCertificateAlert.
func IsKeyRefused(err error) bool {
	// crypto/tls reports an alert of the peer as this operation, and does not export the alert's type.
	alert, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && alert.Op == "remote error" && alert.Err.Error() == tls.AlertError(BadCertificateAlert).Error()
}
