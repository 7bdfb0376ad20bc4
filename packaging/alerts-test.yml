# promtool test rules packaging/alerts-test.yml: each alert is silent for half an hour, and fires once its metrics go wrong.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tallyfold"}', values: 1x30 0x30}
      - {series: 'tallyfold_ledger_leader{job="tallyfold", instance="a"}', values: 1x30 0x30}
      - {series: 'tallyfold_ledger_leader{job="tallyfold", instance="b"}', values: 0x61}
      - {series: tallyfold_ledger_caught_up, values: 1x30 0x30}
      - {series: 'tallyfold_ledger_elections_total{job="tallyfold", instance="a"}', values: 1x15 2x14 2+1x30}
      - {series: tallyfold_repair_backlog_batches, values: 300-10x30 7x30}
      - {series: 'tallyfold_http_request_seconds_count{status="200"}', values: 0+100x61}
      - {series: 'tallyfold_http_request_seconds_count{status="503"}', values: 0+1x30 30+50x30}
      - {series: tallyfold_queries_out_of_memory_total, values: 0x30 0+1x30}
      - {series: tallyfold_kafka_brokers_up, values: 1x30 0x30}
      - {series: 'tallyfold_kafka_lag{partition="0"}', values: 5x61}
      - {series: 'tallyfold_kafka_offset{partition="0"}', values: 0+9x30 270x30}
      - {series: 'tallyfold_kafka_records_total{fate="dead_letter"}', values: 3x30 3+1x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 60m, exp_samples: [{labels: "{}", value: 10}]}
