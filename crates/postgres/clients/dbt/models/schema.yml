sources:
  - name: meters
    schema: public
    tables: [{ name: readings }, { name: customers }]
models:
  - name: priced
    description: Readings with their prices.
    columns:
      - name: tariff
        description: The customer's tariff.
        data_tests: [{ accepted_values: { arguments: { values: [flat, dual] } } }]
  - name: bills
    description: Each meter's bill.
    columns:
      - name: meter_id
        description: The meter.
        data_tests: [unique, not_null, { relationships: { arguments: { to: ref('customers'), field: meter_id } } }]
