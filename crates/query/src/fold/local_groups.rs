//! Groups the entries of one slice by the codes of their keys, and decodes each distinct key once.

use std::{slice, sync::Arc};

use arrow::array::Array;
use hashbrown::HashMap;
use tallyfold_codec::{Codes, Evaluated, Totals};
use tallyfold_model::Result;

use super::{Cells, Keys};

/// Codes index an array if there are no more of them than this many for each entry, or if they are few.
const CODES_PER_ENTRY: usize = 2;
const FEW_CODES: usize = 256;
/// So many counters take turns for each of a few codes, so that no increment waits for the last.
const COUNTERS_PER_CODE: usize = 4;

/// The keys of some entries, each as one small code. Two codes may belong to one group.
pub struct LocalGroups {
    /// For each entry, its code.
    pub codes: Vec<u32>,
    /// For each code, how many entries have it.
    pub sizes: Vec<u32>,
    /// The codes that some entry has, and for each of those its group in the table.
    used: Vec<u32>,
    pub groups: Vec<usize>,
    /// Whether each entry's code is its position.
    is_identity: bool,
}

impl LocalGroups {
    /// `keys` has each key's value for each entry. New groups are added to `cells`.
    pub fn new(cells: &mut Cells, mut keys: Vec<Evaluated>) -> Result<Self> {
        let count = keys[0].count;
        let varying = keys.iter().filter(|key| !matches!(key.codes, Codes::Same)).count();
        if varying == 1 && keys.iter().any(|key| matches!(key.codes, Codes::Own)) {
            let columns = keys.into_iter().map(Evaluated::into_array);
            let groups = cells.number(&columns.collect::<Result<Vec<_>>>()?)?;
            let codes = Vec::from_iter(0..count as u32);
            return Ok(Self {
                used: codes.clone(),
                codes,
                sizes: vec![1; count],
                groups,
                is_identity: true,
            });
        }
        keys.iter_mut().try_for_each(give_dictionary)?;
        let mut joint = Joint { codes: None, bound: 1, steps: Vec::new() };
        keys.iter_mut().for_each(|key| joint.extend(key));
        let codes = joint.codes.take().unwrap_or_else(|| vec![0; count]);
        let sizes = count_each(&codes, joint.bound);
        let used = Vec::from_iter((0..joint.bound as u32).filter(|&code| sizes[code as usize] > 0));
        let columns = keys.into_iter().zip(joint.split(used.clone())).map(|(key, codes)| {
            Evaluated { values: key.values, codes: Codes::Each(codes), count: used.len() }
                .into_array()
        });
        let groups = cells.number(&columns.collect::<Result<Vec<_>>>()?)?;
        Ok(Self { codes, sizes, used, groups, is_identity: false })
    }

    /// For each entry, its group in the table.
    pub fn of_each(&self) -> Vec<usize> {
        let of_code = self.of_code();
        self.codes.iter().map(|&code| of_code[code as usize]).collect()
    }

    /// For each code that is used, its group in the table.
    pub fn of_code(&self) -> Vec<usize> {
        let mut of_code = vec![0; self.sizes.len()];
        self.used
            .iter()
            .zip(&self.groups)
            .for_each(|(&code, &group)| of_code[code as usize] = group);
        of_code
    }

    /// From the totals of each code to those that go with [`Self::groups`].
    pub fn keep_used(&self, of_code: Totals) -> Arc<Totals> {
        Arc::new(if self.used.len() < self.sizes.len() {
            of_code.pick(&self.used)
        } else {
            of_code
        })
    }

    /// From the totals of each entry to those that go with [`Self::groups`].
    pub fn merge(&self, of_entry: Arc<Totals>) -> Arc<Totals> {
        if self.is_identity {
            return of_entry;
        }
        self.keep_used(of_entry.merged(&self.codes, self.sizes.len()))
    }
}

fn give_dictionary(key: &mut Evaluated) -> Result<()> {
    if matches!(key.codes, Codes::Own) {
        let mut distinct = Keys::new(slice::from_ref(key.values.data_type()))?;
        let numbers = distinct.number(slice::from_ref(&key.values))?;
        key.values = distinct.columns(&Vec::from_iter(0..distinct.len()))?.remove(0);
        key.codes = Codes::Each(numbers.into_iter().map(|number| number as u32).collect());
    }
    Ok(())
}

/// One code for each entry, which stands for the codes of some keys.
struct Joint {
    /// `None` while they are all 0.
    codes: Option<Vec<u32>>,
    /// All codes are below this.
    bound: usize,
    steps: Vec<Step>,
}

/// How a key's code went into the joint one.
enum Step {
    /// As its last digit in this radix.
    Digit(u32),
    /// By the position of the pair in this list.
    Pair(Vec<(u32, u32)>),
}

impl Joint {
    /// Takes a key's codes out of it.
    fn extend(&mut self, key: &mut Evaluated) {
        let Codes::Each(own) = std::mem::replace(&mut key.codes, Codes::Same) else {
            return self.steps.push(Step::Digit(1));
        };
        let radix = key.values.len() as u32;
        if self.bound * radix as usize <= FEW_CODES.max(CODES_PER_ENTRY * own.len()) {
            match &mut self.codes {
                Some(codes) => {
                    codes.iter_mut().zip(own).for_each(|(code, own)| *code = *code * radix + own)
                }
                None => self.codes = Some(own),
            }
            self.bound *= radix as usize;
            return self.steps.push(Step::Digit(radix));
        }
        let mut numbers = HashMap::new();
        let mut pairs = Vec::new();
        for (code, own) in self.codes.get_or_insert_with(|| vec![0; key.count]).iter_mut().zip(own)
        {
            *code = *numbers.entry((*code, own)).or_insert_with_key(|&pair| {
                pairs.push(pair);
                pairs.len() as u32 - 1
            });
        }
        self.bound = pairs.len();
        self.steps.push(Step::Pair(pairs));
    }

    /// For each key, its own code in each of some joint codes.
    fn split(&self, mut codes: Vec<u32>) -> Vec<Vec<u32>> {
        let mut undo = |step: &Step| {
            let parts = codes.iter().map(|&code| match step {
                Step::Digit(radix) => (code / radix, code % radix),
                Step::Pair(pairs) => pairs[code as usize],
            });
            let own;
            (codes, own) = parts.unzip();
            own
        };
        let mut of_key: Vec<_> = self.steps.iter().rev().map(&mut undo).collect();
        of_key.reverse();
        of_key
    }
}

/// How often each code below `bound` occurs.
fn count_each(codes: &[u32], bound: usize) -> Vec<u32> {
    if bound * COUNTERS_PER_CODE > codes.len() {
        let mut sizes = vec![0; bound];
        codes.iter().for_each(|&code| sizes[code as usize] += 1);
        return sizes;
    }
    let mut counters = vec![[0; COUNTERS_PER_CODE]; bound];
    let (whole, rest) = codes.as_chunks::<COUNTERS_PER_CODE>();
    for turn in whole {
        turn.iter().enumerate().for_each(|(lane, &code)| counters[code as usize][lane] += 1);
    }
    rest.iter().for_each(|&code| counters[code as usize][0] += 1);
    counters.iter().map(|lanes| lanes.iter().sum()).collect()
}
