package api

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestOnlyAnUndecidedRedactionNeedsItsEntries(t *testing.T) {
	s := &service{config: Config{Log: genesistest.New(4, signingtest.Verifier{}).Log, GetBackend: func() *Backend { return nil }}} // Each read of an entry fails.
	redaction := &pb.Redaction{Bundles: []*pb.RedactedBundle{{EntryIndex: 1}}}
	for isDecided, action := range map[bool]*ingress.Action{false: {}, true: {DecidedIndex: new(uint64(2))}} {
		if err := s.checkRedactedBundles(t.Context(), action, redaction); (err == nil) != isDecided {
			t.Errorf("checkRedactedBundles returned %v with isDecided = %t", err, isDecided)
		}
	}
}
