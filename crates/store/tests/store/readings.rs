//! The table of the benchmark.

use tallyfold_model::{Column, ColumnType, Placement, TableSpec};

pub fn table() -> TableSpec {
    let columns = [
        ("meter_id", ColumnType::BigInt),
        ("district", ColumnType::Text),
        ("feeder", ColumnType::Int),
        ("tariff", ColumnType::Text),
        ("ts", ColumnType::Timestamp),
        ("kwh", ColumnType::Decimal { precision: 12, scale: 3 }),
    ];
    let column =
        |(name, column_type): (&str, _)| Column { name: name.into(), column_type, nullable: true };
    TableSpec {
        name: "readings".into(),
        columns: columns.map(column).into(),
        time_column: Some(4),
        cluster_by: Some(1),
        retention: None,
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}
