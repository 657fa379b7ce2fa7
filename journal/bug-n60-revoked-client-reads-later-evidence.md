# N60: a revoked client read later evidence

Found by a model that tested the clients. A lagging validator admitted `GetEvidence`, caught up behind the read barrier, and returned the bundle of an entry after the revocation.
Access was checked again only after four listed procedures, and only on success.

**Fix.** The check follows every handler except the three submissions, and also precedes an error, which can name an item's size.

**Test.** `TestClientThatIsRevokedDuringAReadGetsNeitherResponseNorError`. **Cost.** None.
