# L18: a node that restarted often never scrubbed

Found by the outside review of `0f9f5e8`.

**Cause.** The scrubber waited about 30 s after a start, and then began at the first fragment.

**Fix.** A node that starts with data scrubs at once, from a random record of a random holding, and goes on into a whole
round without a rest. To store the position would cover the arena more evenly, but would change its format.

**Tests.** `Scrubber.*` and `Scrubbing.*`.

**Cost (reasoned).** Scrubbing, which is idle work, now also runs in a node's first 30 s. A node that never stays up for a
round reaches each fragment only by chance, so some wait several rounds' time.
