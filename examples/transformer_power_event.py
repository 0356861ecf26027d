"""A transformer is killed with three racks while it generates, and resumes from its KV cache.

    pip install '.[transformers]' && python examples/transformer_power_event.py

The model is small, has random weights and runs on the CPU. Block 0 of its session holds the tokens
and is critical. Block n holds the keys and values of pass n, and all but the newest few are bulk.
One commit stores a token together with its passes.

If a bulk block is lost, even just for now: its pass is run again, from the tokens and the cache before it, and stored
again. That costs time, and changes no token. The example says how many were lost.
"""

import hashlib
import random
import subprocess
import sys
import time

import numpy
import shardkeep
import torch
from transformers import DynamicCache, LlamaConfig, LlamaForCausalLM

PROMPT_TOKENS = 4096
PROMPT_TOKENS_A_PASS = 256
NEW_TOKENS = 48
KILLED_AFTER = 24
LAYERS, KV_HEADS, HEAD_SIZE = 8, 2, 64
SESSION = "story"


class Generator:
    def __init__(self):
        torch.set_num_threads(2)
        torch.set_grad_enabled(False)
        torch.manual_seed(0)
        config = LlamaConfig(
            vocab_size=4096,
            hidden_size=8 * HEAD_SIZE,
            intermediate_size=1536,
            num_hidden_layers=LAYERS,
            num_attention_heads=8,
            num_key_value_heads=KV_HEADS,
            max_position_embeddings=8192,
            initializer_range=0.1,  # Large enough for the cache to decide the next token.
        )
        self.model = LlamaForCausalLM(config).eval()
        self.tokens = torch.randint(config.vocab_size, (PROMPT_TOKENS,)).tolist()
        self.cache = DynamicCache()

    def passes(self):
        """(first, end) of the tokens of each pass, up to the one that makes the next token."""
        starts = range(0, PROMPT_TOKENS, PROMPT_TOKENS_A_PASS)
        prompt = [(first, first + PROMPT_TOKENS_A_PASS) for first in starts]
        return prompt + [(first, first + 1) for first in range(PROMPT_TOKENS, len(self.tokens))]

    def run(self, first, end):
        """Returns the next token, and what the pass added to the cache."""
        tokens = torch.tensor([self.tokens[first:end]])
        logits = self.model(tokens, cache=self.cache, logits_to_keep=1).logits
        added = [
            torch.stack([layer.keys[0, :, first:], layer.values[0, :, first:]])
            for layer in self.cache.layers
        ]
        return int(logits.argmax()), torch.stack(added).numpy()

    def load(self, blocks):
        if not blocks:
            return
        shape = (LAYERS, 2, KV_HEADS, -1, HEAD_SIZE)
        parts = [torch.frombuffer(block, dtype=torch.float32).view(shape) for block in blocks]
        for layer, (keys, values) in enumerate(torch.cat(parts, dim=3)):
            self.cache.update(keys[None], values[None], layer)

    def generate(self, session, new_tokens):
        while len(self.tokens) < PROMPT_TOKENS + new_tokens:
            blocks = []
            for first, end in self.passes():
                if first == self.cache.get_seq_length():
                    token, added = self.run(first, end)
                    blocks.append(added)
            self.tokens.append(token)
            if session:
                tokens = numpy.array(self.tokens, dtype=numpy.int32)
                session.commit(writes={0: tokens}, appends=blocks)

    def resume(self, session):
        """Returns how many passes were lost and had to be run again."""
        self.tokens = numpy.frombuffer(session.read(0), dtype=numpy.int32).tolist()
        done = self.passes()[:-1]
        arrived, lost = [], 0
        for index, block in session.blocks(skip_lost=True, copy=False):
            if block is None:
                self.load(arrived)
                arrived, lost = [], lost + 1
                session.write(index, self.run(*done[index - 1])[1])
            elif index > 0:
                arrived.append(block)
        self.load(arrived)
        return lost

    def result(self):
        cache = hashlib.sha256(self.cache.layers[-1].values.numpy().tobytes()).hexdigest()[:16]
        return f"tokens {self.tokens[PROMPT_TOKENS:]}, cache {cache}"


def first_worker(seeds):
    session = shardkeep.connect(seeds).create(SESSION, critical_first=1, critical_last=4)
    session.append(b"")
    generator = Generator()
    generator.generate(session, KILLED_AFTER)
    print(f"has made {KILLED_AFTER} tokens", flush=True)
    generator.generate(session, NEW_TOKENS - 1)
    sys.stdin.read()


def second_worker(seeds):
    generator = Generator()
    began = time.monotonic()
    session = shardkeep.connect(seeds).resume(SESSION)
    lost = generator.resume(session)
    resumed = time.monotonic()
    generator.model(torch.tensor([generator.tokens[:-1]]), logits_to_keep=1)
    print(
        f"resumed at token {len(generator.tokens) - PROMPT_TOKENS} in {resumed - began:.2f} s, "
        f"with {lost} of {len(session)} blocks lost and made again; "
        f"recomputing the cache takes {time.monotonic() - resumed:.2f} s"
    )
    generator.generate(session, NEW_TOKENS)
    print(generator.result())


def main():
    undisturbed = Generator()
    undisturbed.generate(None, NEW_TOKENS)
    print("undisturbed:", undisturbed.result())

    # A session takes 14 racks, so here any three hold a part of it.
    with shardkeep.LocalCluster(racks=14) as cluster:
        first = subprocess.Popen(
            [sys.executable, __file__, "first", cluster.seeds],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        print("first worker:", first.stdout.readline(), end="")
        racks = random.sample(cluster.racks, 3)
        first.kill()
        cluster.kill_racks(racks)
        first.wait()
        print(f"Killed the first worker, and {', '.join(racks)}.")
        lines = subprocess.check_output(
            [sys.executable, __file__, "second", cluster.seeds], text=True
        ).splitlines()
    for line in lines:
        print("second worker:", line)
    if lines[-1] != undisturbed.result():
        sys.exit("The two runs differ.")
    print("The tokens and the cache are exactly those of the undisturbed run.")


if __name__ == "__main__":
    if len(sys.argv) == 1:
        main()
    else:
        {"first": first_worker, "second": second_worker}[sys.argv[1]](sys.argv[2])
