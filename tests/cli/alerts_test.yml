# For `promtool test rules`.
rule_files: [../../packaging/alerts.yml]
tests:
  - name: one node that is cut off raises nothing, and two racks that are really down do
    interval: 1m
    input_series:
      - {series: 'shardkeep_racks{instance="a",state="up"}', values: 1x20}
      - {series: 'shardkeep_racks{instance="b",state="up"}', values: 10x10 8x10}
      - {series: 'shardkeep_racks{instance="c",state="up"}', values: 10x10 8x10}
      - {series: 'shardkeep_racks_needed{instance="a"}', values: 9x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardkeepTooFewRacks}
      - eval_time: 15m
        alertname: ShardkeepTooFewRacks
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Only 8 racks are up, which is too few for new data."}

  - name: a cluster that eviction keeps healthy is not filling up, until nothing is left to evict
    interval: 1m
    input_series:
      - {series: shardkeep_memory_capacity_bytes, values: 100x90}
      - {series: shardkeep_memory_free_bytes, values: 10x60 2x30}
      - {series: shardkeep_sessions_idle, values: 500x30 0x29 500x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: ShardkeepFillingUp}
      - eval_time: 59m
        alertname: ShardkeepFillingUp
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: Only 10% of the memory is free.}
      - eval_time: 89m
        alertname: ShardkeepFillingUp
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: Only 2% of the memory is free.}

  - name: blocks without a margin wake nobody if repair is quick
    interval: 1m
    input_series:
      - {series: 'shardkeep_blocks{margin="0"}', values: 0 7 3 0x10 5x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: ShardkeepNoMargin}
      - eval_time: 21m
        alertname: ShardkeepNoMargin
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 5 blocks would not outlive one more rack.}

  - name: a rack flaps if many say so
    interval: 1m
    input_series:
      - {series: 'shardkeep_ready{instance="a"}', values: 1x5}
      - {series: 'shardkeep_ready{instance="b"}', values: 1x5}
      - {series: 'shardkeep_ready{instance="c"}', values: 1x5}
      - {series: 'shardkeep_rack_flapping{instance="a",rack="rc"}', values: 1x5}
      - {series: 'shardkeep_rack_flapping{instance="b",rack="rc"}', values: 1x5}
      - {series: 'shardkeep_rack_flapping{instance="c",rack="ra"}', values: 1x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: ShardkeepRackFlapping
        exp_alerts:
          - exp_labels: {severity: ticket, rack: rc}
            exp_annotations: {summary: rc keeps coming and going.}

  - name: a rack has room while one of its nodes has, and too few such racks wake somebody
    interval: 1m
    input_series:
      - {series: 'shardkeep_racks{instance="a",state="up"}', values: 3x20}
      - {series: 'shardkeep_racks_needed{instance="a"}', values: 3x20}
      - {series: 'shardkeep_takes_data{instance="a",rack="ra"}', values: 0x20}
      - {series: 'shardkeep_takes_data{instance="b",rack="ra"}', values: 1x5 0x5 1x8}
      - {series: 'shardkeep_takes_data{instance="c",rack="rc"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardkeepTooFewRacksWithRoom}
      - eval_time: 9m
        alertname: ShardkeepTooFewRacksWithRoom
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Only 2 racks have room, which is too few for new data."}
      - {eval_time: 15m, alertname: ShardkeepTooFewRacksWithRoom}

  - name: a large zone does not make up for a small one that is full or down
    interval: 1m
    input_series:
      - {series: 'shardkeep_zone_racks_counted{instance="a"}', values: 2x20}
      - {series: 'shardkeep_zone_racks_needed{instance="a"}', values: 3x20}
      - {series: 'shardkeep_zone_takes_data{zone="large",rack="ra"}', values: 1x20}
      - {series: 'shardkeep_zone_takes_data{zone="large",rack="rb"}', values: 1x20}
      - {series: 'shardkeep_zone_takes_data{zone="large",rack="rc"}', values: 1x20}
      - {series: 'shardkeep_zone_takes_data{zone="small",rack="rd"}', values: 1x4 0x4 1x4 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardkeepTooFewZonesWithRoom}
      - eval_time: 9m
        alertname: ShardkeepTooFewZonesWithRoom
        exp_alerts: &too_few_zones
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The racks that are up and have room lie in too few zones for new data.
      - {eval_time: 14m, alertname: ShardkeepTooFewZonesWithRoom}
      - {eval_time: 19m, alertname: ShardkeepTooFewZonesWithRoom, exp_alerts: *too_few_zones}

  - name: one node that cannot reach etcd wakes nobody, and most do
    interval: 1m
    input_series:
      - {series: 'shardkeep_etcd_out_of_reach{instance="a"}', values: 1x10}
      - {series: 'shardkeep_etcd_out_of_reach{instance="b"}', values: 0x5 1x4}
      - {series: 'shardkeep_etcd_out_of_reach{instance="c"}', values: 0x5 1x4}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardkeepEtcdOutOfReach}
      - eval_time: 9m
        alertname: ShardkeepEtcdOutOfReach
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 100% of the nodes cannot reach etcd.}

  - name: silence is not taken for health
    interval: 1m
    alert_rule_test:
      - eval_time: 5m
        alertname: ShardkeepNoNodeAnswers
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No node is both ready and scraped.}

  - name: an etcd that fills up opens a ticket, and pages until it takes writes again
    interval: 1m
    input_series:
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="etcd",instance="e"}', values: 80x20}
      - {series: 'etcd_server_quota_backend_bytes{job="etcd",instance="e"}', values: 100x20}
      - {series: 'shardkeep_etcd_refuses_writes{instance="a"}', values: 0x9 1x4 0x5}
      - {series: 'shardkeep_etcd_refuses_writes{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 8m
        alertname: ShardkeepEtcdFillingUp
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: etcd has used 80% of its quota.}
      - {eval_time: 8m, alertname: ShardkeepEtcdRefusesWrites}
      - eval_time: 13m
        alertname: ShardkeepEtcdRefusesWrites
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "etcd is full or fails its writes: `shardkeep status` says what to do."
      - {eval_time: 17m, alertname: ShardkeepEtcdRefusesWrites}
