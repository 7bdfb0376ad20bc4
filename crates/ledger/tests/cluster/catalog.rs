//! The catalog grows only as far as the memory of the gateway that is asked allows.

use tallyfold_ledger::{AlterTable, Ledger, Step};
use tallyfold_model::*;

use crate::harness::*;

const CATALOG_BYTES: u64 = 16 << 10;

async fn take(ledger: &Ledger, step: Step) -> Option<Code> {
    soon(ledger.transact(step.into())).await.err().map(|error| error.code)
}

fn create(n: usize) -> Step {
    Step::CreateTable(table(&format!("t{n}")))
}

fn rename(ledger: &Ledger) -> Step {
    let catalog = ledger.catalog();
    let table = catalog.table("t").unwrap();
    let (alterations, mut spec) = (table.history.alterations.len(), table.spec.clone());
    spec.columns[0].name = format!("x{alterations}");
    Step::AlterTable(AlterTable {
        id: table.id,
        alterations,
        spec,
        views: Vec::new(),
        only_renames: false,
    })
}

#[tokio::test(start_paused = true)]
async fn nothing_is_declared_beyond_the_limit_even_at_once() {
    let cluster = Cluster::new(1, 3, 3, |it| it.catalog_bytes = Some(CATALOG_BYTES)).await;
    let ledgers = Vec::from_iter(cluster.ledgers());
    let outcomes =
        futures::future::join_all((0..20).map(|n| take(ledgers[n % 3], create(n)))).await;
    assert_eq!(outcomes.iter().filter(|it| it.is_none()).count(), 6);
    assert!(outcomes.iter().flatten().all(|&code| code == Code::TooLarge));

    let ledger = ledgers[0];
    let (id, select) = (ledger.catalog().table("t").unwrap().id, "SELECT 1".to_string());
    let views = [
        Step::CreateView { name: "v".into(), table: id, alterations: 0, select: select.clone() },
        Step::CreatePlainView {
            name: "v".into(),
            select,
            or_replace: false,
            is_materialized: false,
            security: Default::default(),
        },
    ];
    for view in views {
        assert_eq!(take(ledger, view).await, Some(Code::TooLarge));
    }
    assert_eq!(soon(ledger.reserve_table(table("u"))).await.unwrap_err().code, Code::TooLarge);
    for _ in 0..4 {
        assert_eq!(take(ledger, rename(ledger)).await, None);
    }
    assert_eq!(take(ledger, rename(ledger)).await, Some(Code::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_is_over_the_limit_is_kept_and_can_shrink() {
    let mut cluster = Cluster::new(2, 3, 3, |_| {}).await;
    for n in 0..20 {
        assert_eq!(take(&cluster.ledger(0), create(n)).await, None);
    }
    cluster.nodes.get_mut(&1).unwrap().config.catalog_bytes = Some(CATALOG_BYTES);
    cluster.restart(1).await;
    cluster.save(1, 0..3).await;
    let small = cluster.ledger(1);
    assert_eq!(take(&small, create(20)).await, Some(Code::TooLarge));
    assert_eq!(take(&cluster.ledger(0), create(20)).await, None);
    cluster.check([0, 1, 2]).await;
    assert!(cluster.ledgers().all(|ledger| ledger.catalog().tables.len() == 22));

    let (id, name) = (small.catalog().table("t0").unwrap().id, || "t0".to_string());
    for step in [
        Step::SoftDropTable { id, name: name(), grace: ms(3_600_000) },
        Step::UndropTable { id, name: name() },
        Step::DropTable { id, name: name() },
    ] {
        assert_eq!(take(&small, step).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_catalog_can_be_restored() {
    let cluster = Cluster::new(3, 3, 3, |it| it.catalog_bytes = Some(5 * CATALOG_BYTES)).await;
    let ledger = cluster.ledger(0);
    let mut tables = 0;
    while take(&ledger, create(tables)).await.is_none() {
        tables += 1;
    }
    for name in (0..tables).map(|n| format!("t{n}")) {
        let id = ledger.catalog().table(&name).unwrap().id;
        assert_eq!(take(&ledger, Step::DropTable { id, name }).await, None);
    }

    let temporary = |n| format!("{RESTORING}7_{n}");
    for n in 0..tables {
        assert_eq!(take(&ledger, Step::CreateTable(table(&temporary(n)))).await, None);
    }
    let view = |name: &str| Step::CreatePlainView {
        name: name.into(),
        select: "SELECT 1".into(),
        or_replace: false,
        is_materialized: false,
        security: Default::default(),
    };
    assert_eq!(take(&ledger, view("restored_7")).await, None);
    for n in 0..tables {
        let id = ledger.catalog().table(&temporary(n)).unwrap().id;
        let rename = AlterTable {
            id,
            alterations: 0,
            spec: table(&format!("t{n}")),
            views: Vec::new(),
            only_renames: false,
        };
        assert_eq!(take(&ledger, Step::AlterTable(rename)).await, None);
    }
    assert_eq!(take(&ledger, view("v")).await, None);
    assert_eq!(take(&ledger, Step::DropPlainView("restored_7".into())).await, None);
    assert_eq!(take(&ledger, create(tables)).await, Some(Code::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn tables_that_were_reserved_and_abandoned_bar_no_others() {
    let cluster = Cluster::new(4, 3, 3, |it| it.catalog_bytes = Some(CATALOG_BYTES)).await;
    let ledger = cluster.ledger(0);
    while soon(ledger.reserve_table(table("u"))).await.is_ok() {}
    for n in 0..6 {
        assert_eq!(take(&ledger, create(n)).await, None);
    }
    let (id, name) = (ledger.catalog().table("t0").unwrap().id, "t0".into());
    assert_eq!(take(&ledger, Step::SoftDropTable { id, name, grace: ms(3_600_000) }).await, None);
    assert_eq!(take(&ledger, create(6)).await, Some(Code::TooLarge));
}
