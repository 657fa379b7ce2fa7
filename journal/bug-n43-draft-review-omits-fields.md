# N43: `governance show` and `sign` hid fields of a policy

**Found** by a model that tested membership and governance.

**How it showed.** A draft that enabled automatic waivers, or rewrote an obligation's description, printed like the unedited policy.

**Cause.** The description listed only some fields.

**Fix.** It has every field of a policy. For a profile it now also has each lineage's minimum and rejection budget, and the panels.

**Test.** `TestDescriptionShowsEveryFieldOfAPolicy`, which also covers later fields.

**Cost.** Longer output.
