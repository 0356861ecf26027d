# T904: a test gave an engine a port that a local cluster had

**Found by** the project's CI.

**How it showed.** An engine of SGLang did not start: "port: 26506 ... address already in use".

**Cause.** The test drew the engine's port by chance from 20,000 to 30,000, since the kernel hands out none of those. But
`shardkeep up` takes its ports from 10,240 to 32,767. Up to four clusters of about 36 ports ran beside each of about ten
engines, so by estimate one run in ten or twenty failed. The tests of LMCache's server had the same mistake. Those of the
program asked the kernel for a port and gave it back before their server bound it.

**Fix.** All three take their ports from `reserved_port`, which keeps the socket bound, as `up` itself does.

**What lost.** SGLang can meet through a file in place of a port, but the variable that names the file is part of an
engine's fingerprint, so the engines would share nothing.

**Test.** `test_a_reserved_port_goes_only_to_its_server`, which fails if the socket is given back.
