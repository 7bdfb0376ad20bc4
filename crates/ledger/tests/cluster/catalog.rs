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
    Step::AlterTable(AlterTable { id: table.id, alterations, spec, views: Vec::new() })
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
        Step::CreatePlainView { name: "v".into(), select, or_replace: false },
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
