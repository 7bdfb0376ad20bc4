//! The arguments of `time_bucket_gapfill`, and the range of times that they and `WHERE` allow.

use arrow::datatypes::DataType::{self, Date32, Utf8};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Expr, lit},
};
use tallyfold_model::time::{Zone, parse_instant};

use super::GAPFILL;
use crate::{
    error::{bad_sql, unsupported},
    names::FUNCTIONS,
    parameters, scalar,
    syntax::LABEL,
    types::{INTERVAL, TIMESTAMP, wall_clock},
    typing::{Typer, bucket::text, fold, relabel},
};

impl Typer<'_> {
    /// The call of `time_bucket` that makes the groups, which is yet to be typed, and the range: a width, the first
    /// and last times as microseconds on the buckets' clock, and a zone.
    pub(super) fn range(&self, arguments: Vec<Expr>) -> Result<(Expr, [Expr; 4])> {
        let misuse =
            || bad_sql(format!("write \"{GAPFILL}\"(width, time [, zone] [, start, finish])"));
        let mut plain = arguments[..2].to_vec();
        let third = arguments.get(2).cloned();
        let mut arguments = self.named_arguments(arguments)?;
        let [(_, width), (_, time), options @ ..] = &mut arguments[..] else {
            return Err(misuse());
        };
        let own = match self.type_of(time)? {
            own @ (Date32 | DataType::Timestamp(..)) => own,
            Utf8 | DataType::Null => TIMESTAMP,
            _ => {
                return Err(unsupported(format!(
                    "\"{GAPFILL}\" takes an interval and a timestamp"
                )));
            }
        };
        let unnamed = options.iter().take_while(|(name, _)| name.is_none()).count();
        let has_zone = unnamed > 2 || unnamed > 0 && self.is_zone(&options[0].1, unnamed == 1)?;
        let mut places = ["timezone", "start", "finish"].into_iter().skip(usize::from(!has_zone));
        for (name, _) in &mut options[..unnamed] {
            *name = Some(places.next().ok_or_else(misuse)?.into());
        }
        let called = |names: &[&str]| {
            let all = options.iter().filter_map(|(name, value)| Some((name.as_deref()?, value)));
            Vec::from_iter(all.filter(|(name, _)| names.contains(name)))
        };
        if ["timezone", "start", "finish"].iter().any(|name| called(&[name]).len() > 1) {
            return Err(misuse());
        }
        let zone = called(&["timezone"]).pop().map(|(_, zone)| zone.clone());
        let as_zone = |third| scalar::untyped(LABEL).call(vec![third, lit("timezone")]);
        plain.extend(third.filter(|_| zone.is_some()).map(as_zone));
        let bucket = scalar::call("time_bucket", plain);

        let kind = kind_of(&self.type_of(&self.typed(bucket.clone())?)?);
        let call = |name, values| self.call(FUNCTIONS.scalars[name].call(values)).map(fold);
        let end = |given, operators, tightest| {
            let limits = |names| {
                let each = called(names).into_iter();
                each.map(|(name, it)| self.limit(name, it.clone(), &own))
                    .collect::<Result<Vec<_>>>()
            };
            let (mut choices, bounds) = (limits(given)?, limits(operators)?);
            choices.extend((!bounds.is_empty()).then(|| call(tightest, bounds)).transpose()?);
            if choices.is_empty() {
                return Err(bad_sql(format!(
                    "\"{GAPFILL}\" needs a start and a finish: give them as its last arguments, or compare its time with constants in WHERE"
                )));
            }
            relabel(self.convert(call("coalesce", choices)?, &kind)?, &TIMESTAMP)
        };
        let first = end(&["start"][..], &[">", ">="][..], "greatest")?;
        let last = end(&["finish"], &["<", "<="], "least")?;
        let zone = self.convert(zone.unwrap_or(lit("UTC")), &Utf8)?;
        Ok((bucket, [self.convert(width.clone(), &INTERVAL)?, first, last, zone]))
    }

    /// Whether the third argument is a zone, and not the start. If it `is_last`, any text that is no time is one.
    fn is_zone(&self, value: &Expr, is_last: bool) -> Result<bool> {
        Ok(match text(value).filter(|_| !parameters::is_example(value)) {
            Some(text) => parse_instant(text).is_none() && (is_last || Zone::named(text).is_some()),
            None => is_last && self.type_of(value)? == Utf8,
        })
    }

    /// The least or the greatest time of its `own` type that an end or a comparison allows.
    fn limit(&self, name: &str, mut value: Expr, own: &DataType) -> Result<Expr> {
        match self.type_of(&value)? {
            Utf8 | DataType::Null => value = self.convert(value, own)?,
            Date32 | DataType::Timestamp(..) => {}
            _ => return Err(bad_sql(format!("the {name} of \"{GAPFILL}\" must be a time"))),
        }
        let apply = |sign, time, by| self.call(scalar::call(sign, vec![time, by])).map(fold);
        let microsecond = || lit(ScalarValue::new_interval_mdn(0, 0, 1000));
        let before = |time| {
            self.convert(apply("-", self.convert(time, &kind_of(own))?, microsecond())?, own)
        };
        let step = if *own == Date32 { lit(1) } else { microsecond() };
        match name {
            "<" | "finish" => before(value),
            ">" => apply("+", self.convert(value, own)?, step),
            ">=" if *own == Date32 => apply("+", before(value)?, step),
            _ => self.convert(value, own),
        }
    }
}

/// The kind of timestamp that holds a time of this type.
pub(super) fn kind_of(own: &DataType) -> DataType {
    if *own == TIMESTAMP { TIMESTAMP } else { wall_clock() }
}
