package mutation

func init() {
	const testName, expectedMessage = "TestRecoveryIgnoresTheAnchorsOfPredecessors", "the redacted entries are"
	for name, removal := range map[string]patch{
		"recovery ignores the anchors of predecessors":      {"internal/store/archive/offline/anchors.go", "anchor.epoch < minEpoch", "false"},
		"only a valid certificate proves an anchor's epoch": {"internal/store/archive/offline/anchors.go", "verifier.VerifyCheckpoint(anchor.GetCertificate()) == nil", "true"},
	} {
		mutants = append(mutants, mutant{name, []patch{removal}, "./internal/lab/sim", testName, expectedMessage})
	}
}
