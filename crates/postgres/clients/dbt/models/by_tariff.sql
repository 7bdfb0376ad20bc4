{{ config(materialized='materialized_view') }}
select tariff, sum(kwh) as kwh from {{ ref('priced') }} group by 1
