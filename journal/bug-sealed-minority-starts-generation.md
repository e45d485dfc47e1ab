# One sealed node made `accept-loss` end an intact generation

Found by a review. A command that was interrupted after its first seal left one node sealed. If the other nodes then recovered, the next
`accept-loss` closed every session, although it promises to change nothing beside an intact majority.

**Cause.** Any sealed node counted as an unfinished change.

**Fix.** With an intact majority the command changes nothing. It fails, and names the node to erase.

**Cost.** That node mirrors its history again.

**Test.** `GenerationScenario.SealedMinorityStartsNoGenerationOnAnIntactCluster`.
