package ballot

const retryNoticeLocation, failureNoticeLocation = "retry", "failed"

// NewRetryNotice states that the validator repeats a call that has timed out on a working judge. It is encoded like a failure notice.
func NewRetryNotice() Confirmation { return newItemlessConfirmation(retryNoticeLocation) }

// IsRetryNotice reports whether the confirmation is a result of NewRetryNotice.
func (x *Index) IsRetryNotice(confirmation IndexedCitation) bool {
	return string(x.getItemlessLocation(confirmation)) == retryNoticeLocation
}

// NewFailureNotice states that the validator's judge works, and yet has failed on the case since its last recovery.
// It is encoded like a refutation, so it has no effect in blocks before version 3.
func NewFailureNotice() Confirmation { return newItemlessConfirmation(failureNoticeLocation) }

// IsFailureNotice reports whether the confirmation is a result of NewFailureNotice.
func (x *Index) IsFailureNotice(confirmation IndexedCitation) bool {
	return string(x.getItemlessLocation(confirmation)) == failureNoticeLocation
}
