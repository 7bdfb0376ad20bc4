select * from {{ source('meters', 'customers') }}
