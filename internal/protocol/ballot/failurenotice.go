package ballot

const failureNoticeLocation = "failed"

// NewFailureNotice states that the validator's judge works, and yet has failed on the case since its last recovery.
// It is encoded like a refutation, so it has no effect in blocks before version 3.
func NewFailureNotice() Confirmation { return newItemlessConfirmation(failureNoticeLocation) }

// IsFailureNotice reports whether the confirmation is a result of NewFailureNotice.
func (x *Index) IsFailureNotice(confirmation IndexedCitation) bool {
	return string(x.getItemlessLocation(confirmation)) == failureNoticeLocation
}
