"""Measures shardkeep beside its peers. See docs/peers.md."""
