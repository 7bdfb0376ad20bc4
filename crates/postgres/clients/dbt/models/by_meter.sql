{{ config(materialized='materialized_view', indexes=[{'columns': ['meter_id']}]) }}
select meter_id, sum(kwh) as kwh from {{ source('meters', 'readings') }} group by 1
