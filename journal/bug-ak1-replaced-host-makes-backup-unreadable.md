# AK1: a running replaced host makes a read-only backup unreadable

Found by a model that tested the fix of AJ1, which reopened this part of OD4. After the backup, a validator got a new host and key under its old name, and its old host kept running.
Reads of the backup failed with "validator is recovering", also after that host had stopped. Open; stop the host before the restore.

**Cause.** `hasDeparted` maps a key to a name, so a member's retired key counts as a member's. The read-only nodes store that host's epoch, and enter it without its snapshot.

**Not tried.** A retired key could count as departed, if that does not reopen AJ1, which gave wrong answers.

**Test.** `TestReadOnlyNodeTakesNoEpochFromAReplacedHost` is expected to fail.

**Cost.** None.
