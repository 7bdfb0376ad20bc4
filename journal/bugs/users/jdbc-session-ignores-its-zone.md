# users/jdbc-session-ignores-its-zone

**Found by** an independent check that used the product as an analyst does.

**Showed.** With the driver in Zurich, `ts::date = ?` found 96 quarter hours of a day that has 100.

**Cause.** The zone in a greeting that looked like JDBC's was dropped, for the sake of earlier programs.

**Fix.** That guess is deleted. It costs programs that counted on UTC a `SET TIME ZONE 'UTC'`.

**Test.** The case, and `a_greeting_of_jdbc_has_its_zone` in `postgres/src/settings.rs`, and `Jdbc.java` with the real driver.
