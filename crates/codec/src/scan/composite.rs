//! An expression that is a function of other expressions, each of which is computed at its own level.
//!
//! A price that depends on a meter's plan and on the hour varies from row to row. But the plan is
//! found once for each series, the hour once for each tick, and the price once for each pair of them.

use std::sync::Arc;

use arrow::array::ArrayRef;
use tallyfold_model::{Code, Result};

use super::{Codes, Evaluated, Expression, expression::Function};

pub(super) struct Composite {
    pub parts: Vec<Expression>,
    pub function: Arc<Function>,
}

impl Composite {
    /// Its values, from those that `evaluate` gives for its parts. It is `None` if a part fails on some
    /// value, for the whole may not need that part there, as in an arm of a `CASE`.
    pub fn evaluate(
        &self,
        count: usize,
        evaluate: impl Fn(&Expression) -> Result<Evaluated>,
    ) -> Result<Option<Evaluated>> {
        match self.parts.iter().map(evaluate).collect() {
            Ok(parts) => self.combine(parts, count).map(Some),
            Err(error) if matches!(error.code, Code::BadValue | Code::Overflow) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Its values, from those of its parts. Where these have few combinations, each is computed once.
    pub fn combine(&self, parts: Vec<Evaluated>, count: usize) -> Result<Evaluated> {
        let combinations = parts.iter().try_fold(1usize, |product, part| match part.codes {
            Codes::Same => Some(product),
            Codes::Own => None,
            Codes::Each(_) => product.checked_mul(part.values.len()),
        });
        let Some(combinations) = combinations.filter(|&it| it <= count) else {
            return (self.function)(arrays(parts)?, count);
        };
        if combinations == 1 {
            let only = parts.iter().map(|part| part.pick(&[0])).collect();
            let values = (self.function)(arrays(only)?, 1)?.into_array()?;
            return Ok(Evaluated { values, codes: Codes::Same, count });
        }
        let mut codes = vec![0; count];
        for part in &parts {
            if let Codes::Each(own) = &part.codes {
                let radix = part.values.len() as u32;
                codes.iter_mut().zip(own).for_each(|(code, own)| *code = *code * radix + own);
            }
        }
        // Only the combinations that occur are computed, since another might fail.
        let mut numbers = vec![u32::MAX; combinations];
        let mut first_entries = Vec::new();
        for (entry, code) in (0..).zip(&mut codes) {
            let number = &mut numbers[*code as usize];
            if *number == u32::MAX {
                *number = first_entries.len() as u32;
                first_entries.push(entry);
            }
            *code = *number;
        }
        let distinct = parts.iter().map(|part| part.pick(&first_entries)).collect();
        Ok((self.function)(arrays(distinct)?, first_entries.len())?.pick(&codes))
    }
}

fn arrays(parts: Vec<Evaluated>) -> Result<Vec<ArrayRef>> {
    parts.into_iter().map(Evaluated::into_array).collect()
}
