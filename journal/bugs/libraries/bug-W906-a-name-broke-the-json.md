# W906: a session's name could break or forge the JSON of `du`

**Found by** an independent test of the operator's tools, by a model. No release had it.

**How it showed.** A name in Latin-1 left its string without the closing quote. With more quotes, a tenant could add entries.

**Cause.** `json_text` dropped invalid UTF-8 after serializing, and Boost's decoder also takes the byte behind a bad first one.

**Fix.** Only the bad byte is dropped. The nodes' log uses the same function.

**Test.** `test_a_name_that_is_not_utf_8_cannot_break_the_json`, which fails without the fix.
