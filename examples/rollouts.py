"""Rollouts of a language model share their prompt's KV cache, and outlive its session and three racks.

    pip install torch transformers
    python examples/rollouts.py [MODEL]

MODEL is a folder, or a name on Hugging Face's hub. docs/guides/forks.md explains the calls.
"""

import sys
from typing import Any

import shardkeep
import torch
import transformers

PROMPT = "The night shift at the data centre was quiet until the lights went out. " * 8 + "Then"
ROLLOUTS = 8
TOKENS = 24


class Rollout:
    """Its state is a row for each token: that token's keys and values, and then the next token."""

    def __init__(self, model: Any, rows: torch.Tensor) -> None:
        self.model, self.rows = model, rows

    @classmethod
    def of_prompt(cls, model: Any, tokens: list[int]) -> "Rollout":
        cache = model(torch.tensor([tokens[:-1]])).past_key_values
        return cls(model, rows_of(cache, tokens[1:]))

    @classmethod
    def of_session(cls, model: Any, session: shardkeep.Session) -> "Rollout":
        rows = torch.empty(len(session), session.info(0).size // 4)
        session.restore(rows)
        return cls(model, rows)

    @property
    def tokens(self) -> list[int]:
        return [int(token) for token in self.rows[:, -1]]

    def step(self, seed: int) -> torch.Tensor:
        """Samples one more token, and returns its row."""
        config, length = self.model.config, len(self.rows)
        heads = getattr(config, "num_key_value_heads", config.num_attention_heads)
        layers = self.rows[:, :-1].reshape(length, config.num_hidden_layers, 2, 1, heads, -1)
        cache = transformers.DynamicCache(
            (keys, values) for keys, values in layers.permute(1, 2, 3, 4, 0, 5)
        )
        output = self.model(torch.tensor([self.tokens[-1:]]), past_key_values=cache)
        chance = torch.Generator().manual_seed(seed * 100_000 + length)
        token = torch.multinomial(output.logits[0, -1].softmax(0), 1, generator=chance)
        row = rows_of(output.past_key_values, [int(token)])
        self.rows = torch.cat([self.rows, row])
        return row


def rows_of(cache: Any, next_tokens: list[int]) -> torch.Tensor:
    """Those of the cache's last tokens."""
    layers = torch.stack([torch.cat([layer.keys, layer.values]) for layer in cache.layers])
    by_token = layers[:, :, :, -len(next_tokens) :].permute(3, 0, 1, 2, 4).flatten(1)
    return torch.cat([by_token, torch.tensor(next_tokens)[:, None]], dim=1)


def go_on(model: Any, session: shardkeep.Session, seed: int, tokens: int) -> Rollout:
    rollout = Rollout.of_session(model, session)
    for _ in range(tokens):
        session.append(rollout.step(seed), critical=True)
    return rollout


def with_forks(model: Any, prompt: Rollout) -> list[list[int]]:
    with shardkeep.LocalCluster(racks=20) as cluster:
        with cluster.connect() as client:
            parent = client.create("prompt", forkable=True)
            parent.append_batch(prompt.rows)
            snapshot = parent.snapshot()
            before = client.usage().bytes
            children = [client.fork(snapshot, f"rollout-{seed}") for seed in range(ROLLOUTS)]
            added = client.usage().bytes - before
            print(f"The prompt takes {before >> 10} KiB, and its forks {added >> 10} KiB more.")
            for seed, child in enumerate(children):
                go_on(model, child, seed, TOKENS // 2)
            client.delete("prompt")

        cluster.kill_racks(cluster.racks[:3])
        print("The prompt's session is deleted, three racks are dead, and a new client goes on.")
        with cluster.connect() as client:
            return [
                go_on(model, client.resume(f"rollout-{seed}"), seed, TOKENS // 2).tokens
                for seed in range(ROLLOUTS)
            ]


def main(name: str = "distilbert/distilgpt2") -> None:
    torch.set_grad_enabled(False)
    torch.set_num_threads(1)  # The sums are then made in the same order each time.
    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    prompt = Rollout.of_prompt(model, tokenizer.encode(PROMPT))
    for seed, tokens in enumerate(with_forks(model, prompt)):
        alone = Rollout(model, prompt.rows)
        for _ in range(TOKENS):
            alone.step(seed)
        if tokens != alone.tokens:
            sys.exit(f"rollout {seed} differs from the one without forks")
        print(f"Rollout {seed} is as without forks: {tokenizer.decode(tokens[-TOKENS:])!r}")


if __name__ == "__main__":
    main(*sys.argv[1:])
