# Prometheus rules for one cluster, scraped as the job "shardkeep". Each alert has a row in
# docs/operating/monitoring.md. "page" should wake someone; "ticket" can wait for the morning.
groups:
  - name: shardkeep
    rules:
      - alert: ShardkeepBlocksLost
        expr: sum(shardkeep_blocks_lost) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} blocks are lost: see `shardkeep status`."}

      - alert: ShardkeepNoMargin
        expr: sum(shardkeep_blocks{margin="0"}) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} blocks would not outlive one more rack."}

      # Medians, because a node that is cut off sees all the others as down.
      - alert: ShardkeepTooFewRacks
        expr: quantile(0.5, shardkeep_racks{state="up"}) < max(shardkeep_racks_needed)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Only {{ $value }} racks are up, which is too few for new data."}

      - alert: ShardkeepNoNodeAnswers
        expr: absent(shardkeep_ready == 1)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No node is both ready and scraped."}

      - alert: ShardkeepAlarm
        expr: count(shardkeep_alarms > 0)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes have an alarm: see `shardkeep status`."}

      - alert: ShardkeepFull
        expr: sum(shardkeep_memory_free_bytes) / sum(shardkeep_memory_capacity_bytes) < 0.03
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the memory is free."}

      # However much is free in all, new data needs room in enough racks.
      - alert: ShardkeepTooFewRacksWithRoom
        expr: >
          quantile(0.5, shardkeep_racks{state="up"}) - count(max by (rack) (shardkeep_takes_data) == 0)
          < max(shardkeep_racks_needed)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Only {{ $value }} racks have room, which is too few for new data."}

      # A node that is down is not scraped, so it does not count either.
      - alert: ShardkeepTooFewZonesWithRoom
        expr: >
          sum(clamp_max(sum by (zone) (max by (zone, rack) (shardkeep_zone_takes_data)),
          scalar(max(shardkeep_zone_racks_counted)))) < max(shardkeep_zone_racks_needed)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The racks that are up and have room lie in too few zones for new data."}

      # Eviction keeps only a tenth free, so that is healthy while it has idle sessions to take.
      - alert: ShardkeepFillingUp
        expr: >-
          sum(shardkeep_memory_free_bytes) / sum(shardkeep_memory_capacity_bytes)
          < (0.2 - 0.15 * (sum(shardkeep_sessions_idle) > bool 0) or vector(0.2))
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the memory is free."}

      - alert: ShardkeepRepairIsBehind
        expr: sum(shardkeep_blocks_degraded) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Blocks have been short of fragments for half an hour."}

      - alert: ShardkeepRepairIsPaused
        expr: max(shardkeep_repair_paused) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Repair has been paused for an hour."}

      - alert: ShardkeepNodesDown
        expr: quantile(0.5, shardkeep_members{state="down"}) >= 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down."}

      - alert: ShardkeepNodeNotReady
        expr: shardkeep_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs, but has not joined."}

      - alert: ShardkeepRackFlapping
        expr: count by (rack) (shardkeep_rack_flapping) > scalar(sum(shardkeep_ready)) / 3
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.rack }} keeps coming and going."}

      - alert: ShardkeepCorruptMemory
        expr: >
          increase(shardkeep_store_corrupt_fragments_total[1h]) > 0
          or increase(shardkeep_store_corrupt_headers_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Data on {{ $labels.instance }} has failed its checksum."}

      - alert: ShardkeepVersionMismatch
        expr: sum(increase(shardkeep_net_version_mismatches_total[10m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A client or a node speaks another version of the protocol."}

      - alert: ShardkeepEtcdRefusesWrites
        expr: max(shardkeep_etcd_refuses_writes) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "etcd is full or fails its writes: `shardkeep status` says what to do."}

      # etcd's own metrics show nothing if the cause is a firewall or a certificate.
      - alert: ShardkeepEtcdOutOfReach
        expr: avg(shardkeep_etcd_out_of_reach) >= 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of the nodes cannot reach etcd."}

      # From etcd's own metrics, scraped as the job "etcd".
      - alert: ShardkeepEtcdHasNoLeader
        expr: max(etcd_server_has_leader{job="etcd"}) == 0 or max(up{job="etcd"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Without etcd no session is created or deleted, and none repaired."}

      - alert: ShardkeepEtcdFillingUp
        expr: >
          max(etcd_mvcc_db_total_size_in_bytes{job="etcd"}
          / etcd_server_quota_backend_bytes{job="etcd"}) > 0.75
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "etcd has used {{ $value | humanizePercentage }} of its quota."}
