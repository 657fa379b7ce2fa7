// Package mutation shows that the tests can fail. It consists of tests only.
//
// Each mutant removes one safety rule by a source patch, which reaches the compiler through go's -overlay flag,
// so the product has no switch for it. The build tag mutation enables the test that builds and runs the mutants.
package mutation
