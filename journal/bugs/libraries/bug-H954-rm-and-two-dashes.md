# H954: `rm a -- -x` was refused

**Found by** an independent test of the command line, by a model.

**How it showed.** Any name after `--` was "not expected" if another came before it. Nothing was deleted.

**Cause.** CLI11 leaves a subcommand at `--` unless one of its arguments is still missing.

**Fix.** `rm` declares a last argument that takes no word, so the further names stay with it. An argument with many values would split `[a,b]`.

**Test.** `test_rm_takes_every_word_after_two_dashes_for_a_name`, which fails without the fix.
