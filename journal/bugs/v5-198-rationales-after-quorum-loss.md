# V5-198: Rationales stay undispersed after a brief loss of the quorum

**Found** by a model that tested a recorded history with empty and old disks.

**How it showed.** Two of four validators were down for 3 s. After all were ready again, an author lost its disk 4 s after a commit, and its texts for that commit with it. After 12 s, nothing was lost. Release 0.4 does the same.

**Cause.** Not isolated. An author has one bundle in flight, so the one from the outage delays all later ones. The suspects are the backoff of `pollHolders`, and a holder that acknowledges again only after its earlier ballot is settled.

**State.** Open. No fix was attempted yet.

**Test.** `core/rationales-stay-undispersed-after-quorum-returns` in `internal/knownbug/scripts`, as an expected failure.
