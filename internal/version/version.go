// Package version identifies the running program.
package version

import (
	"runtime/debug"
	"sync"
)

// Get returns the module's version, which the Go toolchain derives from the git tag or commit.
var Get = sync.OnceValue(func() string {
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable && build.Main.Version != "" {
		return build.Main.Version
	}
	return "unknown"
})
