apiVersion: v2
name: shardkeep
description: One shardkeep node on each machine. docs/operating/containers.md is the guide.
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.25.0-0"
