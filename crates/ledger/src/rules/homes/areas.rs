//! Which partitions are near each node, and have space for further producers.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Add,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Layout, NodeId, Partition, PartitionId, Space};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::loads::Loads;

/// A region or a site, by a hash of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Area(#[serde(with = "postcard::fixint::le")] u32);

impl Area {
    fn region(name: &str) -> Self {
        Self(xxh3_64_with_seed(name.as_bytes(), 0) as u32)
    }

    fn site(name: &str) -> Self {
        Self(xxh3_64_with_seed(name.as_bytes(), 1) as u32)
    }
}

/// Where a producer's batches enter.
#[derive(Clone, Copy)]
pub struct Origin {
    /// It has partitions.
    pub region: Area,
    /// Given if the region has more sites than a partition has replicas, so that only some are near.
    pub site: Option<Area>,
}

/// An index of the layout.
#[derive(Debug, Default)]
pub struct Areas {
    /// Its version would not do, since one entry of the log may change it several times.
    layout: Arc<Layout>,
    /// The partitions that take producers. Each region has some.
    pub regions: BTreeMap<Area, Vec<PartitionId>>,
    /// The others, which lack the space.
    cramped: BTreeMap<Area, Vec<(PartitionId, Space)>>,
    /// Only those that an [`Origin`] names.
    sites: BTreeMap<Area, Vec<PartitionId>>,
    region_of: BTreeMap<PartitionId, Area>,
}

impl Areas {
    pub fn of(layout: &Arc<Layout>) -> Self {
        let mut areas = Self { layout: layout.clone(), ..Self::default() };
        let mut sites_by_region = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        let region_of = |partition| Area::region(layout.region_of(partition));
        let ample = layout.partitions.values().filter(|it| it.space == Space::Ample);
        let regions_with_space = BTreeSet::from_iter(ample.map(region_of));
        for (&id, partition) in &layout.partitions {
            let region = region_of(partition);
            areas.region_of.insert(id, region);
            if partition.space != Space::Ample && regions_with_space.contains(&region) {
                areas.cramped.entry(region).or_default().push((id, partition.space));
                continue;
            }
            let sites = partition.replicas.iter().filter_map(|&node| layout.site(node));
            for site in sites.map(Area::site) {
                sites_by_region.entry(region).or_default().entry(site).or_default().push(id);
            }
            areas.regions.entry(region).or_default().push(id);
        }
        let wide = sites_by_region.into_values().filter(|it| it.len() > Partition::REPLICAS);
        Self { sites: wide.flatten().collect(), ..areas }
    }

    pub fn is_of(&self, layout: &Arc<Layout>) -> bool {
        Arc::ptr_eq(&self.layout, layout)
    }

    /// A node in a region without partitions counts as standing in the largest region.
    pub fn origin(&self, entry: NodeId) -> Option<Origin> {
        let layout = &self.layout;
        let own = layout.region(entry).map(Area::region).filter(|it| self.regions.contains_key(it));
        let largest = || Some(*self.regions.iter().max_by_key(|(_, it)| it.len())?.0);
        let site = layout.site(entry).map(Area::site).filter(|it| self.sites.contains_key(it));
        Some(Origin { region: own.or_else(largest)?, site })
    }

    /// The origin of a producer that must stay in a partition's region, and prefers a site.
    pub fn origin_beside(&self, partition: PartitionId, site: Option<Area>) -> Origin {
        let region = self.region_of(partition);
        let lies_there =
            |_: &Area| self.near(site).first().is_some_and(|&it| self.region_of(it) == region);
        Origin { region, site: site.filter(lies_there) }
    }

    /// The partitions with a replica in the site of an [`Origin`].
    pub fn near(&self, site: Option<Area>) -> &[PartitionId] {
        site.and_then(|site| self.sites.get(&site)).map_or(&[], Vec::as_slice)
    }

    pub fn cramped(&self, region: Area) -> &[(PartitionId, Space)] {
        self.cramped.get(&region).map_or(&[], Vec::as_slice)
    }

    /// The load of a whole region.
    pub fn sum(&self, loads: &Loads, region: Area) -> f64 {
        let cramped = self.cramped(region).iter().map(|&(id, _)| loads.of(id));
        cramped.fold(loads.sum(&self.regions[&region]), Add::add)
    }

    /// The load that a partition with ample space has, if all of its region have their shares.
    pub fn mean(&self, loads: &Loads, region: Area) -> f64 {
        let shares = self.cramped(region).iter().map(|(_, space)| space.share());
        self.sum(loads, region) / shares.fold(self.regions[&region].len() as f64, Add::add)
    }

    pub fn region_of(&self, partition: PartitionId) -> Area {
        self.region_of[&partition]
    }

    /// The areas whose producers a partition may have: its region, and the sites of that.
    pub fn around(&self, partition: PartitionId) -> impl Iterator<Item = Area> + Clone {
        let region = self.region_of(partition);
        let sites = self.sites.iter().filter(move |(_, near)| self.region_of(near[0]) == region);
        [region].into_iter().chain(sites.map(|(&site, _)| site))
    }
}
