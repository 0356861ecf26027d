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

  - name: silence is not taken for health
    interval: 1m
    alert_rule_test:
      - eval_time: 5m
        alertname: ShardkeepNoNodeAnswers
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No node is both ready and scraped.}
