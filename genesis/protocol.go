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

// GetProtocolVersion returns the version of the rules under which the configuration decides proposals.
func (l *Log) GetProtocolVersion() uint32 { return cmp.Or(l.Configuration.GetProtocolVersion(), 1) }

// NeedsUpgrade reports whether the log admits no proposal until its operators sign the upgrade to signing.ConfigurationVersion.
func (l *Log) NeedsUpgrade() bool { return l.GetProtocolVersion() < signing.ConfigurationVersion }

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
	return membership
}

// buildEpochConfiguration returns the values that hold throughout the membership's epoch.
func (l *Log) buildEpochConfiguration(membership *pb.Membership) *pb.Configuration {
	return &pb.Configuration{
		ByzantineCount:  membership.GetByzantineCount(),
		Parameters:      cmp.Or(membership.GetParameters(), l.root.Parameters),
		ProtocolVersion: cmp.Or(membership.GetProtocolVersion(), l.root.Configuration.GetProtocolVersion()),
	}
}

func (l *Log) checkProfileVersion(profile *pb.Profile) error {
	if version := profile.GetVersion(); version != l.GetProtocolVersion() {
		return fmt.Errorf("profile has version %d, expected the configuration's protocol version %d", version, l.GetProtocolVersion())
	}
	return nil
}
