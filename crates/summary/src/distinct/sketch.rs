//! Distinct counts within 2%: ids while they are few, then coupons, then registers.
//!
//! Below 50 values a single collision would be an error of over 2%, so a small set is kept as it
//! is. Coupons take about a byte each on the wire, and registers a fixed 16 KiB in memory.
//!
//! A set that qualifies for a form has only subsets that qualify too. So the form, like its
//! contents, depends on the set of values alone, and not on the way in which it was gathered.

use std::marker::PhantomData;

use arrow::{array::ArrayRef, datatypes::DataType};
use hashbrown::HashSet;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use super::{
    coupon::{self, Coupon, SLOTS},
    registers::Registers,
};
use crate::{
    SampleRate, Statistic,
    count::count_array,
    summary::Summary,
    value::{Raw, Value},
    wire,
};

/// Any ids are kept exactly up to this many.
const MOST_SCATTERED_IDS: usize = 128;
/// Ids that lie this close together take no more bits than their coupons would, so they stay exact
/// until their hash table would outgrow the registers.
const CLOSE_SPAN: u64 = 4 * SLOTS as u64;
const MOST_CLOSE_IDS: usize = 1792;
/// These fill a hash table of 5 KiB. More would be slower to merge and to code than registers are.
const MOST_COUPONS: usize = 896;

/// What a register takes on the wire once there are many values for each.
const REGISTER_BITS: f64 = 4.1;

/// See [`crate::Kind::expected_set_bits`]. An id costs its gap from the last, and a coupon its level besides.
pub fn expected_bits(values: u64, span: u64, may_estimate: bool) -> f64 {
    let gap_bits = |span: u64| (span as f64 / values.max(1) as f64 + 1.0).log2() + 1.5;
    let most_ids = if span < CLOSE_SPAN { MOST_CLOSE_IDS } else { MOST_SCATTERED_IDS };
    if !may_estimate || values <= most_ids as u64 {
        return values as f64 * gap_bits(span);
    }
    let coupon_bits = values as f64 * (gap_bits(SLOTS as u64) + 2.0);
    let full_bits = REGISTER_BITS * SLOTS as f64;
    // The cost rises as that of coupons does at first, and levels off at that of full registers.
    full_bits * (1.0 - (-coupon_bits / full_bits).exp())
}

/// A sketch of a set of values. A portable one hashes them with a fixed seed, and not with its cluster's.
#[derive(Clone, Default)]
pub struct DistinctSketch<V, const IS_PORTABLE: bool = false>(Form<IS_PORTABLE>, PhantomData<V>);

#[derive(Clone)]
enum Form<const IS_PORTABLE: bool> {
    Ids { ids: HashSet<i64>, least: i64, greatest: i64 },
    Coupons(HashSet<Coupon>),
    Registers(Registers),
}

impl<const IS_PORTABLE: bool> Default for Form<IS_PORTABLE> {
    fn default() -> Self {
        Self::Ids { ids: HashSet::new(), least: i64::MAX, greatest: i64::MIN }
    }
}

impl<const IS_PORTABLE: bool> Form<IS_PORTABLE> {
    #[inline]
    fn seed() -> u64 {
        if IS_PORTABLE { 0 } else { crate::hash_seed() }
    }

    #[inline]
    fn draw(id: i64) -> Coupon {
        Coupon::of(id, Self::seed())
    }

    fn of_coupons(coupons: Vec<Coupon>) -> Self {
        let mut form = Self::Coupons(HashSet::with_capacity(coupons.len().min(MOST_COUPONS)));
        form.add_coupons(coupons.into_iter());
        form
    }

    #[inline]
    fn add_ids(&mut self, mut new: impl Iterator<Item = i64>) {
        if let Self::Ids { ids, least, greatest } = self {
            let one_too_many = new.find(|&id| {
                if ids.contains(&id) {
                    return false;
                }
                (*least, *greatest) = (id.min(*least), id.max(*greatest));
                let close = greatest.abs_diff(*least) < CLOSE_SPAN;
                let most = if close { MOST_CLOSE_IDS } else { MOST_SCATTERED_IDS };
                ids.len() >= most || !ids.insert(id)
            });
            let Some(last) = one_too_many else { return };
            let drawn: Vec<_> = ids.iter().chain([&last]).map(|&id| Self::draw(id)).collect();
            *self = Self::of_coupons(drawn);
        }
        self.add_coupons(new.map(Self::draw));
    }

    /// The form must be past ids.
    #[inline]
    fn add_coupons(&mut self, mut new: impl Iterator<Item = Coupon>) {
        if let Self::Coupons(coupons) = self {
            let one_too_many = new.find(|&coupon| {
                !coupons.contains(&coupon)
                    && (coupons.len() >= MOST_COUPONS || !coupons.insert(coupon))
            });
            let Some(last) = one_too_many else { return };
            let mut registers = Registers::default();
            coupons.iter().chain([&last]).for_each(|&coupon| registers.add(coupon));
            *self = Self::Registers(registers);
        }
        let Self::Registers(registers) = self else { unreachable!("ids take no coupons") };
        new.for_each(|coupon| registers.add(coupon));
    }

    fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Ids { ids, .. }, _) if ids.is_empty() => self.clone_from(other),
            (_, Self::Ids { ids, .. }) => self.add_ids(ids.iter().copied()),
            (Self::Registers(ours), Self::Registers(theirs)) => ours.merge(theirs),
            (Self::Coupons(_) | Self::Registers(_), Self::Coupons(coupons)) => {
                self.add_coupons(coupons.iter().copied());
            }
            // Theirs is the later form, so ours goes into a copy of it.
            _ => {
                let ours = std::mem::replace(self, other.clone());
                self.merge(&ours);
            }
        }
    }

    fn discard_known(&mut self, known: &Self) {
        let lacks = |coupon: &Coupon| match known {
            Self::Ids { .. } => true,
            Self::Coupons(coupons) => !coupons.contains(coupon),
            Self::Registers(registers) => registers.lack(*coupon),
        };
        let news: Vec<Coupon> = match (&mut *self, known) {
            (Self::Ids { ids, .. }, Self::Ids { ids: known, .. }) => {
                let news = Vec::from_iter(ids.difference(known).copied());
                *self = Self::default();
                return self.add_ids(news.into_iter());
            }
            (Self::Ids { ids, .. }, _) => {
                ids.iter().map(|&id| Self::draw(id)).filter(lacks).collect()
            }
            (Self::Coupons(coupons), _) => coupons.iter().copied().filter(lacks).collect(),
            (Self::Registers(registers), Self::Registers(_)) => {
                registers.coupons().filter(lacks).collect()
            }
            // Registers have forgotten some coupons, which a smaller form would still count.
            (Self::Registers(_), _) => return,
        };
        *self = if news.is_empty() { Self::default() } else { Self::of_coupons(news) };
    }

    /// The coupons of its values, as far as it remembers them.
    fn coupons(&self) -> Vec<Coupon> {
        match self {
            Self::Ids { ids, .. } => ids.iter().map(|&id| Self::draw(id)).collect(),
            Self::Coupons(coupons) => coupons.iter().copied().collect(),
            Self::Registers(registers) => registers.coupons().collect(),
        }
    }

    fn estimate(&self) -> u64 {
        match self {
            Self::Ids { ids, .. } => ids.len() as u64,
            Self::Coupons(coupons) => coupon::estimate(coupons.len()).round() as u64,
            Self::Registers(registers) => registers.estimate().round() as u64,
        }
    }
}

const IDS: i64 = 0;
const COUPONS: i64 = 1;
const REGISTERS: i64 = 2;

impl<V: Value, const IS_PORTABLE: bool> Summary for DistinctSketch<V, IS_PORTABLE> {
    type Input = V;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, V>]) {
        self.0.add_ids(values.iter().map(|&value| V::id(value, Form::<IS_PORTABLE>::seed())));
    }

    fn merge(&mut self, other: &Self) {
        self.0.merge(&other.0);
    }

    fn is_empty(&self) -> bool {
        match &self.0 {
            Form::Ids { ids, .. } => ids.is_empty(),
            Form::Coupons(coupons) => coupons.is_empty(),
            Form::Registers(_) => false,
        }
    }

    fn discard_known(&mut self, known: &Self) {
        self.0.discard_known(&known.0);
    }

    fn is_coarse(&self) -> bool {
        !matches!(self.0, Form::Ids { .. })
    }

    fn coarsen(&mut self) {
        if !self.is_coarse() {
            self.0 = Form::of_coupons(self.0.coupons());
        }
    }

    fn keep_sample(&mut self, rate: SampleRate) {
        let mut coupons = self.0.coupons();
        coupons.retain(|&coupon| rate.within_sample(coupon).is_some());
        self.0 = Form::of_coupons(coupons);
    }

    fn count_by_sample(&self, rate: SampleRate) -> u64 {
        let sample = self.0.coupons().into_iter().filter_map(|it| rate.within_sample(it));
        Form::<IS_PORTABLE>::of_coupons(sample.collect()).estimate().saturating_mul(rate.one_in())
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        match &self.0 {
            Form::Ids { ids, .. } => ids.allocation_size(),
            Form::Coupons(coupons) => coupons.allocation_size(),
            Form::Registers(_) => SLOTS,
        }
    }

    /// Each group's form, then the ids of all that have ids, then each of the others.
    fn encode(states: &[&Self], writer: &mut Writer) {
        let (mut forms, mut exact, mut others) = (Vec::new(), Vec::new(), Writer::new());
        for state in states {
            forms.push(match &state.0 {
                Form::Ids { ids, .. } => {
                    exact.push(ids);
                    IDS
                }
                Form::Coupons(coupons) => {
                    coupon::write(coupons, &mut others);
                    COUPONS
                }
                Form::Registers(registers) => {
                    registers.write(&mut others);
                    REGISTERS
                }
            });
        }
        writer.ints(&forms);
        wire::write_sorted(exact.into_iter().map(wire::rising), writer);
        writer.raw(&others.into_bytes());
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let forms = reader.ints(groups)?;
        let count = |tag| forms.iter().filter(|&&form| form == tag).count();
        // Registers that are all alike take a few bytes on the wire.
        reader.afford(count(REGISTERS), coupon::SLOTS)?;
        let mut exact = wire::read_sorted::<i64>(count(IDS), reader)?.into_iter();
        let state = |tag| {
            let mut form = Form::default();
            match tag {
                IDS => form.add_ids(exact.next().into_iter().flatten()),
                COUPONS => form = Form::of_coupons(coupon::read(reader)?),
                REGISTERS => form = Form::Registers(Registers::read(reader)?),
                _ => return Err(Error::corrupt(format!("{tag} is no known form of a sketch"))),
            }
            Ok(Self(form, PhantomData))
        };
        forms.into_iter().map(state).collect()
    }

    fn finish(states: &[&Self], _: &Statistic, _: &DataType) -> Result<ArrayRef> {
        Ok(count_array(states.iter().map(|state| state.0.estimate())))
    }
}
