//! A table of groups: for each key, one state of each kind that the question needs.

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};
use tallyfold_summary::{Kind, States};

use super::keys::Keys;

/// The types of a table of groups. Both ends of the wire derive it from the question.
#[derive(Clone, Debug)]
pub struct CellTypes {
    pub keys: Vec<DataType>,
    pub states: Vec<(Kind, DataType)>,
}

/// Groups and their states, by column.
pub struct Cells {
    keys: Keys,
    states: Vec<States>,
}

impl Cells {
    pub fn new(types: &CellTypes) -> Result<Self> {
        let states = types.states.iter().map(|(kind, input)| States::new(*kind, input));
        let mut cells =
            Self { keys: Keys::new(&types.keys)?, states: states.collect::<Result<_>>()? };
        cells.fit_states();
        Ok(cells)
    }

    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    pub fn states(&self) -> &[States] {
        &self.states
    }

    pub fn heap_bytes(&self) -> usize {
        self.keys.heap_bytes() + self.states.iter().map(States::heap_bytes).sum::<usize>()
    }

    fn fit_states(&mut self) {
        self.states.iter_mut().for_each(|states| states.resize(self.keys.len()));
    }

    fn number(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<usize>> {
        let groups = self.keys.number(keys, rows)?;
        self.fit_states();
        Ok(groups)
    }

    /// Folds rows in: one column for each key, and then one for each state.
    pub fn add(&mut self, columns: &[ArrayRef], rows: usize) -> Result<()> {
        let (keys, arguments) = columns.split_at(columns.len() - self.states.len());
        let groups = self.number(keys, rows)?;
        self.states
            .iter_mut()
            .zip(arguments)
            .try_for_each(|(ours, values)| ours.add(&groups, values))
    }

    /// Merges in some groups of other states, each under the key in the matching row of `keys`.
    pub fn merge_under<'a>(
        &mut self,
        keys: &[ArrayRef],
        theirs: impl IntoIterator<Item = &'a States>,
        their_groups: &[usize],
    ) -> Result<()> {
        let ours = self.number(keys, their_groups.len())?;
        let pairs: Vec<_> = their_groups.iter().copied().zip(ours).collect();
        self.states.iter_mut().zip(theirs).try_for_each(|(ours, theirs)| ours.merge(theirs, &pairs))
    }

    /// Merges in another table of the same types.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        let groups: Vec<usize> = (0..other.keys.len()).collect();
        self.merge_under(&other.keys.columns(&groups)?, &other.states, &groups)
    }

    pub fn encode(&self, out: &mut Writer) -> Result<()> {
        let groups = self.keys.sorted();
        out.varint(groups.len() as u64);
        self.keys.columns(&groups)?.iter().try_for_each(|column| out.column(column))?;
        self.states.iter().for_each(|states| states.encode(&groups, out));
        Ok(())
    }

    pub fn decode(types: &CellTypes, input: &mut Reader) -> Result<Self> {
        let count = input.varint()? as usize;
        let columns = types.keys.iter().map(|key| input.column(key, count));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let mut keys = Keys::new(&types.keys)?;
        keys.number(&columns, count.min(columns.first().map_or(1, |column| column.len())))?;
        if keys.len() != count {
            return Err(Error::corrupt("a partial has the same group twice"));
        }
        let states = types.states.iter().map(|(kind, of)| States::decode(*kind, of, count, input));
        Ok(Self { keys, states: states.collect::<Result<_>>()? })
    }
}
