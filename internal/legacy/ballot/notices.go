package ballot

const retryNoticeLocation, failureNoticeLocation = "retry", "failed"

// IsRetryNotice reports whether the confirmation is a result of NewRetryNotice.
func (x *Index) IsRetryNotice(confirmation IndexedCitation) bool {
	return string(x.getItemlessLocation(confirmation)) == retryNoticeLocation
}

// IsFailureNotice reports whether the confirmation is a result of NewFailureNotice.
func (x *Index) IsFailureNotice(confirmation IndexedCitation) bool {
	return string(x.getItemlessLocation(confirmation)) == failureNoticeLocation
}
