# H188: a manifest with one id for two extents crashed its reader

**How it showed.** A long run of the fuzzer of manifests failed an assertion in `Log::last_gap_in`, on `def4956`. It has not been seen in a real cluster, whose nodes draw the ids at random.

**The cause.** The length of an extent came from one of the two, and its missing records from the other, which had none. The code then took the last of those.

**The fix.** It looks whether there is any.

**Tests.** `ForgedManifest.*`.

**The cost.** None.
