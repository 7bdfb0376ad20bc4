//! Groups the entries of one slice by the codes of their keys, and decodes each distinct key once.

use arrow::array::{Array, ArrayRef};
use hashbrown::HashMap;
use tallyfold_codec::{Codes, Evaluated};
use tallyfold_model::Result;

use super::{Cells, Keys};

/// Codes index an array if there are no more of them than this many for each entry.
const CODES_PER_ENTRY: usize = 2;
const FEW_CODES: usize = 256;

/// The distinct keys among some entries, numbered from 0. Two of them may belong to one group.
pub struct LocalGroups {
    /// For each entry, its local group.
    pub of_entry: Vec<u32>,
    /// For each local group, how many entries it has, which is at least one.
    pub sizes: Vec<u32>,
    /// For each local group, its group in the table.
    pub groups: Vec<usize>,
}

impl LocalGroups {
    /// `keys` has each key's value for each entry. New groups are added to `cells`.
    pub fn new(cells: &mut Cells, mut keys: Vec<Evaluated>) -> Result<Self> {
        let count = keys[0].count;
        let varying = keys.iter().filter(|key| !matches!(key.codes, Codes::Same)).count();
        if varying == 1 && keys.iter().any(|key| matches!(key.codes, Codes::Own)) {
            let columns = keys.into_iter().map(Evaluated::into_array);
            let groups = cells.number(&columns.collect::<Result<Vec<_>>>()?)?;
            return Ok(Self { of_entry: (0..count as u32).collect(), sizes: vec![1; count], groups });
        }
        keys.iter_mut().try_for_each(encode)?;
        let (mut of_entry, codes) = combine(&keys, count);
        let mut sizes = vec![0u32; codes];
        let mut examples = vec![0u32; codes];
        for (entry, &code) in (0..).zip(&of_entry) {
            sizes[code as usize] += 1;
            examples[code as usize] = entry;
        }
        if sizes.contains(&0) {
            let mut used = 0;
            let renumbered = Vec::from_iter(sizes.iter().map(|&size| {
                used += u32::from(size > 0);
                used.saturating_sub(1)
            }));
            of_entry.iter_mut().for_each(|code| *code = renumbered[*code as usize]);
            let mut is_used = sizes.iter().map(|&size| size > 0);
            examples.retain(|_| is_used.next() == Some(true));
            sizes.retain(|&size| size > 0);
        }
        let columns = keys.iter().map(|key| key.pick(&examples).into_array());
        let groups = cells.number(&columns.collect::<Result<Vec<ArrayRef>>>()?)?;
        Ok(Self { of_entry, sizes, groups })
    }

    /// For each entry, its group in the table.
    pub fn of_each(&self) -> Vec<usize> {
        self.of_entry.iter().map(|&local| self.groups[local as usize]).collect()
    }
}

/// Gives a key a dictionary, unless it has one.
fn encode(key: &mut Evaluated) -> Result<()> {
    if !matches!(key.codes, Codes::Own) {
        return Ok(());
    }
    let mut distinct = Keys::new(std::slice::from_ref(key.values.data_type()))?;
    let numbers = distinct.number(std::slice::from_ref(&key.values))?;
    key.values = distinct.columns(&Vec::from_iter(0..distinct.len()))?.remove(0);
    key.codes = Codes::Each(numbers.into_iter().map(|number| number as u32).collect());
    Ok(())
}

/// One code for each entry that stands for the codes of all its keys, and how many there can be.
fn combine(keys: &[Evaluated], count: usize) -> (Vec<u32>, usize) {
    let most_codes = FEW_CODES.max(CODES_PER_ENTRY * count);
    let mut joint = vec![0u32; count];
    let mut joint_codes = 1;
    for key in keys {
        let Codes::Each(codes) = &key.codes else { continue };
        let radix = key.values.len();
        if joint_codes * radix <= most_codes {
            joint.iter_mut().zip(codes).for_each(|(joint, code)| *joint = *joint * radix as u32 + code);
            joint_codes *= radix;
            continue;
        }
        let mut numbers: HashMap<(u32, u32), u32> = HashMap::new();
        for (joint, &code) in joint.iter_mut().zip(codes) {
            let next = numbers.len() as u32;
            *joint = *numbers.entry((*joint, code)).or_insert(next);
        }
        joint_codes = numbers.len();
    }
    (joint, joint_codes)
}
