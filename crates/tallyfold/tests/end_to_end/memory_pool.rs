//! Each part of a node claims its own memory, so only a whole node shows whether the claims fit together.

use tallyfold_query::QueryConfig;

use crate::{harness::Cluster, postgres::Client};

#[tokio::test]
async fn the_pool_has_all_that_is_guaranteed_and_lends_groups_their_whole_budget() {
    for whole in [256 << 20, 300_000_000, 1 << 30, 4 << 30, 1 << 40] {
        // A single node has every role. A login shows that PostgreSQL's door has made its claim too.
        let cluster = Cluster::with_settings(1, &[&format!("memory_bytes={whole}")]);
        drop(Client::ready(&cluster));
        let metrics = cluster.client(0).metrics().await.unwrap();
        let claimed = metrics.total("tallyfold_memory_reserved_bytes") as usize;
        // Half of the groups' budget is among the claims, and they borrow the other half.
        let borrowed = QueryConfig::within(whole).groups_budget_bytes.div_ceil(2);
        assert!((whole / 2..=whole - borrowed).contains(&claimed), "{claimed} of {whole} bytes");
    }
}
