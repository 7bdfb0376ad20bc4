import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** Exits with an exception unless the driver sees what it should. Run by test_tools.py. */
class Jdbc {
  static void expect(String wanted, ResultSet rows, String... columns) throws SQLException {
    var found = new ArrayList<String>();
    while (rows.next()) {
      for (var column : columns) found.add(String.valueOf(rows.getObject(column)));
    }
    expect(wanted, String.join(" ", found));
  }

  static void expect(String wanted, String found) {
    if (!found.matches(wanted)) throw new AssertionError(found + ", not " + wanted);
  }

  /** Batches of INSERT, as they are and rewritten into long VALUES, and then COPY. */
  static void write(String url) throws Exception {
    for (var rewrites : List.of(false, true)) {
      try (var db = DriverManager.getConnection(url + "&reWriteBatchedInserts=" + rewrites)) {
        var statement = db.createStatement();
        db.setAutoCommit(false);
        statement.execute("CREATE TABLE jdbc (n BIGINT NOT NULL, name TEXT, kwh DECIMAL(8,3), ts TIMESTAMP, v FLOAT8)");
        var insert = db.prepareStatement("INSERT INTO jdbc VALUES (?, ?, ?, ?, ?)");
        for (int n = 1; n <= 300; n++) {
          insert.setLong(1, n);
          insert.setString(2, n % 2 == 0 ? null : "o'" + n);
          insert.setBigDecimal(3, BigDecimal.valueOf(n, 3));
          insert.setObject(4, LocalDateTime.of(2026, 1, 1, 0, 0).plusSeconds(n));
          insert.setDouble(5, 0.5);
          insert.addBatch();
        }
        expect("300", "" + Arrays.stream(insert.executeBatch()).filter(it -> it == 1 || it == Statement.SUCCESS_NO_INFO).count());
        db.commit();

        db.setAutoCommit(true);
        for (var n : new Long[] {7L, null}) {
          insert.setObject(1, n);
          insert.addBatch();
        }
        try {
          insert.executeBatch();
          throw new AssertionError("NULL was taken");
        } catch (BatchUpdateException refused) {
          expect("23502", refused.getSQLState());
        }
        var copier = db.unwrap(org.postgresql.PGConnection.class).getCopyAPI();
        expect("1", "" + copier.copyIn("COPY jdbc (n) FROM STDIN", new java.io.StringReader("1000\n")));
        var out = new java.io.StringWriter();
        copier.copyOut("COPY (SELECT count(*), sum(n), count(name), sum(kwh), max(ts), sum(v) FROM jdbc) TO STDOUT CSV", out);
        expect("301,46150,150,45.150,2026-01-01 00:05:00\\+00,150\n", out.toString());
        statement.execute("DROP TABLE jdbc");
      }
    }
  }

  /** The driver sends local times with their offsets, and prepares a stale statement again. */
  static void inAnotherZone(String url) throws Exception {
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Zurich"));
    try (var db = DriverManager.getConnection(url)) {
      var statement = db.createStatement();
      statement.execute("CREATE TABLE zurich (ts TIMESTAMP, day DATE)");
      var insert = db.prepareStatement("INSERT INTO zurich VALUES (?, ?)");
      insert.setTimestamp(1, Timestamp.valueOf("2026-01-15 12:00:00"));
      insert.setDate(2, java.sql.Date.valueOf("2026-03-01"));
      insert.execute();
      expect("12", statement.executeQuery("SELECT max(extract(hour FROM ts))::int AS hour FROM zurich"), "hour");
      var all = db.prepareStatement("SELECT * FROM zurich");
      for (int run = 0; run < 10; run++) {
        if (run == 8) statement.execute("ALTER TABLE zurich ADD COLUMN note TEXT");
        expect("2026-01-15 12:00:00.0 2026-03-01", all.executeQuery(), "ts", "day");
      }
      statement.execute("DROP TABLE zurich");
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (var db = DriverManager.getConnection(arguments[0])) {
      var meta = db.getMetaData();
      expect("true 14 tallyfold public 2", db.isValid(5) + " " + meta.getDatabaseMajorVersion() + " "
          + db.getCatalog() + " " + db.getSchema() + " " + db.getTransactionIsolation());
      expect("tallyfold", meta.getCatalogs(), "TABLE_CAT");
      expect(".*public system", meta.getSchemas(), "TABLE_SCHEM");
      expect("readings TABLE", meta.getTables(null, "public", "r%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
      expect("district_hours MATERIALIZED VIEW", meta.getTables(null, null, "dis%", null), "TABLE_NAME", "TABLE_TYPE");
      expect("meter_id int8 19 0 NO .* kwh numeric 12 3 YES .*", meta.getColumns(null, null, "readings", "%"),
          "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE");
      expect("", meta.getPrimaryKeys(null, "public", "readings"), "COLUMN_NAME");
      expect("ts 1 meter 2", meta.getPrimaryKeys(null, "public", "versioned"), "COLUMN_NAME", "KEY_SEQ");
      expect("", meta.getImportedKeys(null, "public", "readings"), "PKTABLE_NAME");
      expect("", meta.getIndexInfo(null, "public", "readings", false, true), "INDEX_NAME");
      expect("", meta.getFunctions(null, "public", "%"), "FUNCTION_NAME");
      expect("", meta.getProcedures(null, "public", "%"), "PROCEDURE_NAME");
      expect(".*numeric.*", meta.getTypeInfo(), "TYPE_NAME");
      expect("63", "" + meta.getMaxTableNameLength());

      // From the fifth run on, the driver names the statement and asks for binary results.
      var sums = db.prepareStatement("SELECT sum(kwh), max(ts), min(day), approx_quantile(voltage, ?) AS v, count(*) "
          + "FROM readings WHERE district = ? AND ts >= ? AND kwh > ? AND day = ? AND meter_id = ANY(?) LIMIT ?");
      expect("numeric", sums.getMetaData().getColumnTypeName(1));
      for (int run = 0; run < 8; run++) {
        sums.setDouble(1, 1.0);
        sums.setString(2, "north");
        sums.setObject(3, LocalDateTime.of(2026, 1, 1, 0, 0));
        sums.setBigDecimal(4, new BigDecimal("0.0001"));
        sums.setObject(5, LocalDate.of(2026, 1, 1));
        sums.setObject(6, new long[] {1, 2, 3});
        sums.setInt(7, 1);
        expect("3.750 2026-01-01 00:20:00.25 2026-01-01 230.5 2", sums.executeQuery(), "sum", "max", "min", "v", "count");
        expect("snapshot \\d+, complete; v within 1% of rank.*", sums.getWarnings().getMessage());
      }

      var top = db.createStatement().executeQuery("SELECT approx_top_k(district, 1) AS top FROM readings");
      expect("_record", top.getMetaData().getColumnTypeName(1));
      expect(".*north,2.*", top, "top");

      db.setAutoCommit(false);
      var statement = db.createStatement();
      statement.setFetchSize(2);
      expect("1 2 3 4 5", statement.executeQuery("SELECT n FROM generate_series(1, 5) n"), "n");
      statement.setQueryTimeout(1);
      try {
        statement.executeQuery("SELECT count(*) FROM generate_series(1, 200000) a, generate_series(1, 200000) b WHERE a + b = 7");
        throw new AssertionError("it was not cancelled");
      } catch (SQLException cancelled) {
        expect("57014 .*user request", cancelled.getSQLState() + " " + cancelled.getMessage());
      }
      db.rollback();
    }
    write(arguments[0]);
    inAnotherZone(arguments[0]);
  }
}
