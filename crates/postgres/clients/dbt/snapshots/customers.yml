snapshots:
  - name: by_time
    relation: source('meters', 'customers')
    config: { target_schema: history, unique_key: meter_id, strategy: timestamp, updated_at: changed }
  - name: by_values
    relation: source('meters', 'customers')
    config: { target_schema: history, unique_key: meter_id, strategy: check, check_cols: all, hard_deletes: invalidate }
