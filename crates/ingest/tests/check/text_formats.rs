//! CSV and NDJSON: how values are spelled, and where an error says that it is.

use arrow::util::display::array_value_to_string;
use tallyfold_model::ColumnType::*;

use super::*;

#[test]
fn values_are_read_exactly_or_refused() {
    let widest = Decimal { precision: 38, scale: 0 };
    let nines = "9".repeat(38);
    let cases = [
        (Boolean, " YES ", Some("true")),
        (Boolean, "2", None),
        (Int, "2147483648", None),
        (Int, "1.5", None),
        (Int, "12.0", Some("12")),
        (BigInt, "-9223372036854775808", Some("-9223372036854775808")),
        (BigInt, "9223372036854775808", None),
        (BigInt, "9.007199254740993e15", Some("9007199254740993")),
        (BigInt, "\"\"", None),
        (MONEY, "1.005", Some("1.01")),
        (MONEY, "-1.005", Some("-1.01")),
        (MONEY, "1.00499999999999999999999999999999999999999999", Some("1.00")),
        (MONEY, ".5e-2", Some("0.01")),
        (MONEY, "5e-4", Some("0.00")),
        (MONEY, "0e2000000000", Some("0.00")),
        (MONEY, "1e2000000000", None),
        (MONEY, "9999.994", Some("9999.99")),
        (MONEY, "9999.995", None),
        (MONEY, "NaN", None),
        (MONEY, "-.", None),
        (MONEY, "1.2.3", None),
        (widest, &nines, Some(&nines)),
        (widest, "1e38", None),
        (Double, "-Infinity", Some("-inf")),
        (Double, "-0", Some("-0.0")),
        (Double, "1e999", None),
        (Double, "1e-999", None),
        (Text, " a\"b ", Some(" a\"b ")),
        (Date, "2027-02-29", None),
        (Date, "2027-01-01T10:00:00", None),
        (Date, "2027-01-01 19:00:00-05", None),
        (Date, "2027-01-01T23:59:59.9999999", None),
        (Date, "2027-01-01T00:00:00.000+01:00", Some("2027-01-01")),
        (Timestamp, "2100-07-01 00:00:00 Europe/Zurich", Some("2100-06-30T22:00:00")),
        (Timestamp, "2400-02-29 00:00:00 Australia/Sydney", Some("2400-02-28T13:00:00")),
        // Summer time begins on the last Sunday of March.
        (Timestamp, "2104-03-29 12:00:00 Europe/Zurich", Some("2104-03-29T11:00:00")),
        (Timestamp, "2104-03-30 12:00:00 Europe/Zurich", Some("2104-03-30T10:00:00")),
        (Timestamp, "2027-01-01", Some("2027-01-01T00:00:00")),
        (Timestamp, "2027-01-01 00:00:00+02", Some("2026-12-31T22:00:00")),
        (Timestamp, "2027-07-01 12:00:00 CET", Some("2027-07-01T11:00:00")),
        (Timestamp, "1900-07-01 12:00:00 EST", Some("1900-07-01T17:00:00")),
        (Timestamp, "1967-07-01 12:00:00 MST", Some("1967-07-01T19:00:00")),
        (Timestamp, "1944-07-01 12:00:00 HST", Some("1944-07-01T22:00:00")),
        (Timestamp, "2027-07-01 12:00:00 CEST", Some("2027-07-01T10:00:00")),
        (Timestamp, "1969-12-31T23:59:59.9999995Z", Some("1970-01-01T00:00:00")),
        (Timestamp, "2027-01-01T25:00:00", None),
        (Timestamp, "2027-01-01 10:00:00+05:59", Some("2027-01-01T04:01:00")),
        (Timestamp, "2027-01-01 10:00:00+05:60", None),
        (Timestamp, "2027-01-01 10:00:00-0599", None),
        (Timestamp, "1798761600", None),
    ];
    for (column_type, spelling, expected) in cases {
        let rows = read(&table(&[("v", column_type)]), Format::Csv, format!("v\n{spelling}\n"));
        let value = rows.map(|rows| array_value_to_string(rows.column(0), 0).unwrap());
        assert_eq!(value.as_deref().ok(), expected, "{spelling} as {column_type}");
    }
}

#[test]
fn csv_may_have_a_byte_order_mark_crlf_and_any_column_order() {
    let plain = read(&every_type(), Format::Csv, "id,name\n1,a\n2,\n").unwrap();
    let windows = "\u{feff}\"Name\",id\r\n\"a\",1\r\n\r\n,2";
    assert_eq!(read(&every_type(), Format::Csv, windows).unwrap(), plain);
}

#[test]
fn a_blank_line_under_one_column_is_a_null() {
    let rows = read(&table(&[("v", Text)]), Format::Csv, "v\n\n\"\"\n").unwrap();
    assert_eq!((rows.num_rows(), rows.column(0).null_count()), (2, 1));
}

#[test]
fn a_bad_csv_row_is_named() {
    let cases: [(&[u8], _); 13] = [
        (b"", "the body is empty"),
        (b"name\na\n", "the header (line 1): column \"id\": it is missing"),
        (b"id,nmae\n", "has no column \"nmae\""),
        (b"id,n,id\n", "column \"id\" is given twice"),
        (b"id,name\n1,\"a\nb\"\nx,c\n", "row 2 (line 4): column \"id\": \"x\" does not fit"),
        (b"id,name\n,a\n", "row 1 (line 2): column \"id\": the value is NULL"),
        (b"id,name\n1,\xff\n", "row 1 (line 2): column \"name\": the value is not UTF-8"),
        (b"id,name\n1,\"a\xff\"\n", "row 1 (line 2): column \"name\": the value is not UTF-8"),
        (b"id,name\n1,a\n\xff", "row 2 (line 3): column \"id\": the value is not UTF-8"),
        (b"id,name\n1,a\n2", "row 2 (line 3): column \"name\": the row ends before it"),
        (b"id,name\n1,a,b\n", "row 1 (line 2): it has more fields"),
        (b"id,name\n1,\"a", "row 1 (line 2): column \"name\": the body ends inside quotes"),
        (b"id,name\n1,\"a\"b\n", "row 1 (line 2): column \"name\": a comma"),
    ];
    for (body, expected) in cases {
        assert_bad_row(read(&every_type(), Format::Csv, body), expected);
    }
}

#[test]
fn a_bad_json_row_is_named() {
    let cases: [(&[u8], _); 11] = [
        (br#"{"n":1}"#, "column \"id\": it is missing"),
        (br#"{"id":null}"#, "column \"id\": the value is NULL"),
        (br#"{"id":1,"m":1}"#, "table \"t\" has no column \"m\""),
        (br#"{"id":1,"id":1}"#, "column \"id\" is given twice"),
        (br#"{"id":1,"name":5}"#, "column \"name\": \"5\" does not fit"),
        (br#"{"id":true}"#, "column \"id\": \"true\" does not fit"),
        (br#"{"id":[1]}"#, "column \"id\": \"[1]\" does not fit"),
        (b"{\"id\":1,\"name\":\"\xff\"}", "column \"name\": bad JSON"),
        (br#"{"id":1"#, "bad JSON"),
        (br#"{"id":1} {"id":2}"#, "bad JSON"),
        (b"[1]", "bad JSON"),
    ];
    for (line, expected) in cases {
        let body = [b"{\"id\":0}\n\n", line].concat();
        let expected = format!("row 2 (line 3): {expected}");
        assert_bad_row(read(&every_type(), Format::Ndjson, body), &expected);
    }
}
