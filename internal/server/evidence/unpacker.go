package evidence

import "github.com/pilgrim-cloud/declog/bundle"

// UnpackBundle is Service.Unpack without a Service.
func UnpackBundle(packed, manifestDigest []byte, maxBundleBytes uint64) (*bundle.Bundle, error) {
	uncached := codec{maxBundleBytes: maxBundleBytes, cache: &itemCache{}}
	_, unpacked, err := uncached.unpackStoredBundle(packed, manifestDigest)
	return unpacked.bundle, err
}
