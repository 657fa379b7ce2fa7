# V6-20: a deleted spare segment stopped the replica

A simulated fault deleted `log/spare` of a running validator. The next segment's rename failed, and the replica stopped with a storage error, although that file holds only zeros.
Nothing was lost, because the node reopens its store. The log now creates the segment as it does without a spare. `TestDeletedSpareFailsNoSync` fails without the fix.
