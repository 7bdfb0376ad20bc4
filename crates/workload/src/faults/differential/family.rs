//! Families of queries that differ in one detail each: a constant, an end of the window, an operator,
//! an aggregate, a key, a `HAVING`, a `LIMIT`, or the table. A cache that overlooks that detail gives
//! one member the answer of another.

use std::iter::repeat_with;

use rand::{RngExt, seq::IndexedMutRandom};

use super::{Chance, PRODUCERS, batches, floor, now, pick};
use crate::faults::{
    data::{Column, Column::*, DISTRICTS, HOUR, MINUTE, SECOND, TARIFFS, Table},
    query::{Ago, Cut, Filter, Key, Query, Statistic},
};

const MEMBERS: usize = 8;
const WIDTHS: [i64; 8] = [SECOND, MINUTE, 15 * MINUTE, HOUR, HOUR, HOUR, 2 * HOUR, 24 * HOUR];

type Measure = (Statistic, Column);

/// Some queries, each bred from an earlier one.
#[derive(Clone)]
pub struct Family {
    pub members: Vec<Query>,
}

impl Family {
    pub fn draw(chance: &mut Chance) -> Self {
        // An empty answer looks like any other, so the filters must let some likely rows pass.
        let sample = batches::sample(chance);
        let has_rows = |query: &Query| {
            let filters = query.at(now()).filters;
            let passing = sample.iter().filter(|row| filters.iter().all(|it| it.holds(row)));
            passing.count() * 100 >= sample.len()
        };
        let mut members = Vec::from_iter(repeat_with(|| founder(chance)).find(has_rows));
        while members.len() < MEMBERS {
            let parent = pick(chance, &members);
            members.push(vary(&parent, chance));
        }
        Self { members }
    }

    /// A member, or now and then a relative that has never been asked.
    pub fn query(&self, chance: &mut Chance) -> Query {
        let member = pick(chance, &self.members);
        if chance.random_ratio(1, 5) { vary(&member, chance) } else { member }
    }

    /// The query of a view that fits one member, or nearly does.
    pub fn view(&self, chance: &mut Chance) -> Query {
        let mut view = self.query(chance);
        for filter in std::mem::take(&mut view.filters) {
            match filter.column() {
                Ts => {}
                _ if chance.random_ratio(1, 4) => view.filters.push(filter),
                column => view.keys.push(Key::Plain(column)),
            }
        }
        if !view.keys.iter().any(|key| key.column() == Ts) && chance.random_ratio(3, 4) {
            view.keys.push(Key::Bucket(pick(chance, &WIDTHS)));
        }
        view.measures.push((Statistic::Rows, Mark));
        view.measures.extend(pick(chance, &self.members).measures);
        view.cut = Cut::All;
        made_valid(view)
    }
}

fn founder(chance: &mut Chance) -> Query {
    let bucket = Key::Bucket(pick(chance, &WIDTHS));
    let keys = match chance.random_range(0..10) {
        0 => vec![],
        1 | 2 => vec![bucket],
        3 | 4 => vec![Key::Plain(District), bucket],
        5 => vec![Key::Plain(District)],
        6 | 7 => vec![Key::Plain(Meter)],
        _ => vec![key(chance), key(chance)],
    };
    let is_wide = keys.contains(&Key::Plain(Meter));
    let mut filters = window(chance);
    filters.extend((0..pick(chance, &[0, 0, 0, 0, 1, 1, 1, 2])).map(|_| filter(chance)));
    made_valid(Query {
        table: pick(chance, &Table::ALL),
        filters,
        keys,
        measures: (0..chance.random_range(1..4)).map(|_| measure(chance)).collect(),
        cut: if is_wide || chance.random_ratio(1, 3) { cut(chance) } else { Cut::All },
    })
}

/// A query that differs from `parent` in one detail.
fn vary(parent: &Query, chance: &mut Chance) -> Query {
    let mut child = parent.clone();
    while child == *parent {
        change(&mut child, chance);
        child = made_valid(child);
    }
    child
}

fn change(query: &mut Query, chance: &mut Chance) {
    match chance.random_range(0..20) {
        0..7 => {
            if let Some(it) = query.filters.choose_mut(chance) {
                *it = nudged_filter(*it, chance);
            }
        }
        7 => add_or_remove(&mut query.filters, filter(chance), chance),
        8 => {
            query.filters.retain(|it| it.column() != Ts);
            query.filters.extend(window(chance));
        }
        9..12 => {
            if let Some(it) = query.measures.choose_mut(chance) {
                *it = nudged_measure(*it, chance);
            }
        }
        12 => add_or_remove(&mut query.measures, measure(chance), chance),
        13 => add_or_remove(&mut query.keys, key(chance), chance),
        14 => match query.keys.choose_mut(chance) {
            Some(Key::Bucket(width)) => *width = pick(chance, &WIDTHS),
            Some(Key::Remainder(_, divisor)) => *divisor += 1,
            _ => query.keys.reverse(),
        },
        15..19 => query.cut = nudged_cut(query.cut, chance),
        _ => query.table = pick(chance, &Table::ALL),
    }
}

fn add_or_remove<T>(items: &mut Vec<T>, new: T, chance: &mut Chance) {
    let at = chance.random_range(0..=items.len());
    if at < items.len() && chance.random_bool(0.6) {
        items.remove(at);
    } else {
        items.insert(at, new);
    }
}

/// Mends what a change has left without a meaning, or without one right answer.
fn made_valid(mut query: Query) -> Query {
    query.keys = without_repeats(query.keys);
    query.measures = without_repeats(query.measures);
    if query.keys.is_empty() && !matches!(query.cut, Cut::Having(_) | Cut::HavingAbove(_)) {
        query.cut = Cut::All;
    }
    let is_score = |&(statistic, column): &Measure| {
        statistic.is_exact() && [Kwh, Voltage, Mark, Meter].contains(&column)
    };
    match query.cut {
        Cut::PlainRows(_) => query.measures.clear(),
        Cut::Ranked { .. } | Cut::HavingAbove(_)
            if !query.measures.first().is_some_and(is_score) =>
        {
            query.measures.insert(0, (Statistic::Sum, Kwh));
        }
        _ if query.measures.is_empty() => query.measures.push((Statistic::Sum, Mark)),
        _ => {}
    }
    query
}

fn without_repeats<T: PartialEq>(items: Vec<T>) -> Vec<T> {
    let mut kept = Vec::new();
    for item in items {
        if !kept.contains(&item) {
            kept.push(item);
        }
    }
    kept
}

fn window(chance: &mut Chance) -> Vec<Filter> {
    let start = constant(Ts, chance);
    let length = pick(chance, &[15 * MINUTE, HOUR, 2 * HOUR, 24 * HOUR]);
    let since = ago(chance);
    match chance.random_range(0..9) {
        0 | 1 => vec![],
        2 | 3 => vec![Filter::From(Ts, start)],
        4 | 5 => vec![Filter::From(Ts, start), Filter::Below(Ts, start + length)],
        6 | 7 => vec![Filter::Since(since)],
        _ => vec![Filter::Since(since), Filter::Before(Ago { step: 1, seconds: 0 })],
    }
}

fn ago(chance: &mut Chance) -> Ago {
    let step = pick(chance, &[1, 1, 1, SECOND, MINUTE, HOUR]);
    Ago { step, seconds: pick(chance, &batches::AGES_SECONDS) }
}

/// A value that rows have, or that lies among theirs.
fn constant(column: Column, chance: &mut Chance) -> i64 {
    match column {
        Ts => {
            let start = now() - pick(chance, &batches::AGES_SECONDS) * SECOND;
            floor(start, pick(chance, &[1, SECOND, MINUTE, 15 * MINUTE, HOUR, HOUR]))
        }
        Meter => batches::meter(chance.random_range(0..PRODUCERS), chance.random_range(0..12)),
        District => chance.random_range(0..DISTRICTS.len() as i64),
        Tariff => chance.random_range(0..TARIFFS.len() as i64),
        Audited => chance.random_range(0..2),
        Source => chance.random_range(0..PRODUCERS),
        _ => batches::kwh(chance),
    }
}

pub fn filter(chance: &mut Chance) -> Filter {
    let column = pick(chance, &[District, District, Meter, Meter, Tariff, Source, Audited, Kwh]);
    let value = constant(column, chance);
    match column {
        Kwh => comparison(column, value, chance),
        _ if chance.random_ratio(2, 3) => Filter::Is(column, value),
        _ => comparison(column, value, chance),
    }
}

fn comparison(column: Column, value: i64, chance: &mut Chance) -> Filter {
    let choices = [
        Filter::Is(column, value),
        Filter::IsNot(column, value),
        Filter::Either(column, value, constant(column, chance)),
        Filter::From(column, value),
        Filter::Above(column, value),
        Filter::Below(column, value),
        Filter::Through(column, value),
        Filter::IsNull(column),
    ];
    pick(chance, &choices)
}

fn nudged_filter(mut filter: Filter, chance: &mut Chance) -> Filter {
    let column = filter.column();
    match &mut filter {
        Filter::Since(time) | Filter::Before(time) => match chance.random_range(0..3) {
            0 => time.seconds += pick(chance, &[1, 60, 3600]),
            1 => time.step = ago(chance).step,
            _ => *time = ago(chance),
        },
        Filter::IsNull(_) => return comparison(column, constant(column, chance), chance),
        Filter::Is(_, value)
        | Filter::IsNot(_, value)
        | Filter::Either(_, _, value)
        | Filter::From(_, value)
        | Filter::Above(_, value)
        | Filter::Below(_, value)
        | Filter::Through(_, value) => {
            let sign = pick(chance, &[-1, 1]);
            match (column, chance.random_range(0..4)) {
                (_, 0) => return comparison(column, *value, chance),
                (Ts, 1 | 2) => *value += sign * pick(chance, &[1, 1, SECOND, MINUTE, HOUR]),
                (Kwh | Meter, 1) => *value += sign,
                _ => *value = constant(column, chance),
            }
        }
    }
    filter
}

fn key(chance: &mut Chance) -> Key {
    match chance.random_range(0..8) {
        0 | 1 => Key::Bucket(pick(chance, &WIDTHS)),
        2 => Key::Remainder(Meter, chance.random_range(2..9)),
        _ => Key::Plain(pick(chance, &[District, Meter, Tariff, Source, Audited, Ts])),
    }
}

fn measure(chance: &mut Chance) -> Measure {
    use Statistic::*;
    let number = pick(chance, &[Kwh, Kwh, Kwh, Voltage, Mark]);
    let any = pick(chance, &[Kwh, Meter, Meter, Tariff, Ts]);
    // A quarter is exact in binary, so no rounding can move the rank of an exact percentile.
    let quarters = 25 * chance.random_range(0..=4);
    let choices = [
        (Rows, Mark),
        (Sum, Mark),
        (Sum, number),
        (Sum, number),
        (Avg, number),
        (Variance, number),
        (SumTimes(chance.random_range(2..5)), Kwh),
        (SumAbove(batches::kwh(chance) as i16), Kwh),
        (Count, any),
        (Min, any),
        (Max, any),
        (Distinct, any),
        (Percentile(quarters), number),
        (ApproxDistinct, any),
        (ApproxQuantile(pick(chance, &[10, 50, 90, 99])), Kwh),
        (ApproxTop(chance.random_range(1..4)), pick(chance, &[Meter, Source])),
    ];
    pick(chance, &choices)
}

/// A measure that has the statistic or the column of the old one.
fn nudged_measure((statistic, column): Measure, chance: &mut Chance) -> Measure {
    let keeps_statistic = chance.random_bool(0.5);
    loop {
        let new = measure(chance);
        let is_alike = match keeps_statistic {
            true => std::mem::discriminant(&new.0) == std::mem::discriminant(&statistic),
            false => new.1 == column,
        };
        if is_alike {
            return new;
        }
    }
}

fn cut(chance: &mut Chance) -> Cut {
    let limit = pick(chance, &[1, 3, 10, 100]);
    match chance.random_range(0..12) {
        0 => Cut::All,
        1 | 2 => Cut::Having(chance.random_range(1..12)),
        3 | 4 => Cut::HavingAbove(chance.random_range(0..8)),
        5 => Cut::LastKeys(limit),
        6 => Cut::PlainRows(limit),
        _ => Cut::Ranked { descending: chance.random_ratio(3, 4), skip: 0, limit },
    }
}

fn nudged_cut(mut old: Cut, chance: &mut Chance) -> Cut {
    match (&mut old, chance.random_range(0..5)) {
        (Cut::All, _) | (_, 0) => return cut(chance),
        (Cut::Having(rows), _) => *rows = rows.saturating_add_signed(pick(chance, &[-1, 1])),
        (Cut::HavingAbove(bound), _) => *bound += pick(chance, &[-1, 1]),
        (Cut::Ranked { descending, .. }, 1) => *descending = !*descending,
        (Cut::Ranked { skip, .. }, 2) => *skip += 1,
        (Cut::Ranked { limit, .. } | Cut::LastKeys(limit) | Cut::PlainRows(limit), _) => {
            *limit = pick(chance, &[*limit + 1, *limit * 2, limit.div_ceil(2)]);
        }
    }
    old
}
