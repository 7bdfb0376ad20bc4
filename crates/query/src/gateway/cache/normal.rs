//! The form in which a question is kept, so that as many as possible are the same one.

use tallyfold_model::{ColumnType, Table};
use tallyfold_sql::{Fragment, Shape, Sieve};

use crate::{
    cell_shape::Bucket,
    fold::identifying_column,
    grain::Grain,
    plan::Plan,
    region::{window, within},
};

/// A question as it is kept: by the start of each bucket of time, over whole buckets only. Every
/// way of writing the bucket, and every window that slides over it, then has the same `family`.
pub struct Normal {
    pub family: Fragment,
    pub fragment: Fragment,
    pub bucket: Option<Bucket>,
}

impl Normal {
    pub fn of(plan: &Plan) -> Self {
        let mut fragment = plan.fragment.clone();
        if has_few_groups(plan) {
            fragment.sieve = Sieve::default();
        }
        let by_bucket =
            Self::by_bucket(&plan.table, &fragment).filter(|_| fragment.sieve.is_open());
        by_bucket.unwrap_or_else(|| Self { family: fragment.clone(), fragment, bucket: None })
    }

    fn by_bucket(table: &Table, fragment: &Fragment) -> Option<Self> {
        let time = &table.spec.columns[table.spec.time_column?];
        let (column, mut family) = (time.name.clone(), fragment.clone());
        let Shape::Groups { keys, .. } = &mut family.shape else { return None };
        let (at, grain) =
            (0..).zip(&*keys).find_map(|(at, key)| Some((at, Grain::naming(key, &column)?)))?;
        keys.remove(at);
        keys.insert(0, grain.start_of(&column));

        let times;
        (times, family.filter) = window(&family.filter, &column);
        let mut fragment = family.clone();
        if let Some(times) = times {
            fragment.filter.extend(within(&column, grain.cut(times)?.0));
        }
        (time.column_type == ColumnType::Timestamp).then_some(Self {
            family,
            fragment,
            bucket: Some(Bucket { column, grain }),
        })
    }
}

/// Whether it is a dashboard's: by buckets of time, and perhaps by `cluster_by`. Kept without its
/// sieve, such a question can slide and be shared, which spares more than the sieve would.
fn has_few_groups(plan: &Plan) -> bool {
    let (spec, Some(groups)) = (&plan.table.spec, plan.groups()) else { return false };
    let grain = |key| Grain::naming(key, spec.time_column_name()?).filter(|it| it.width > 1);
    let is_cluster =
        |key| identifying_column(key, spec).is_some_and(|at| Some(at) == spec.cluster_by);
    let keys = &groups.grouping.keys;
    keys.iter().any(|key| grain(key).is_some())
        && keys.iter().all(|key| grain(key).is_some() || is_cluster(key))
}
