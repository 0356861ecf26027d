# W4045: `serve` stored a part of an upload as the whole block

An independent test of the clients, by a model, resumed an upload with `curl -C`. The answer was 200, and the block was only the file's tail. `Transfer-Encoding: identity` stored an empty block, and `gzip, chunked` the compressed bytes.

**The cause and the fix.** The server refused `Range` and `Content-Encoding`, but ignored `Content-Range` and unknown transfer codings. It now refuses those too.

**Tests.** `test_a_body_that_is_not_the_whole_block_as_it_is_changes_nothing`.
