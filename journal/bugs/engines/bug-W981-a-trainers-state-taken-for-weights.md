# W981: a trainer's state was taken for a model's weights

**Found by** a reading of the connectors, by a model. It was shown on `fingerprint`, and not on a running engine.

**How it showed.** A folder with `config.json` and `training_args.bin`, whose weights come from elsewhere, got a fingerprint without a `revision`. It stayed the same when those weights changed.
The folders that vLLM and SGLang make for an object store have no such file, so it takes one that the user has made.

**Cause.** Any file that ended in `.bin`, `.pt`, `.pth` or `.safetensors` counted as weights.

**Fix.** The files in which a trainer keeps its arguments, optimizer, scheduler, scaler and random state do not count. They are still hashed, so no model with weights gets another fingerprint.
A list of the names that weights may have was rejected, as the engines load files of any name.

**Test.** `test_a_trainers_state_does_not_stand_for_the_weights`, which fails without the fix.
