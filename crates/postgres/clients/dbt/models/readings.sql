select meter_id, ts, ts::date as day, kwh from {{ source('meters', 'readings') }}
