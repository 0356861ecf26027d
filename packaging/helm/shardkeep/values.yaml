image:
  # Required. No image is published: build packaging/Containerfile, and push it.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Required. All of etcd's members, as "https://host:port". Do not use Kubernetes's own etcd.
etcd: []

# Tells apart clusters that share an etcd, and cannot be changed later. The default is made of the
# namespace and the release, so that each release is a cluster of its own.
cluster: ""

# The cluster's id, which has 16 hexadecimal digits. By default `helm install` draws one, founds the
# cluster, and keeps the id in the ConfigMap <release>-id. Set it for a release that has no such
# ConfigMap yet, and wherever the chart is rendered without access to Kubernetes, as by Argo CD.
clusterId: ""

# The label of each machine that names its rack. Machines without it get no pod.
rackLabel: topology.kubernetes.io/zone
# A label that names a group of racks that may fail together, such as a row on one power feed.
zoneLabel: ""

# How many racks a critical block outlives. 3 needs nine racks, 2 needs five, and 1 needs three. It
# is fixed when the cluster is founded.
tolerance: 3

# The arena of each node, which is taken from the machine's /dev/shm. To change it later, drain the
# node and delete its arena.
memoryMiB: 1024
# What each node keeps on disk under hostDir, so that sessions outlive a power cut. The arena is then
# a cache. It is off because it takes that space at once, and makes a write wait for two flushes. Set
# it wherever sessions are worth more than that (journal/decisions/disks/disks.md).
diskGiB: 0
# A pod requests this much on top of the arena. It has no limit, because killing the node would not
# free the arena.
overheadMiB: 512
# The request is the node's weight against the other pods. It needs this much only in a storm, and
# they get what it leaves. It has no limit, because a throttled node delays every read that needs it.
cpu: "2"

tls:
  # Required, unless allowInsecure is set. A secret with ca.pem, node.pem, node.key and token.keys.
  secretName: ""
# Run without TLS. Whoever reaches a node may then read and delete every session.
# That is why it is off. It saves the certificates and the cost of TLS, which made the p99 of
# resumes in storm-fast 1.18 to 1.40 times as long at dca1112. Turn it on only in a network where
# everybody is trusted (journal/decisions/tenants/security.md and journal/runs/performance-runs.md).
allowInsecure: false

# On the machine's own address. A second release on the same machines needs other ports.
port: 7700
httpPort: 7701

# The node's id is kept on each machine, in a subfolder named after the namespace and the release.
hostDir: /var/lib/shardkeep-pods

# Further flags of `shardkeep node`, such as --log-level=debug, or --replace where machines are
# reinstalled under their old names with nobody to run `shardkeep forget`.
extraArgs: []

nodeSelector: {}
tolerations: []
# Nodes need a priority above that of all other work on their machines, or that takes their place.
# If this is empty, the chart makes a class of 1,000,000.
priorityClassName: ""
podAnnotations: {}

# For the Prometheus Operator. It scrapes every node as the job "shardkeep".
# It is off because the chart would not install without that operator. Turn it on if you have it.
# The gain was not measured (journal/decisions/operating/packaging.md).
podMonitor:
  enabled: false
  labels: {}
