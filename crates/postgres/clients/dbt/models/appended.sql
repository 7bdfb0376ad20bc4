{{ config(materialized='incremental', on_schema_change='sync_all_columns') }}
select meter_id, ts, kwh, {{ "true as is_late" if is_incremental() else "day" }} from {{ ref('readings') }}
{% if is_incremental() %} where ts > (select max(ts) from {{ this }}) {% endif %}
