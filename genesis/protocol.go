package genesis

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// GetProtocolVersion returns 1, signing.ConfigurationVersion, or the version that operators have finalized.
// Committee.GetVersion returns the version of the epoch's blocks.
func (l *Log) GetProtocolVersion() uint32 { return cmp.Or(l.Configuration.GetProtocolVersion(), 1) }

// NeedsUpgrade reports whether the log admits no proposal until its operators sign the upgrade to signing.ConfigurationVersion.
func (l *Log) NeedsUpgrade() bool { return l.GetProtocolVersion() < signing.ConfigurationVersion }

// CheckValidatorVersion returns an error unless this release can run a validator in the epoch.
func (l *Log) CheckValidatorVersion() error {
	if version := l.Committee.GetVersion(); version > signing.ProtocolVersion {
		return fmt.Errorf("epoch %d has protocol version %d, but this release of declog implements only versions up to %d; "+
			"start a release that implements version %d", l.GetEpoch(), version, signing.ProtocolVersion, version)
	}
	return nil
}

// CheckVerifierVersion returns an error unless a client of the protocol version can verify the epoch's certificates.
func (l *Log) CheckVerifierVersion(version uint32) error {
	if minVersion := l.Configuration.GetMinVerifierVersion(); version < minVersion {
		return fmt.Errorf("the certificates of epoch %d need a client of protocol version %d, and this one has "+
			"version %d; upgrade the client", l.GetEpoch(), minVersion, version)
	}
	return nil
}

// HasGenesisCommittee reports whether no membership change precedes the configuration.
// Validators and clients may then take addresses from their own configuration files.
func (l *Log) HasGenesisCommittee() bool { return len(l.Membership.GetEarlierSizes()) == 0 }

// HasSameKeys reports whether both configurations have the same validator keys.
func (l *Log) HasSameKeys(other *Log) bool {
	return slices.EqualFunc(l.Validators, other.Validators, func(a, b *pb.Validator) bool { return bytes.Equal(a.GetPublicKey(), b.GetPublicKey()) })
}

// buildNextMembership returns what the proof of the next epoch states about its first configuration.
func (l *Log) buildNextMembership(configuration *pb.Configuration, earlierSizes []uint32) *pb.Membership {
	membership := &pb.Membership{
		Epoch: l.GetEpoch() + 1, Validators: configuration.GetValidators(), ByzantineCount: configuration.GetByzantineCount(), EarlierSizes: earlierSizes,
	}
	if !proto.Equal(configuration.GetParameters(), l.root.Parameters) {
		membership.Parameters = configuration.GetParameters()
	}
	if configuration.GetProtocolVersion() != l.root.Configuration.GetProtocolVersion() {
		membership.ProtocolVersion = configuration.GetProtocolVersion()
	}
	if version := configuration.GetMinVerifierVersion(); version != l.root.Configuration.GetMinVerifierVersion() {
		membership.MinVerifierVersion = version
	}
	return membership
}

// buildEpochConfiguration returns the values that hold throughout the membership's epoch.
func (l *Log) buildEpochConfiguration(membership *pb.Membership) *pb.Configuration {
	return &pb.Configuration{
		ByzantineCount:  membership.GetByzantineCount(),
		Parameters:      cmp.Or(membership.GetParameters(), l.root.Parameters),
		ProtocolVersion: cmp.Or(membership.GetProtocolVersion(), l.root.Configuration.GetProtocolVersion()),

		MinVerifierVersion: cmp.Or(membership.GetMinVerifierVersion(), l.root.Configuration.GetMinVerifierVersion()),
	}
}

func (l *Log) checkProfileVersion(profile *pb.Profile) error {
	expected := min(l.GetProtocolVersion(), signing.ConfigurationVersion)
	if version := profile.GetVersion(); version != expected {
		return fmt.Errorf("profile has version %d, expected the configuration's protocol version %d", version, expected)
	}
	return nil
}
