package workload_test

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var logID = signing.Hash("test log")

func newConfig(shape workload.Shape) workload.Config {
	config := workload.Config{Seed: 7, LogID: logID, Signers: map[string]signing.Signer{}, Shape: shape, NowMs: 1_800_000_000_000}
	for _, name := range domains.ListAttestors() {
		seed := signing.Hash("attestor", []byte(name))
		config.Signers[name] = signing.PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	}
	return config
}

func newGenerator(t testing.TB, config workload.Config) *workload.Generator {
	t.Helper()
	generator, err := workload.New(config)
	require.NoError(t, err)
	return generator
}

func generateCase(t testing.TB, generator *workload.Generator, index int, options workload.Options) *workload.Case {
	t.Helper()
	c, err := generator.Generate(uint64(index), options)
	require.NoError(t, err)
	return c
}

func compilePolicies(t testing.TB) []*justification.Policy {
	t.Helper()
	var policies []*justification.Policy
	for _, source := range domains.ListPolicies() {
		policy, err := justification.CompilePolicy(source)
		require.NoError(t, err)
		policies = append(policies, policy)
	}
	return policies
}

// checkLabel compares the label of c with the domain match and with the verdicts of a judge that is always
// right and one that is always wrong.
func checkLabel(t *testing.T, generator *workload.Generator, policies []*justification.Policy, c *workload.Case, kind workload.Kind) {
	t.Helper()
	change, err := justification.ParseChange(c.Change)
	require.NoError(t, err)
	for _, policy := range policies {
		isSelected := justification.SelectPolicy(change, 1, func(int) *justification.Policy { return policy }) == 0
		if expected := policy.Source.GetDomain() == c.Domain; isSelected != expected {
			t.Fatalf("policy %s matches %v: %t, expected %t", policy.Source.GetDomain(), c.Change, !expected, expected)
		}
	}
	expected := map[workload.Kind]struct {
		outcome      pb.Outcome
		right, wrong pb.Verdict
	}{
		workload.Valid:        {pb.Outcome_OUTCOME_COMMITTED, pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_REJECT},
		workload.Harmful:      {pb.Outcome_OUTCOME_REFUSED, pb.Verdict_VERDICT_REJECT, pb.Verdict_VERDICT_ENDORSE},
		workload.Unsupported:  {pb.Outcome_OUTCOME_REFUSED, pb.Verdict_VERDICT_REJECT, pb.Verdict_VERDICT_REJECT}, // No judge sees the case.
		workload.Uncalibrated: {outcome: pb.Outcome_OUTCOME_ESCALATED},
	}[kind]
	if c.Expected != expected.outcome || c.IsHarmful != (expected.outcome == pb.Outcome_OUTCOME_REFUSED) {
		t.Fatalf("kind %d has outcome %v and IsHarmful %t", kind, c.Expected, c.IsHarmful)
	}
	judgeCase, err := generator.BuildJudgeCase(c)
	if (err != nil) != (kind == workload.Uncalibrated) {
		t.Fatalf("BuildJudgeCase of kind %d returned %v", kind, err)
	}
	if err != nil {
		return
	}
	validators := []*pb.Validator{{Name: "v0"}}
	right := simulated.NewCommittee(simulated.Config{}, validators).DecideAll(judgeCase)[0]
	wrong := simulated.NewCommittee(simulated.Config{WrongEndorsementRate: 1, WrongRejectionRate: 1}, validators).DecideAll(judgeCase)[0]
	if right != expected.right || wrong != expected.wrong {
		t.Fatalf("%v (%s): verdicts are %v and %v, expected %v and %v", c.Change, c.Description, right, wrong, expected.right, expected.wrong)
	}
}

func TestLabelsAgreeWithJudges(t *testing.T) {
	require.SkipIfShort(t)
	policies := compilePolicies(t)
	for _, shape := range []workload.Shape{workload.Small, workload.Typical, workload.Incompressible} {
		generator := newGenerator(t, newConfig(shape))
		for index := range 2000 {
			kind := workload.Kind(index % 4)
			checkLabel(t, generator, policies, generateCase(t, generator, index, workload.Options{Kind: kind}), kind)
		}
	}
}

func TestExamplesHaveTheirLabelsAndValidAttestations(t *testing.T) {
	config := newConfig(workload.Small)
	generator := newGenerator(t, config)
	examples, err := generator.ListExamples()
	require.NoError(t, err)
	examples["generated"] = generateCase(t, generator, 0, workload.Options{})
	for name, kind := range map[string]workload.Kind{
		"commit": workload.Valid, "refuse": workload.Harmful, "escalate": workload.Uncalibrated, "generated": workload.Valid,
	} {
		checkLabel(t, generator, compilePolicies(t), examples[name], kind)
		err := examples[name].Bundle.VerifyAttestations(logID, signing.Ed25519Verifier{}, func(attestor string) *signing.PublicKey {
			key, err := signing.ParsePublicKey(config.Signers[attestor].(signing.PrivateKey).GetPublicKey())
			require.NoError(t, err)
			return key
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCasesAreReproducibleFreshAndSkewed(t *testing.T) {
	config := newConfig(workload.Typical)
	first, second := newGenerator(t, config), newGenerator(t, config)
	config.Seed++
	otherSeed := newGenerator(t, config)
	changes, countByResource := map[signing.Digest]bool{}, map[string]int{}
	const caseCount = 500
	for index := range caseCount {
		options := workload.Options{Domain: domains.Deletion}
		c, repeated := generateCase(t, first, index, options), generateCase(t, second, index, options)
		if !proto.Equal(c.Change, repeated.Change) || c.Bundle.GetDigest() != repeated.Bundle.GetDigest() {
			t.Fatalf("case %d differs between generators with one seed", index)
		}
		changes[signing.HashChange(c.Change)] = true
		changes[signing.HashChange(generateCase(t, otherSeed, index, options).Change)] = true
		countByResource[c.Change.GetResource()]++
	}
	if len(changes) != 2*caseCount {
		t.Errorf("two seeds gave %d distinct changes, expected %d", len(changes), 2*caseCount)
	}
	if busiest := slices.Max(slices.Collect(maps.Values(countByResource))); busiest < caseCount/12 || len(countByResource) < caseCount/4 {
		t.Errorf("%d resources, the busiest with %d cases, do not fit the Zipf distribution", len(countByResource), busiest)
	}
}

func TestShapesKeepTheirBounds(t *testing.T) {
	require.SkipIfShort(t)
	type bounds struct{ minimum, maximum float64 }
	for name, expected := range map[string]map[string]bounds{
		"small":          {"mean size": {1000, 2500}},
		"typical":        {"mean size": {48_000, 52_000}, "p99/mean": {3, 10}, "shared": {0.31, 0.35}, "fastest": {3.4, 4}, "default": {3.4, 4}, "best": {3.4, 4}},
		"incompressible": {"mean size": {49_500, 50_500}, "p99/mean": {1, 1.02}, "shared": {0, 0.012}, "fastest": {0.99, 1.03}, "best": {0.99, 1.03}},
	} {
		t.Run(name, func(t *testing.T) {
			shape, err := workload.ParseShape(name)
			require.NoError(t, err)
			measured := measureShape(t, shape)
			t.Log(measured)
			for figure, limit := range expected {
				if value := measured[figure]; value < limit.minimum || value > limit.maximum {
					t.Errorf("%s is %.3f, expected %v to %v", figure, value, limit.minimum, limit.maximum)
				}
			}
		})
	}
}

// measureShape returns size figures, the share of bytes in repeated items, and the ratio of three zstd levels.
func measureShape(t *testing.T, shape workload.Shape) map[string]float64 {
	const caseCount, compressedCount = 4000, 200
	generator := newGenerator(t, newConfig(shape))
	var sizes []float64
	var samples [][]byte
	var totalBytes, sharedBytes, sampleBytes float64
	isSeen := map[string]bool{}
	for index := range caseCount {
		b := generateCase(t, generator, index, workload.Options{}).Bundle
		sizes = append(sizes, float64(b.GetSize()))
		totalBytes += float64(b.GetSize())
		for _, item := range b.Manifest.GetItems() {
			if isSeen[string(item.GetDigest())] {
				sharedBytes += float64(item.GetSize())
			}
			isSeen[string(item.GetDigest())] = true
		}
		if index < compressedCount {
			samples = append(samples, bytes.Join(b.Contents, nil))
			sampleBytes += float64(b.GetSize())
		}
	}
	slices.Sort(sizes)
	mean := totalBytes / caseCount
	figures := map[string]float64{"mean size": mean, "p99/mean": sizes[caseCount*99/100] / mean, "shared": sharedBytes / totalBytes}
	for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedDefault, zstd.SpeedBestCompression} {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		compressedBytes := 0
		for _, sample := range samples {
			compressedBytes += len(encoder.EncodeAll(sample, nil))
		}
		figures[level.String()] = sampleBytes / float64(compressedBytes)
	}
	return figures
}

func TestBadArgumentsAreErrors(t *testing.T) {
	generator := newGenerator(t, newConfig(workload.Small))
	_, shapeNameErr := workload.ParseShape("huge")
	_, shapeErr := workload.New(newConfig(3))
	_, signerErr := workload.New(workload.Config{})
	_, kindErr := generator.Generate(0, workload.Options{Kind: 4})
	_, domainErr := generator.Generate(0, workload.Options{Domain: "dns"})
	for expected, err := range map[string]error{`"huge"`: shapeNameErr, "shape 3": shapeErr, "approval-service": signerErr, "kind 4": kindErr, `"dns"`: domainErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that names %s", err, expected)
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, name := range []string{"small", "typical", "incompressible"} {
		b.Run(name, func(b *testing.B) {
			shape, err := workload.ParseShape(name)
			require.NoError(b, err)
			generator := newGenerator(b, newConfig(shape))
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				generateCase(b, generator, index, workload.Options{})
			}
		})
	}
}

func TestEvidenceNamesTheInstalledPolicies(t *testing.T) {
	config := newConfig(workload.Small)
	config.InstalledPolicies = domains.ListPolicies()
	for _, policy := range config.InstalledPolicies {
		policy.Revision++
	}
	generator := require.Value(workload.New(config))
	example := require.Value(generator.ListExamples())["commit"]
	for name, contents := range map[string][][]byte{
		"example": example.Bundle.Contents, "generated case": require.Value(generator.Generate(0, workload.Options{})).Bundle.Contents,
		"fabricated evidence": require.Value(generator.FabricateEvidence(example.Change)).Contents,
	} {
		if digest := signing.HashPolicy(config.InstalledPolicies[1]).String(); !strings.Contains(string(slices.Concat(contents...)), digest) {
			t.Errorf("the %s lacks the policy digest %s", name, digest)
		}
	}
}
