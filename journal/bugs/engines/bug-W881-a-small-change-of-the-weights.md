# W881: a small change to the weights kept the fingerprint

**How it showed.** The embeddings of eight tokens were trained, and saved to the same folder. The restarted server loaded its old chunks, and gave wrong tokens.
Found by an independent test of the real programs, by a model.

**The cause.** The fingerprint had 256 samples of each file, on the guess that training changes weights throughout.

**The fix.** Every byte is hashed, by 16 threads. By reasoning, samples of each tensor lost, since they too miss a few rows. A file's times cannot be used, as they differ between machines.

**The cost.** A start reads the model's folder once more, in SGLang once for each rank. That was not measured with a large model. At about 1 GB/s for each core, 140 GB from the page cache take some ten seconds,
and from a slow file server as long as the load did. An adapter's first load holds up vLLM's scheduler for as long as its hash takes.

**Tests.** `test_a_fingerprint_follows_every_byte_of_the_weights`.
