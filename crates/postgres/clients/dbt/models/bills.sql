{{ config(materialized='table', indexes=[{'columns': ['meter_id']}]) }}
select meter_id, round(sum(kwh * cents) / 100, 2) as amount, round(avg(kwh), 2) as mean from {{ ref('priced') }} group by 1
