package genesis

import (
	"encoding/binary"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	cachedDomainCount = 256
	// cachedKeyCount exceeds the number of keys that fit in MaxConfigurationBytes.
	cachedKeyCount = 1 << 15
)

// compileCache lets all configurations of one log share compiled policies, rules and keys. It affects no result.
type compileCache struct {
	policies *lru.Cache[signing.Digest, *justification.Policy]
	rules    *lru.Cache[signing.Digest, *policy.Rule]
	keys     *lru.Cache[string, *signing.PublicKey]
}

func newCompileCache() *compileCache {
	// lru.New fails only for a size below 1.
	policies, _ := lru.New[signing.Digest, *justification.Policy](cachedDomainCount)
	rules, _ := lru.New[signing.Digest, *policy.Rule](cachedDomainCount)
	keys, _ := lru.New[string, *signing.PublicKey](cachedKeyCount)
	return &compileCache{policies: policies, rules: rules, keys: keys}
}

func (c *compileCache) openPolicy(source *pb.Policy) (*justification.Policy, error) {
	return getOrBuild(c.policies, signing.HashPolicy(source), func() (*justification.Policy, error) { return justification.OpenPolicy(source) })
}

// deriveRule requires that the profile matches the validators, so that its digest covers them.
func (c *compileCache) deriveRule(profile *pb.Profile, validators []*pb.Validator, byzantineCount int) (*policy.Rule, error) {
	key := signing.Hash("rule-cache", signing.Marshal(profile), binary.AppendVarint(nil, int64(byzantineCount)))
	return getOrBuild(c.rules, key, func() (*policy.Rule, error) {
		rule, err := policy.NewRule(profile, validators, byzantineCount)
		if err != nil {
			return nil, err
		}
		return rule.EnforceBudgets(), nil
	})
}

func (c *compileCache) openKey(encoded []byte) *signing.PublicKey {
	key, _ := getOrBuild(c.keys, string(encoded), func() (*signing.PublicKey, error) { return signing.OpenPublicKey(encoded), nil })
	return key
}

func getOrBuild[K comparable, V any](cache *lru.Cache[K, V], key K, build func() (V, error)) (V, error) {
	if value, isCached := cache.Get(key); isCached {
		return value, nil
	}
	value, err := build()
	if err == nil {
		cache.Add(key, value)
	}
	return value, err
}
