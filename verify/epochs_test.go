package verify

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// replaceValidators returns the fixture after the first count validators were replaced, one in each epoch.
func replaceValidators(fixture *genesistest.Fixture, count int) *genesistest.Fixture {
	for index := range count {
		fixture, _ = fixture.ReplaceValidator(index, len(fixture.Validators)+index, uint64(index))
	}
	return fixture
}

// recertify moves a certificate under a checkpoint of the fixture's epoch.
func recertify(certificate *pb.Certificate, fixture *genesistest.Fixture) *pb.Certificate {
	header := proto.CloneOf(certificate.GetCheckpoint().GetHeader())
	header.Epoch = fixture.Log.GetEpoch()
	certificate.Checkpoint, certificate.Epochs = fixture.CertifyHeader(header), fixture.Log.ListEpochProofs()
	return proto.CloneOf(certificate)
}

func TestCertificatesVerifyFromGenesisAcrossEpochs(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	last := replaceValidators(first, 4)
	for name, certificate := range map[string]*pb.Certificate{
		"entry of the first epoch": recertify(newBuilder(t, first, workload.Valid).buildFull(), last),
		"entry of the last epoch":  newBuilder(t, last, workload.Valid).buildFull(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verifier := New(first.Log)
			decision, err := verifier.VerifyCertificate(certificate)
			require.NoError(t, err)
			if !decision.IsFull || decision.Outcome != pb.Outcome_OUTCOME_COMMITTED || verifier.GetLatestEpoch().GetEpoch() != 5 {
				t.Errorf("decision is %+v in epoch %d, expected a full commit in epoch 5", decision, verifier.GetLatestEpoch().GetEpoch())
			}
			mutateFields("certificate", certificate.ProtoReflect(), func(path string) {
				if !strings.Contains(path, "epoch") {
					return
				}
				if _, err := New(first.Log).VerifyCertificate(certificate); err == nil {
					t.Errorf("%s: verification succeeded", path)
				}
			})
		})
	}
}

func TestSignaturesOfAnEarlierEpochDoNotCount(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(3, 4, 0)
	b := newBuilder(t, second, workload.Valid)

	// Validators 0 to 2 have the same keys in both epochs.
	certificate := b.buildReceipt()
	certificate.Checkpoint = first.CertifyHeader(certificate.GetCheckpoint().GetHeader())
	b.requireInvalid(certificate, "of the quorum certificate is invalid")
	certificate = b.buildFull()
	certificate.Ballots[0] = newBuilder(t, first, workload.Valid).signBallot(0, 2, b.attempt, b.statements[0])
	b.requireInvalid(certificate, "invalid signature of validator 0")

	retired := newBuilder(t, first, workload.Valid).buildReceipt()
	b.requireInvalid(retired, "but that epoch ended at 1")
	b.requireInvalid(recertify(b.buildReceipt(), first), "entry's epoch is 2")
}

func TestConflictingEpochIsRefused(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 0)
	conflicting, _ := first.ReplaceValidator(0, 5, 0)
	require.ErrorContains(t, New(second.Log).AddEpochs(conflicting.Log.ListEpochProofs()...), "two different ends")
	require.ErrorContains(t, New(first.Log).AddEpochs(replaceValidators(first, 2).Log.ListEpochProofs()[1]), "expected an epoch from 2 to 2")
}

func TestMembershipChangeIsTheLastEntryOfTheOldEpoch(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	_, record := first.ReplaceValidator(0, 4, testIndex)
	entry := &pb.Entry{Version: signing.FormatVersion, Index: testIndex, Epoch: 1, Governance: record}
	decision, err := New(first.Log).VerifyEntry(entry)
	require.NoError(t, err)
	if !strings.Contains(decision.Describe(), "begins epoch 2 with 4 validators") {
		t.Errorf("description is %q", decision.Describe())
	}
	entry.Epoch = 2
	_, err = New(first.Log).VerifyEntry(entry)
	require.ErrorContains(t, err, "epoch is 2, expected 1")
	entry.Epoch, record.Installed.Membership.Validators[1].PeerAddress = 1, "other.invalid:1"
	_, err = New(first.Log).VerifyEntry(entry)
	require.ErrorContains(t, err, "operators did not approve")
}

func BenchmarkVerifyColdReceiptAfterEightEpochs(b *testing.B) {
	receipt := newBuilder(b, replaceValidators(standard, 8), workload.Valid).buildReceipt()
	for b.Loop() {
		_, err := New(standard.Log).VerifyCertificate(receipt)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(proto.Size(receipt)), "bytes")
	b.ReportMetric(float64(proto.Size(receipt.GetEpochs()[0])), "bytes/proof")
}
