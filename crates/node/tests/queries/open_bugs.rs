//! Stories that are expected to fail. Each shows one of the README's known issues.

use anyhow::{Result, bail, ensure};
use futures::{FutureExt, future::LocalBoxFuture};

use crate::{
    Story,
    cluster::{Cluster, PLAIN, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_mean_just_under_a_half_is_rounded_down", || {
        let sql = "SELECT round(avg(x) * 1, 2)::text FROM (VALUES (0.004999999999999999)) t (x)";
        should_fail(gives(sql, "0"), "it gives 0.01")
    }),
    ("a_logarithm_just_over_a_whole_number_is_rounded_up", || {
        should_fail(gives("SELECT ceil(log(2, 35184372088833))::text", "46"), "it gives 45")
    }),
];

/// Stands for `#[should_panic(expected = …)]`, which this suite's harness lacks.
fn should_fail(
    story: impl Future<Output = Result<()>> + 'static,
    expected: &'static str,
) -> LocalBoxFuture<'static, Result<()>> {
    let judge = move |outcome: Result<()>| match outcome {
        Ok(()) => bail!("this bug is mended, so take it off the known issues"),
        Err(error) if error.to_string().contains(expected) => Ok(()),
        Err(error) => Err(error),
    };
    story.map(judge).boxed_local()
}

/// `sql/near-miss-taken-for-a-boundary`
async fn gives(sql: &str, expected: &str) -> Result<()> {
    let reply = Cluster::start(&PLAIN).await.ask(sql, None).await?;
    let value = text(&reply.rows[0][0]);
    ensure!(value == expected, "it gives {value}");
    Ok(())
}
