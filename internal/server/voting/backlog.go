package voting

// bundleOverheadBytes is about the memory of a pending proposal beside its packed bundle.
const bundleOverheadBytes = 8 << 10

// backlog measures the bundles of available proposals that this validator holds. No faulty ingress can raise it,
// because an available proposal is decided without its help.
type backlog struct {
	judgedBytes, unjudgedBytes uint64
}

func (b *backlog) addBundle(packedSize uint64, isJudged bool) {
	if isJudged {
		b.judgedBytes += packedSize + bundleOverheadBytes
	} else {
		b.unjudgedBytes += packedSize + bundleOverheadBytes
	}
}

// GetBacklog returns the memory of the available proposals with and without this validator's vote, as of the last Reconcile.
func (v *Voter) GetBacklog() (judgedBytes, unjudgedBytes uint64) {
	return v.backlog.judgedBytes, v.backlog.unjudgedBytes
}
