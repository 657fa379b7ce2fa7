// Package integration tests the repository as users get it: the README's commands, the archive and the Go module.
// Its tests have the build tag integration.
package integration
