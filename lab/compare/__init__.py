"""Compares shardkeep with Redis Cluster and Mooncake Store, which this code calls its peers."""
