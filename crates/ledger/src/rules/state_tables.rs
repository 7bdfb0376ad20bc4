//! Making, altering and dropping the views that have a [state table](tallyfold_model::StateSource).

use std::{sync::Arc, time::Duration};

use tallyfold_model::{
    Alteration, HiddenReason, InheritedLoss, KeySet, Loss, Result, RetentionWatermark, Snapshot,
    StateSource, Table, TableId, TableSpec, View, ViewChange, ViewId, ZoneMap,
};

use super::{catalog::Definitions, hidden::hidden, refusals::conflict};

impl Definitions {
    /// Gives the state table that is now to be deleted for good, if there is one.
    pub(super) fn change_view(
        &mut self,
        at: Snapshot,
        change: ViewChange,
        resolve: impl Fn(TableId) -> TableId,
        now_micros: i64,
    ) -> Result<Option<TableId>> {
        let resolved = |source: StateSource| StateSource {
            table: resolve(source.table),
            is_dropped: false,
            ..source
        };
        match change {
            ViewChange::Create { spec, source, alterations } => {
                let states = Table::new(TableId(self.next_id()), at, spec);
                self.attach(at, states, source.select.clone(), resolved(source), alterations)?;
            }
            ViewChange::Attach { states, name, select, source, alterations } => {
                let is_free = |it: &&Arc<Table>| {
                    it.state_source().map_or(it.is_visible(), |it| it.is_dropped)
                };
                let states =
                    self.table(resolve(states)).filter(is_free).ok_or_else(|| changed(&name))?;
                let mut states = Table::clone(states);
                states.spec.name = name;
                self.attach(at, states, select, resolved(source), alterations)?;
            }
            ViewChange::Alter { states, alterations, spec, retention } => {
                let (states, source, _) = self.view_with_states(resolve(states), &spec.name)?;
                self.require_unaltered(states.id, alterations, &spec.name)?;
                // The next step of its retention raises the limit to where it belongs.
                let states = Table { limit: states.watermark, ..altered(at, states, spec) };
                self.put_states(at, states, StateSource { retention, ..source }, None);
            }
            ViewChange::Drop { states, name, was_dropped: true, .. } => {
                let source = self.table(resolve(states)).and_then(|it| it.state_source());
                source.filter(|it| it.is_dropped).ok_or_else(|| changed(&name))?;
                return Ok(Some(resolve(states)));
            }
            ViewChange::Drop { states, name, grace, .. } => {
                let (mut states, source, view) = self.view_with_states(resolve(states), &name)?;
                self.drop_view(at, view.id);
                if grace.is_zero() {
                    return Ok(Some(states.id));
                }
                states.history.drop_number = self.next_drop_number();
                self.put_states(
                    at,
                    states,
                    StateSource { is_dropped: true, ..source },
                    Some((now_micros, grace)),
                );
            }
        }
        Ok(None)
    }

    /// Has the state table of a view, if it has one, take the name that the view is about to get.
    pub(super) fn rename_states(&mut self, at: Snapshot, view: &str, new_name: &str) {
        if let Some(states) = self.catalog.states_named(view) {
            let spec = TableSpec { name: new_name.into(), ..states.spec.clone() };
            let states = altered(at, Table::clone(states), spec);
            self.catalog_mut(at).tables.insert(states.id, states.into());
        }
    }

    /// Fails if a view has states, which only a [`ViewChange`] may part it from.
    pub(super) fn require_stateless(&self, view: ViewId) -> Result<()> {
        let view = &self.catalog.views[&view];
        self.catalog.states_of(view).map_or(Ok(()), |_| Err(changed(&view.name)))
    }

    fn attach(
        &mut self,
        at: Snapshot,
        states: Table,
        select: String,
        source: StateSource,
        alterations: usize,
    ) -> Result<()> {
        let name = states.spec.name.clone();
        self.require_unaltered(source.table, alterations, &name)?;
        self.require_free(&name)?;
        self.create_view(at, name, source.table, select)?;
        self.put_states(at, states, source, None);
        Ok(())
    }

    fn view_with_states(&self, id: TableId, name: &str) -> Result<(Table, StateSource, View)> {
        let found = self.catalog.view(name).and_then(|view| {
            let states = self.catalog.states_of(view).filter(|it| it.id == id)?;
            Some((Table::clone(states), states.state_source()?.clone(), View::clone(view)))
        });
        found.ok_or_else(|| changed(name))
    }

    /// `grace` is the start and the length of a dropped view's grace period.
    fn put_states(
        &mut self,
        at: Snapshot,
        mut states: Table,
        source: StateSource,
        grace: Option<(i64, Duration)>,
    ) {
        let (now_micros, kept) = grace.unwrap_or((i64::MAX, Duration::ZERO));
        states.history.hidden = Some(hidden(HiddenReason::States(source), at, now_micros, kept));
        self.catalog_mut(at).tables.insert(states.id, states.into());
    }

    /// Has a table's views go on naming the lost batches that its next watermark passes, since their
    /// states will lack those for good.
    pub(super) fn pass_losses_on(&mut self, at: Snapshot, id: TableId, next: RetentionWatermark) {
        let catalog = self.catalog.clone();
        let table = &catalog.tables[&id];
        for loss in table.real_losses() {
            let (amounts, times) = match loss {
                Loss::Batches(lost) => (lost.counted_ttl_buckets(), lost.zone_map.times),
                Loss::Inherited { rows: Some(lost), .. } => {
                    (lost.until.clone(), lost.zone_map.times)
                }
                // A loss of unknown size never expires.
                _ => continue,
            };
            let passed = amounts.range(table.watermark..next).filter(|(_, it)| it.batches > 0);
            let lost = InheritedLoss::new(
                passed.map(|(&end, &it)| (end, it)),
                ZoneMap { times, keys: KeySet::Any },
            );
            for states in catalog.state_tables(id).filter(|_| !lost.until.is_empty()) {
                let states =
                    self.catalog_mut(at).tables.get_mut(&states.id).expect("it was just listed");
                inherit(&mut Arc::make_mut(states).losses, at, &lost);
            }
        }
    }
}

fn altered(at: Snapshot, mut states: Table, spec: TableSpec) -> Table {
    states
        .history
        .alterations
        .push(Alteration::between(&states.spec, &spec, at, states.watermark).into());
    Table { spec, ..states }
}

/// A long loss expires step by step, and all the steps make one entry.
fn inherit(losses: &mut Vec<Loss>, at: Snapshot, lost: &InheritedLoss) {
    if let Some(Loss::Inherited { rows: Some(earlier), .. }) = losses.last_mut() {
        earlier.zone_map.include(&lost.zone_map);
        lost.until
            .iter()
            .for_each(|(&end, &amount)| *earlier.until.entry(end).or_default() += amount);
    } else {
        losses.push(Loss::Inherited { snapshot: at, rows: Some(lost.clone()) });
    }
}

fn changed(name: &str) -> tallyfold_model::Error {
    conflict(format!("changed the view {name:?}"))
}
