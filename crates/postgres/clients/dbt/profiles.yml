tallyfold:
  target: test
  outputs:
    test:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('PGPORT') | int }}"
      user: dbt
      password: "{{ env_var('PGPASSWORD') }}"
      dbname: tallyfold
      schema: marts
      threads: 4
