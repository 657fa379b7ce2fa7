package labcmd

import (
	"bytes"
	"errors"
	"os"
	"runtime/pprof"
)

// startProfiles profiles this process until stop, which writes pathPrefix.cpu and pathPrefix.allocs. It does nothing if pathPrefix is empty.
func startProfiles(pathPrefix string) (stop func() error, _ error) {
	if pathPrefix == "" {
		return func() error { return nil }, nil
	}
	var cpuProfile, allocationProfile bytes.Buffer
	return func() error {
		pprof.StopCPUProfile()
		err := pprof.Lookup("allocs").WriteTo(&allocationProfile, 0)
		return errors.Join(err, os.WriteFile(pathPrefix+".cpu", cpuProfile.Bytes(), 0o644), os.WriteFile(pathPrefix+".allocs", allocationProfile.Bytes(), 0o644))
	}, pprof.StartCPUProfile(&cpuProfile)
}
