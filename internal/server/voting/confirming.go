package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxConfirmationsPerStatement keeps a statement far below the ballot limit; the rest follows in a later one.
const maxConfirmationsPerStatement = 64

type citationKey struct {
	verdict          pb.Verdict
	obligation, item uint32
	location         string
}

func newCitationKey(confirmation ballot.Confirmation) citationKey {
	citation := confirmation.Citation
	return citationKey{confirmation.Verdict, citation.GetObligation(), citation.GetItem(), citation.GetLocation()}
}

// startConfirming checks the citations of other validators that too few have made or confirmed.
// The validators that checked the attempt answer the ledger's first request, and every validator answers later ones.
func (v *Voter) startConfirming(t *task) {
	t.confirmationRequestCount++
	if t.judged == nil || t.admitted == nil || t.isConfirming || len(t.confirmations) > 0 || t.confirmationRequestCount == 1 && !t.isEvidenceChecked {
		return
	}
	candidates := slices.DeleteFunc(t.admitted.ListUnconfirmed(v.config.Self), func(candidate ballot.Confirmation) bool {
		return t.failedCitations[newCitationKey(candidate)]
	})
	if len(candidates) == 0 {
		if v.queueRefutations(t); len(t.confirmations) > 0 {
			v.markUnsent(t)
		}
		return
	}
	candidates = candidates[:min(len(candidates), maxConfirmationsPerStatement)]
	t.isConfirming = true
	var errs []error
	v.readCase(t, func(judged *justification.Case) { errs = checkCitations(judged, candidates) }, func() {
		if errs == nil && !t.isRemoved {
			v.awaitBundle(t, func() {
				t.isConfirming = false
				v.startConfirming(t)
			})
			return
		}
		if t.isConfirming = false; t.isBundleRead {
			v.recycleBundle(t)
		}
		if t.failedCitations == nil {
			t.failedCitations = map[citationKey]bool{}
		}
		for index, candidate := range candidates[:len(errs)] {
			if errs[index] == nil {
				t.confirmations = append(t.confirmations, candidate)
			} else {
				t.failedCitations[newCitationKey(candidate)] = true
			}
		}
		v.queueRefutations(t)
		v.markUnsent(t)
	})
}

// queueRefutations adds the refutations that the ledger lacks, of the rejections whose citations have failed the check.
func (v *Voter) queueRefutations(t *task) {
	for rejecter, citation := range t.admitted.ListUnrefuted(v.config.Self) {
		if t.failedCitations[newCitationKey(citation)] && len(t.confirmations) < maxConfirmationsPerStatement {
			t.confirmations = append(t.confirmations, ballot.NewRefutation(rejecter))
		}
	}
}

// checkCitations returns the result of each check, or nil if the bundle cannot be unpacked, which refutes nothing.
func checkCitations(judged *justification.Case, candidates []ballot.Confirmation) []error {
	judged, err := judged.LoadCase()
	if err != nil {
		return nil
	}
	errs := make([]error, len(candidates))
	for index, candidate := range candidates {
		errs[index] = justification.CheckCitation(judged, candidate.Verdict, candidate.Citation)
	}
	return errs
}
