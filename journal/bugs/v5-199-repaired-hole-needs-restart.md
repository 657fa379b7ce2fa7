# V5-199: Intact blocks above a repaired hole are ignored until another restart

**Found** by a model that tested damaged disks.

**How it showed.** With more than `t` damaged disks, a validator stayed unready after its missing block was repaired. Release 0.4 does the same.

**Cause,** by reading. `restoreBlock` in `internal/protocol/consensus/recovery.go` drops a stored block whose parent is missing, and nothing replays it.

**State.** Open. No fix was attempted yet.

**Test.** `core/repaired-hole-needs-another-restart` in `internal/knownbug/scripts`, as an expected failure.
