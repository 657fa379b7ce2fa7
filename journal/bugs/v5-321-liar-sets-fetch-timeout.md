# V5-321: one liar set the timeout of block requests

A model that read the fix of [V5-118](v5-118-slow-link-catch-up.md) found that the window took each response before its validation. One late response of a liar, with a large block, set the timeout to 11.2 s, which the next silent peer then used up.
Validation alone would not help, because a liar can send a valid block late. The timeout now follows the `f+1`-th longest time among distinct peers, and an invalid block undoes the growth of the request size.
`TestLiarsCannotExtendTheFetchTimeout` shows the first rule. On a slow link, a large block is now requested from `f+1` peers before the timeout grows.
