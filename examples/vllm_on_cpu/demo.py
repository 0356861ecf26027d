"""A vLLM server is killed together with three racks, and another carries its conversation on.

`make demo-vllm` installs what this needs, and runs it. It needs no GPU and downloads no model.
"""

import sys
import tempfile
from contextlib import closing

import shardkeep
from tiny_server import Server, make_model, tokens, tokens_of

PROMPT_TOKENS = 12_000
ANSWER_TOKENS = 100
KILLED_AFTER_TOKENS = 30


def interrupted_conversation(cluster, first):
    """Returns the prompt of the second turn, and the part of its answer that arrived."""
    prompt = tokens("a long document", PROMPT_TOKENS)
    answer = first.generate(prompt, ANSWER_TOKENS)
    stored = first.settle()["store", "ok"]
    print(f"Turn 1: the first server read {len(prompt):,} tokens, and stored {stored} chunks.")

    prompt += answer.tokens + tokens("a question", 20)
    received = []
    with closing(first.stream(prompt, ANSWER_TOKENS)) as events:
        while len(received) < KILLED_AFTER_TOKENS:
            received += tokens_of(next(events))
        racks = cluster.racks[:3]
        first.kill()
        cluster.kill_racks(racks)
    received = received[:KILLED_AFTER_TOKENS]
    print(f"Turn 2: after {len(received)} tokens it was killed, with racks {', '.join(racks)}.")
    return prompt, received


def main():
    print("Making a tiny model, and starting 14 racks and two vLLM servers. This takes a minute.")
    with (
        tempfile.TemporaryDirectory() as model,
        shardkeep.LocalCluster(racks=14) as cluster,  # So each session has a slot in every rack.
        Server(make_model(model), cluster.seeds, max_tokens=16_384, timeout=60) as first,
        Server(model, cluster.seeds, max_tokens=16_384, timeout=60) as second,
    ):
        for server in (first, second):
            server.wait()
            server.recompute(tokens("a warm-up", 200), 1)
        prompt, received = interrupted_conversation(cluster, first)
        rest = second.generate(prompt + received, ANSWER_TOKENS - len(received))
        loaded = second.settle()["load", "ok"]
        print(f"The second server loaded {loaded} chunks, or {rest.cached:,} tokens, and went on.")
        undisturbed = second.recompute(prompt, ANSWER_TOKENS)

    print("\nTime to the first token, with a tiny model on one core:")
    print(f"  from shardkeep  {rest.first_token_s:6.2f} s")
    print(f"  recomputing     {undisturbed.first_token_s:6.2f} s\n")
    if received + rest.tokens != undisturbed.tokens:
        return "The tokens differ from those of an undisturbed run."
    if rest.cached < PROMPT_TOKENS:
        return "A part of the first turn had to be recomputed."
    print(f"All {ANSWER_TOKENS} tokens are exactly those of an undisturbed run.")


if __name__ == "__main__":
    sys.exit(main())
