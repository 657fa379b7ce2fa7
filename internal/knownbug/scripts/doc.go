// Package scripts runs the reproduction script of each known issue on real processes, as an expected failure.
// Its tests need the build tag knownbugs. docs/internals/testing.md describes them.
package scripts
