package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const departedPeer = 4

// departedNetwork connects a member to the departed validator, which has no index in virtualCluster.services.
type departedNetwork struct {
	virtualNetwork
	departed *Service
}

func (n departedNetwork) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	if peer == departedPeer {
		n.RunAfter(0, func() { n.departed.HandleMessage(n.self, message.GetArchive()) })
	} else {
		n.virtualNetwork.Send(peer, lane, message)
	}
}

// replaceVoter gives index 0 to a validator without data. It returns the departed validator, which the successor cannot reach yet.
func (c *conversion) replaceVoter(progress *pb.ArchiveProgress) *Service {
	config, node := c.services[0].env.Config, c.cluster.nodes[0]
	c.services[0].env.Bucket = storage.NewObjectDirectory(node.files, node.getPath("successor-bucket"))
	c.replaceValidators(0)
	node.state.Load().OldHistory.LogSize = c.cluster.getSealedSize()
	config.Log, config.Self, config.Signer, config.Network = c.services[0].env.Log, departedPeer, nil, virtualNetwork{c.virtualCluster, departedPeer}
	return NewService(config, progress)
}

func (c *conversion) connectDeparted(departed *Service) {
	for index, service := range c.services {
		service.env.Network = departedNetwork{virtualNetwork{c.virtualCluster, index}, departed}
	}
}

func (c *conversion) checkDeparture(isFinished bool) {
	c.t.Helper()
	c.advanceFor(30 * time.Second)
	for index, service := range c.services {
		if names := service.GetStatus().GetUnconvertedDepartures(); (len(names) == 0) != (isFinished || index > 0) {
			c.t.Fatalf("unconverted_departures of validator %d is %q with isFinished = %t", index, names, isFinished)
		}
	}
}

func TestSuccessorConvertsTheRationalesThatOnlyADepartedValidatorHas(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"hot window", "object store"} {
		t.Run(location, func(t *testing.T) {
			t.Parallel()
			c := newConversion(t)
			if env := c.services[0].env; location == "object store" {
				for number, packed := range c.parts {
					require.NoError(t, env.Bucket.Put(format.FormatRationaleKey(env.Log.ID, number, 0, env.FormatOwnSuffix()), packed))
				}
				c.eraseHotWindow()
			}
			departed := c.replaceVoter(nil)
			c.redactEntries(c.entries[0])
			c.checkDeparture(false)

			store := c.services[0].env.Store
			store.QueueRationale(storage.QueuedRationale{IsConverted: true, Ciphertext: []byte("text")})
			c.connectDeparted(departed)
			c.checkQueuedOnce(slices.DeleteFunc(c.sealedIndexes, func(index uint64) bool { return index == 0 || index >= c.cluster.getSealedSize() }))
			c.checkDeparture(false)
			store.DequeueRationales(1)
			c.checkDeparture(true)
			c.restartServices((*Service).GetProgress)
			c.checkDeparture(true)
		})
	}
}

func TestRationalesThatWereConvertedBeforeTheDepartureAreNotFetched(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.advanceFor(30 * time.Second)
	clear(c.queuedCounts)
	c.connectDeparted(c.replaceVoter(c.services[0].GetProgress()))
	if c.checkDeparture(true); len(c.queuedCounts) > 0 {
		t.Errorf("the queued texts by entry are %v, expected none", c.queuedCounts)
	}
}

func TestOnlyTheSuccessorReadsTheRationalesOfADepartedValidator(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	departed, digest := c.replaceVoter(nil), sha256.Sum256(makeRationale(3))
	c.connectDeparted(departed)
	for _, test := range []struct {
		server   *Service
		peer     int
		isServed bool
	}{{departed, 0, true}, {departed, 1, false}, {c.services[1], 0, false}} {
		var text []byte
		test.server.server.ServeRead(test.peer, &pb.SegmentReadRequest{OldRationaleDigest: digest[:], OldRationaleEntryIndex: 3}, func(response *pb.SegmentReadResponse) { text = response.GetData() })
		if c.runFor(time.Second); (text != nil) != test.isServed {
			t.Errorf("peer %d serves peer %d the text %q, expected one: %t", test.server.env.Self, test.peer, text, test.isServed)
		}
	}
}

func TestConversionIsRepeatedWhenTheObjectStoreReturns(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{true, false} {
		c := newConversion(t)
		c.eraseHotWindow()
		env := c.services[0].env
		for number, packed := range c.parts {
			require.NoError(t, env.Bucket.Put(format.FormatRationaleKey(env.Log.ID, number, 0, env.FormatOwnSuffix()), packed))
		}
		mounted := env.Bucket
		env.Bucket = storage.NewObjectDirectory(vfs.NewMem(), "/mount-point")
		if c.advanceFor(30 * time.Second); len(c.queuedCounts) > 0 {
			t.Fatalf("the empty object store has the texts %v", c.queuedCounts)
		}
		if env.Bucket = mounted; restarts {
			c.restartServices((*Service).GetProgress)
		}
		c.checkQueuedOnce(c.sealedIndexes)
		c.restartServices((*Service).GetProgress)
		c.checkQueuedOnce(c.sealedIndexes)
	}
}

func TestConversionIsNotReportedUntilTheObjectStoreOfTheEarlierReleaseIsMounted(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"release 0.3", "release 0.4", "part in the spool"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			c := newConversion(t)
			if spool := c.eraseHotWindow().GetRationaleSpool(); history == "part in the spool" {
				require.NoError(t, spool.Put(fmt.Sprintf("%012d-part", 0), c.parts[0]))
			}
			c.restartServices(func(s *Service) *pb.ArchiveProgress {
				return &pb.ArchiveProgress{NextSegment: s.GetProgress().GetNextSegment(), ListsAdoptedSegments: history == "release 0.4"}
			})
			c.checkReportsAroundAMount()
		})
	}
}

func TestConversionNeedsNoObjectStoreIfRelease4HasMadeTheTextsDurable(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.advanceFor(30 * time.Second)
	c.eraseHotWindow()
	c.restartServices(func(s *Service) *pb.ArchiveProgress {
		return &pb.ArchiveProgress{NextSegment: s.GetProgress().GetNextSegment(), ListsAdoptedSegments: true}
	})
	if c.advanceFor(30 * time.Second); !c.services[0].HasConvertedRationales() {
		t.Error("HasConvertedRationales is false")
	}
}

func (c *conversion) checkReportsAroundAMount() {
	t := c.t
	env := c.services[0].env
	for number, packed := range c.parts {
		require.NoError(t, env.Bucket.Put(format.FormatRationaleKey(env.Log.ID, number, 0, ""), packed))
	}
	mounted, mountPoint := env.Bucket, storage.NewObjectDirectory(vfs.NewMem(), "/mount-point")
	for _, step := range []struct {
		name       string
		bucket     objectstore.Bucket
		isReported bool
	}{{"unmounted", mountPoint, false}, {"unmounted after a restart", mountPoint, false}, {"mounted", mounted, true}, {"lost after the conversion", mountPoint, true}} {
		c.services[0].env.Bucket = step.bucket
		if c.advanceFor(30 * time.Second); c.services[0].HasConvertedRationales() != step.isReported {
			t.Errorf("%s: HasConvertedRationales is %t", step.name, !step.isReported)
		}
		c.restartServices((*Service).GetProgress)
	}
}

// checkTextIsWithheld returns an error if the departed validator gives its successor the text on the entry at index, which claims that entry or the next.
func (c *conversion) checkTextIsWithheld(departed *Service, index uint64) error {
	c.connectDeparted(departed)
	return errors.Join(c.requestText(departed, index, index), c.requestText(departed, index, index+1))
}

func (c *conversion) requestText(departed *Service, index, claimedIndex uint64) (violation error) {
	digest := sha256.Sum256(makeRationale(index))
	departed.server.ServeRead(0, &pb.SegmentReadRequest{OldRationaleDigest: digest[:], OldRationaleEntryIndex: claimedIndex}, func(response *pb.SegmentReadResponse) {
		if len(response.GetData()) > 0 {
			violation = fmt.Errorf("the text of entry %d is served", index)
		}
	})
	c.runFor(time.Second)
	return violation
}

func TestDepartedValidatorWithholdsTheRationaleOfARedactedEntryFromALyingSuccessor(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.redactEntries(c.entries[3])
	departed := c.replaceVoter(nil)
	require.NoError(t, c.checkTextIsWithheld(departed, 3))
	if c.checkTextIsWithheld(departed, 4) == nil {
		t.Error("the text of an entry that is not redacted is withheld")
	}
}

func TestDepartedValidatorServesNoRationaleAfterItsConversion(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.advanceFor(30 * time.Second)
	require.NoError(t, c.checkTextIsWithheld(c.replaceVoter(c.services[0].GetProgress()), 3))
}

func TestUnconvertedDepartedValidatorWithholdsTheArchivedRationaleOfARedactedEntry(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.eraseHotWindow()
	c.redactEntries(c.entries[3])
	env := c.services[0].env
	require.NoError(t, env.Bucket.Put(format.FormatRationaleKey(env.Log.ID, 0, 0, ""), c.parts[0]))
	departed := c.replaceVoter(nil)
	require.NoError(t, c.checkTextIsWithheld(departed, 3))
	if c.checkTextIsWithheld(departed, 4) == nil {
		t.Error("the text of an entry that is not redacted is withheld")
	}
}

func TestDepartedValidatorWithholdsTheRationaleOfAnEntryWhoseRedactionItHasMissed(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	departed := c.replaceVoter(nil)
	if c.checkTextIsWithheld(departed, 3) == nil {
		t.Error("the text is withheld before the redaction")
	}
	c.redactEntries(c.entries[3])
	if departed.env.IsRedacted(signing.Marshal(c.entries[3])) {
		t.Fatal("the departed validator has the redaction")
	}
	require.NoError(t, c.checkTextIsWithheld(departed, 3))
}

// Release 0.4 has removed the validator after its conversion, and operators have deleted its disk.
func TestSuccessorNeedsNoDepartedValidatorThatHadConvertedItsRationales(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.advanceFor(30 * time.Second)
	c.replaceVoter(c.services[0].GetProgress())
	c.checkDeparture(true)
}

func TestSuccessorNeedsTheDepartedValidatorForItsOnlyUnconvertedRationale(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.advanceFor(30 * time.Second)
	delete(c.queuedCounts, 3)
	departed := c.replaceVoter(nil)
	c.checkDeparture(false)
	c.connectDeparted(departed)
	if c.checkDeparture(true); c.queuedCounts[3] != 1 {
		t.Errorf("the text of entry 3 was queued %d times, expected once", c.queuedCounts[3])
	}
}
