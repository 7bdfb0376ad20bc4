//! Groups the entries of one slice by the codes of their keys, and decodes each distinct key once.

use std::sync::Arc;

use tallyfold_codec::{Codes, Evaluated, Totals};
use tallyfold_model::Result;

use super::Cells;

/// Codes index an array if there are no more of them than this many for each entry, or if they are few.
const CODES_PER_ENTRY: usize = 2;
const FEW_CODES: usize = 256;
/// Keys without dictionaries take their groups' numbers for codes, if a group has this many entries.
const ENTRIES_PER_GROUP: usize = 2;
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
    pub fn new(cells: &mut Cells, keys: Vec<Evaluated>) -> Result<Self> {
        let count = keys[0].count;
        let most_codes = FEW_CODES.max(CODES_PER_ENTRY * count);
        if joint_codes(&keys).is_some_and(|bound| bound <= most_codes) {
            return Self::by_joint_code(cells, keys);
        }
        let groups = cells.number_coded(keys)?;
        let bound = cells.keys().len();
        if bound * ENTRIES_PER_GROUP <= count {
            let codes = Vec::from_iter(groups.into_iter().map(|group| group as u32));
            let (sizes, used) = count_each(&codes, bound);
            let groups = used.iter().map(|&code| code as usize).collect();
            return Ok(Self { codes, sizes, used, groups, is_identity: false });
        }
        let codes = Vec::from_iter(0..count as u32);
        Ok(Self { used: codes.clone(), codes, sizes: vec![1; count], groups, is_identity: true })
    }

    /// An entry's code has a digit for each key, which is its code in that key's dictionary.
    fn by_joint_code(cells: &mut Cells, mut keys: Vec<Evaluated>) -> Result<Self> {
        let mut joint: Option<Vec<u32>> = None;
        let mut bound = 1;
        let mut radixes = Vec::new();
        for key in &mut keys {
            let radix = radix(key).expect("each key has a dictionary") as u32;
            match (&mut joint, std::mem::replace(&mut key.codes, Codes::Same)) {
                (None, Codes::Each(own)) => joint = Some(own),
                (Some(codes), Codes::Each(own)) => {
                    codes.iter_mut().zip(own).for_each(|(code, own)| *code = *code * radix + own);
                }
                _ => {}
            }
            bound *= radix;
            radixes.push(radix);
        }
        let codes = joint.unwrap_or_else(|| vec![0; keys[0].count]);
        let (sizes, used) = count_each(&codes, bound as usize);
        let mut worth = bound;
        for (key, radix) in keys.iter_mut().zip(radixes) {
            worth /= radix.max(1);
            key.codes = Codes::Each(used.iter().map(|code| code / worth % radix).collect());
            key.count = used.len();
        }
        Ok(Self { groups: cells.number_coded(keys)?, codes, sizes, used, is_identity: false })
    }

    /// Whether each entry has a code of its own, so that nothing is gained by going through them.
    pub fn is_identity(&self) -> bool {
        self.is_identity
    }

    /// For each entry, its group in the table.
    pub fn of_each(&self) -> Vec<usize> {
        if self.is_identity {
            return self.groups.clone();
        }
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

/// How many codes a key has, if it has a dictionary.
fn radix(key: &Evaluated) -> Option<usize> {
    match key.codes {
        Codes::Same => Some(1),
        Codes::Each(_) => Some(key.values.len()),
        Codes::Own => None,
    }
}

/// How many codes some keys have between them, if each has a dictionary.
fn joint_codes(keys: &[Evaluated]) -> Option<usize> {
    keys.iter().try_fold(1usize, |bound, key| bound.checked_mul(radix(key)?))
}

/// How often each code below `bound` occurs, and the codes that do.
fn count_each(codes: &[u32], bound: usize) -> (Vec<u32>, Vec<u32>) {
    let sizes = sizes(codes, bound);
    let used = (0..bound as u32).filter(|&code| sizes[code as usize] > 0).collect();
    (sizes, used)
}

fn sizes(codes: &[u32], bound: usize) -> Vec<u32> {
    if bound > FEW_CODES || bound * COUNTERS_PER_CODE > codes.len() {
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
