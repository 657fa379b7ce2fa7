package genesis_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var fixture = genesistest.New(16, signingtest.Verifier{})

func newEditedLog(edit func(*pb.Configuration)) (*genesis.Log, error) {
	source := proto.CloneOf(fixture.Log.Genesis)
	edit(source.Configuration)
	return genesis.New(source, signingtest.Verifier{})
}

func TestNewRejectsInvalidConfigurations(t *testing.T) {
	identityPoint := append([]byte{1}, make([]byte, 31)...)
	for expectedText, edit := range map[string]func(*pb.Configuration){
		"0 validators": func(c *pb.Configuration) { c.Validators = nil },
		`validator "validator-0" is listed twice`:     func(c *pb.Configuration) { c.Validators[1].Name = "validator-0" },
		`same public key as validator "validator-0"`:  func(c *pb.Configuration) { c.Validators[1].PublicKey = c.Validators[0].PublicKey },
		`same public key as validator "validator-2"`:  func(c *pb.Configuration) { c.Clients[0].PublicKey = c.Validators[2].PublicKey },
		`same public key as client "client"`:          func(c *pb.Configuration) { c.Attestors[0].PublicKey = c.Clients[0].PublicKey },
		`"validator-3": public key is not`:            func(c *pb.Configuration) { c.Validators[3].PublicKey = identityPoint },
		`"client": public key is not`:                 func(c *pb.Configuration) { c.Clients[0].PublicKey = make([]byte, 32) },
		"public key has 0 bytes":                      func(c *pb.Configuration) { c.Attestors[0].PublicKey = nil },
		"lineage name has 0 bytes":                    func(c *pb.Configuration) { c.Validators[0].Lineage = "" },
		"surrounding whitespace":                      func(c *pb.Configuration) { c.Validators[0].Lineage += " " },
		"not encodable":                               func(c *pb.Configuration) { c.Validators[0].JudgeVersion = "\xff" },
		"weight 0":                                    func(c *pb.Configuration) { c.Validators[0].Weight = 0 },
		"tolerate at most 5":                          func(c *pb.Configuration) { c.ByzantineCount = 6 },
		"has roles []":                                func(c *pb.Configuration) { c.Clients[0].Roles = nil },
		"has roles [9]":                               func(c *pb.Configuration) { c.Clients[0].Roles = []pb.Role{9} },
		"max_bundle_bytes is 0":                       func(c *pb.Configuration) { c.Parameters = nil },
		"cooldown_ms is -1":                           func(c *pb.Configuration) { c.Parameters.CooldownMs = -1 },
		"at least judge_timeout_ms":                   func(c *pb.Configuration) { c.Parameters.DecisionDeadlineMs = 1 },
		"more than block_interval_ms":                 func(c *pb.Configuration) { c.Parameters.LeaderTimeoutMs = 20 },
		"more than one policy":                        func(c *pb.Configuration) { c.Policies = append(c.Policies, c.Policies[0]) },
		"which is not registered":                     func(c *pb.Configuration) { c.Attestors = nil },
		"has no policy":                               func(c *pb.Configuration) { c.Policies = c.Policies[1:] },
		"more than one profile":                       func(c *pb.Configuration) { c.Profiles = append(c.Profiles, c.Profiles[0]) },
		"states threshold 12, but its histograms":     func(c *pb.Configuration) { c.Profiles[0].Threshold = 12 },
		"threshold 13, but its histograms give 14":    func(c *pb.Configuration) { c.ByzantineCount = 0 },
		"expires_at_ms is 0, expected a time after c": func(c *pb.Configuration) { c.Profiles[0].ExpiresAtMs = 0 },
	} {
		if _, err := newEditedLog(edit); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one that contains %q", err, expectedText)
		}
	}
}

func TestOutdatedProfileLeavesDomainUncalibrated(t *testing.T) {
	for name, edit := range map[string]func(*pb.Configuration){
		"judge version":   func(c *pb.Configuration) { c.Validators[5].JudgeVersion = "2" },
		"retrieval":       func(c *pb.Configuration) { c.Validators[5].Sources = nil },
		"policy revision": func(c *pb.Configuration) { c.Policies[0].Revision++ },
	} {
		log, err := newEditedLog(edit)
		require.NoError(t, err)
		if digest := fixture.Log.ListDomains()[0].Rule.Digest; log.ListDomains()[0].Rule != nil || log.FindProfile(digest[:]) != nil {
			t.Errorf("the profile is still in force after a change of the %s", name)
		}
	}
}

func TestMatchDomainRequiresExactlyOneMatch(t *testing.T) {
	log, err := newEditedLog(func(c *pb.Configuration) {
		for domain, actions := range map[string][]string{"first": {"only", "both"}, "second": {"both"}} {
			c.Policies = append(c.Policies, &pb.Policy{Domain: domain, Revision: 1, Actions: actions, Match: "true", Obligations: c.Policies[0].Obligations, Lists: c.Policies[0].Lists})
		}
	})
	require.NoError(t, err)
	for action, expected := range map[string]*genesis.Domain{"only": log.FindDomain("first"), "both": nil, "neither": nil} {
		change, err := justification.ParseChange(&pb.Change{Action: action, Resource: "r", Content: "{}"})
		require.NoError(t, err)
		if actual := log.MatchDomain(change); actual != expected {
			t.Errorf("action %q matches %v, expected %v", action, actual, expected)
		}
	}
}

func TestLookups(t *testing.T) {
	log := fixture.Log
	if index, isFound := log.FindValidatorByKey(fixture.ValidatorKeys[7].GetPublicKey()); !isFound || index != 7 {
		t.Errorf("key of validator 7 resolves to %d, %t", index, isFound)
	}
	if _, isFound := log.FindValidatorByKey(fixture.ClientKey.GetPublicKey()); isFound {
		t.Error("the client's key resolves to a validator")
	}
	client := log.FindClientByKey(fixture.ClientKey.GetPublicKey())
	if client != log.FindClient(genesistest.ClientName) || !client.HasRole(pb.Role_ROLE_READER) || log.FindClient("other").HasRole(pb.Role_ROLE_READER) {
		t.Errorf("client lookups disagree: %v", client)
	}
	domain := log.ListDomains()[1]
	if log.FindDomainByPolicy(domain.Policy.Digest[:]) != domain || log.FindDomainByPolicy(nil) != nil || log.FindProfile(domain.Rule.Digest[:]) != domain.Rule.Profile {
		t.Errorf("lookups of domain %s by digest disagree", domain.Name)
	}
}

func TestConsecutiveLeadersHaveDifferentLineages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		sizes := make([]int, 1+random.IntN(6))
		log, err := newEditedLog(func(c *pb.Configuration) {
			c.Policies, c.Profiles, c.Validators = nil, nil, c.Validators[:4+random.IntN(13)]
			for _, validator := range c.Validators {
				lineage := random.IntN(len(sizes))
				validator.Lineage = fmt.Sprint(lineage)
				sizes[lineage]++
			}
		})
		require.NoError(t, err)
		count := len(log.Validators)
		if distinct := slices.Compact(slices.Sorted(slices.Values(log.Leaders))); len(log.Leaders) != count || len(distinct) != count {
			t.Fatalf("leaders %v are not a permutation of %d validators", log.Leaders, count)
		}
		for term, leader := range log.Leaders {
			if next := log.Leaders[(term+1)%count]; 2*slices.Max(sizes) <= count && log.Validators[leader].Lineage == log.Validators[next].Lineage {
				t.Fatalf("lineage sizes %v: leaders %d and %d share a lineage", sizes, leader, next)
			}
		}
	}
}

func TestFileKeepsLogID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, genesis.WriteFile(path, fixture.Log.Genesis))
	clean, err := os.ReadFile(path)
	require.NoError(t, err)
	readContent := func(content []byte) (*genesis.Log, error) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return genesis.ReadFile(path)
	}
	for _, content := range [][]byte{clean, append([]byte("\ufeff"), bytes.ReplaceAll(clean, []byte("\n"), []byte("\r\n"))...)} {
		if log, err := readContent(content); err != nil || log.ID != fixture.Log.ID {
			t.Errorf("file starting with %.8q has another log ID; error: %v", content, err)
		}
	}
	if _, err := readContent(bytes.Replace(clean, []byte(`"simulation"`), []byte(`"simulaton"`), 1)); err == nil || !strings.Contains(err.Error(), "simulaton") {
		t.Errorf("error is %v, expected one that names the unknown field", err)
	}
}

func TestValidateProposal(t *testing.T) {
	for expectedText, edit := range map[string]func(*pb.Proposal){
		"":                              func(*pb.Proposal) {},
		"version 0":                     func(p *pb.Proposal) { p.Version = 0 },
		"client name has 0 bytes":       func(p *pb.Proposal) { p.Client = "" },
		"idempotency key has 0 bytes":   func(p *pb.Proposal) { p.IdempotencyKey = "" },
		"idempotency key has 257 bytes": func(p *pb.Proposal) { p.IdempotencyKey = strings.Repeat("k", 257) },
		"UTF-8":                         func(p *pb.Proposal) { p.IdempotencyKey = "\xff" },
		"manifest_digest":               func(p *pb.Proposal) { p.ManifestDigest = nil },
		"resource has 1025 bytes":       func(p *pb.Proposal) { p.Change.Resource = strings.Repeat("r", 1025) },
		"canonical":                     func(p *pb.Proposal) { p.Change.Content = "{ }" },
		"action name has 0 bytes":       func(p *pb.Proposal) { p.Change = nil },
	} {
		proposal := &pb.Proposal{
			Version: signing.FormatVersion, Client: "c", IdempotencyKey: "k", ManifestDigest: make([]byte, 32),
			Change: &pb.Change{Action: "a", Resource: "r", Content: "{}"},
		}
		edit(proposal)
		if _, err := genesis.ValidateProposal(proposal); (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected %q", err, expectedText)
		}
	}
}

func FuzzNew(f *testing.F) {
	f.Add(signing.Marshal(genesistest.New(4, signingtest.Verifier{}).Log.Genesis))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		source := &pb.Genesis{}
		if signing.Unmarshal(encoded, source) != nil {
			return
		}
		if log, err := genesis.New(source, signingtest.Verifier{}); err == nil && len(log.Leaders) != log.Committee.GetSize() {
			t.Errorf("log has %d leaders and %d keys", len(log.Leaders), log.Committee.GetSize())
		}
	})
}

func BenchmarkNew(b *testing.B) {
	source := genesistest.New(64, signing.Ed25519Verifier{}).Log.Genesis
	for b.Loop() {
		if _, err := genesis.New(source, signing.Ed25519Verifier{}); err != nil {
			b.Fatal(err)
		}
	}
}
