//! What an answer says of its rows as a whole, and what only a part of the rows must not decide.

use anyhow::{Result, ensure};
use futures::FutureExt;
use serde_json::json;
use tallyfold_query::{OnUnreachable, QueryRequest};

use crate::{Story, two_homes::TwoHomes};

pub const STORIES: &[(&str, Story)] = &[
    ("rows_that_an_estimate_picks_or_orders_say_so", || by_estimate().boxed_local()),
    ("rows_that_missing_ones_could_refute_are_not_exact", || refutable().boxed_local()),
    ("a_partial_answer_does_not_lack_removed_rows", || removed().boxed_local()),
    ("no_query_fails_on_one_partitions_part_of_a_group", || part_of_a_group().boxed_local()),
];

fn partial(sql: &str) -> QueryRequest {
    QueryRequest { on_unreachable: OnUnreachable::Partial, ..QueryRequest::new(sql) }
}

async fn by_estimate() -> Result<()> {
    let homes = TwoHomes::start().await?;
    homes.table("t (district INT, meter INT)", "district,meter\n1,1").await?;
    for (clause, caveats) in [
        ("HAVING count(DISTINCT meter) > 0 ORDER BY 1", json!([])),
        ("HAVING approx_count_distinct(meter) > 0", json!(["picked_by_estimate"])),
        ("ORDER BY approx_count_distinct(meter)", json!(["ordered_by_estimate"])),
    ] {
        // The second answer comes from the result cache.
        for _ in 0..2 {
            let sql = format!("SELECT district, tallyfold_bounds() FROM t GROUP BY 1 {clause}");
            let reply = homes.cluster.put_at(0, QueryRequest::new(sql)).await?;
            ensure!(json!(reply.caveats) == caveats, "{clause}: {:?}", reply.caveats);
            ensure!((reply.rows[0][1] == "exact") == reply.caveats.is_empty(), "{:?}", reply.rows);
        }
    }
    Ok(())
}

async fn refutable() -> Result<()> {
    let homes = TwoHomes::start().await?;
    homes.table("c (meter INT)", "meter\n2").await?;
    let producers = homes.table("r (meter INT)", "meter\n1").await?;
    homes.cluster.save("r", &producers.far, 1, "meter\n2").await?;
    homes.cut_off_far_nodes();
    for (sql, is_sure) in [
        ("SELECT meter FROM c WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.meter = c.meter)", false),
        ("SELECT meter FROM c WHERE meter NOT IN (SELECT meter FROM r)", false),
        ("SELECT meter FROM c EXCEPT SELECT meter FROM r", false),
        ("SELECT c.meter, r.meter FROM c LEFT JOIN r ON c.meter = r.meter", false),
        ("SELECT meter FROM c WHERE (SELECT count(*) FROM r WHERE r.meter = c.meter) = 0", false),
        ("SELECT meter FROM c WHERE (SELECT meter FROM r WHERE meter = 2) IS NULL", false),
        ("SELECT 1 FROM (SELECT (SELECT 1 FROM r WHERE meter = 2) k) z WHERE k IS NULL", false),
        ("SELECT (SELECT count(*) FROM c), (SELECT count(*) FROM r)", true),
        ("SELECT meter FROM c WHERE meter IN (SELECT meter FROM r)", true),
        ("SELECT meter, count(*) FROM c JOIN r USING (meter) GROUP BY 1 ORDER BY 2", true),
        ("SELECT meter FROM r LIMIT 1", true),
    ] {
        let reply = homes.cluster.put_at(0, partial(sql)).await?;
        ensure!(reply.columns.iter().all(|column| column.exact == is_sure), "{sql}");
        ensure!(reply.caveats.is_empty() == is_sure && !reply.missing.is_empty(), "{sql}");
    }
    for sql in [
        "SELECT meter FROM r GROUP BY 1 HAVING count(*) = 1",
        "SELECT meter, count(*) FROM c JOIN r USING (meter) GROUP BY 1 ORDER BY 2 LIMIT 3",
        "SELECT meter FROM r ORDER BY meter DESC LIMIT 1",
        "SELECT meter FROM r ORDER BY meter DESC OFFSET 1",
        "SELECT DISTINCT ON (meter > 0) meter FROM r ORDER BY meter > 0, meter DESC",
        "SELECT meter FROM c WHERE meter - 1 IN (SELECT meter FROM r ORDER BY 1 DESC LIMIT 1)",
    ] {
        let reply = homes.cluster.put_at(0, partial(sql)).await?;
        ensure!(reply.caveats == ["picked_by_partial_data"], "{sql}");
        ensure!(reply.columns.iter().all(|it| it.exact) && !reply.missing.is_empty(), "{sql}");
    }
    Ok(())
}

async fn removed() -> Result<()> {
    let homes = TwoHomes::start().await?;
    for table in ["whole", "trimmed", "emptied"] {
        homes.table(&format!("{table} (k INT)"), "k\n1\n2\n3").await?;
    }
    homes.cluster.ask("DELETE FROM trimmed WHERE k > 1", None).await?;
    homes.cluster.ask("TRUNCATE emptied", None).await?;
    homes.cut_off_far_nodes();
    let missing = async |table: &str| -> Result<_> {
        let sql = format!("SELECT count(*) FROM {table}");
        Ok(homes.cluster.put_at(0, partial(&sql)).await?.missing)
    };
    let (whole, trimmed) = (&missing("whole").await?[0], &missing("trimmed").await?[0]);
    ensure!(whole["rows"].is_u64() && whole["rows_at_most"].is_null(), "{whole}");
    ensure!(trimmed["rows"].is_null() && trimmed["rows_at_most"].is_u64(), "{trimmed}");
    ensure!(missing("emptied").await?.is_empty());
    Ok(())
}

/// The directory still takes the meter for private, and either of its parts may be the one that fails.
async fn part_of_a_group() -> Result<()> {
    let sql = "SELECT meter FROM t GROUP BY 1 HAVING sum(cost) / sum(kwh) > 1";
    for (cache, first, second) in [(true, 10, 0), (false, 10, 0), (false, 0, 10)] {
        let homes = TwoHomes::start().await?;
        let cluster = &homes.cluster;
        let csv = |meter, kwh, cost| format!("meter,kwh,cost\n{meter},{kwh},{cost}");
        let producers = homes.table("t (meter INT, kwh INT, cost INT)", &csv(1, 1, 1)).await?;
        cluster.save("t", &producers.near, 1, &csv(7, first, 30)).await?;
        cluster.put_at(0, QueryRequest::new("SELECT meter, count(*) FROM t GROUP BY 1")).await?;
        cluster.save("t", &producers.far, 1, &csv(7, second, 0)).await?;
        ensure!(
            cluster.put_at(0, QueryRequest { cache, ..QueryRequest::new(sql) }).await?.rows
                == [[7]]
        );
    }
    Ok(())
}
