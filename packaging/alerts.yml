# Prometheus' rules, for a job named "tallyfold" that scrapes one cluster's nodes and consumers.
groups:
  - name: tallyfold
    rules:
      - alert: TallyfoldNodeDown
        expr: up{job="tallyfold"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: TallyfoldNoLeader
        expr: max by (job) (tallyfold_ledger_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The ledger has no leader, so nothing is saved or answered."}
      - alert: TallyfoldLedgerReplicaBehind
        expr: tallyfold_ledger_caught_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The ledger's replica on {{ $labels.instance }} is behind, or hears no leader."}
      - alert: TallyfoldElections
        expr: max by (job) (increase(tallyfold_ledger_elections_total[15m])) > 10
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The ledger keeps electing leaders."}
      - alert: TallyfoldRepairStuck
        expr: tallyfold_repair_backlog_batches > 0 and tallyfold_repair_backlog_batches >= tallyfold_repair_backlog_batches offset 10m
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks batches, and is not catching up."}
      - alert: TallyfoldRequestsRefused
        expr: sum by (job) (rate(tallyfold_http_request_seconds_count{status=~"429|5.."}[5m])) > 0.05 * sum by (job) (rate(tallyfold_http_request_seconds_count[5m]))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over 5% of the requests are refused or fail."}
      - alert: TallyfoldQueriesOutOfMemory
        expr: increase(tallyfold_queries_out_of_memory_total[15m]) > 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Queries on {{ $labels.instance }} keep running out of memory."}
      - alert: TallyfoldKafkaBrokersDown
        expr: tallyfold_kafka_brokers_up == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The consumer {{ $labels.instance }} does not reach a partition's leader."}
      - alert: TallyfoldKafkaStuck
        expr: tallyfold_kafka_lag > 0 and changes(tallyfold_kafka_offset[10m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The consumer {{ $labels.instance }} saves nothing of partition {{ $labels.partition }}."}
      - alert: TallyfoldKafkaDeadLetters
        expr: increase(tallyfold_kafka_records_total{fate="dead_letter"}[15m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The consumer {{ $labels.instance }} is putting records aside."}
