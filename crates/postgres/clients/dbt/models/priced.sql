select r.*, c.tariff, t.cents
from {{ ref('readings') }} r join {{ ref('customers') }} c using (meter_id) join {{ ref('tariffs') }} t using (tariff)
