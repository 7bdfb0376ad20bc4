{{ config(materialized='incremental', incremental_strategy='merge', unique_key=['meter_id', 'day']) }}
select meter_id, day, sum(kwh) as kwh from {{ ref('readings') }}
{% if is_incremental() %} where day >= (select max(day) from {{ this }}) {% endif %}
group by 1, 2
