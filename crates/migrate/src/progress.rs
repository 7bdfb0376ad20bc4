//! What a migration is doing, what holds it up, and which obstacles an operator has had it pass.

use std::{collections::BTreeSet, fmt, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::NodeId;
use tokio::time::{Instant, sleep};

/// The pause before a step that is held up is tried again.
pub const PAUSE: Duration = Duration::from_millis(200);
/// Nodes that are started together need a moment to meet, so a wait is logged only after this long.
const PATIENCE: Duration = Duration::from_secs(3);

/// Why a migration cannot go on by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// These members do not answer, and may have what it needs.
    Absent(BTreeSet<NodeId>),
    /// A fact cannot be established. The text says which, and what going on would mean.
    Doubt(String),
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const COMMAND: &str = "`tallyfold cluster accept-loss`";
        match self {
            Self::Absent(nodes) => write!(
                f,
                "waits for {}: start those nodes with this release, or run {COMMAND} to go on \
                 without what only they may have",
                Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
            ),
            Self::Doubt(doubt) => write!(f, "has stopped: {doubt}; run {COMMAND} to go on so"),
        }
    }
}

pub struct Progress(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// It is `None` once the migration has finished.
    activity: Option<String>,
    /// What holds it up, and since when unless that has been logged.
    obstacle: Option<(Obstacle, Option<Instant>)>,
    excused: BTreeSet<NodeId>,
    accepted_doubts: BTreeSet<String>,
}

impl Progress {
    pub fn new(has_work: bool) -> Self {
        let activity = has_work.then(|| "reads its old files".into());
        Self(Mutex::new(Known { activity, ..Known::default() }))
    }

    /// Notes the next step, as the predicate of a sentence about this node.
    pub fn begin(&self, activity: String) {
        let mut known = self.0.lock();
        known.obstacle = None;
        if known.activity.as_ref() != Some(&activity) {
            tracing::info!("the migration {activity}");
            known.activity = Some(activity);
        }
    }

    /// Notes that what held the present step up has gone.
    pub fn resume(&self) {
        self.0.lock().obstacle = None;
    }

    pub fn finish(&self) {
        *self.0.lock() = Known::default();
        tracing::info!("the migration has finished");
    }

    pub fn activity(&self) -> Option<String> {
        self.obstacle().map(|it| it.to_string()).or_else(|| self.0.lock().activity.clone())
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        self.0.lock().obstacle.as_ref().map(|(obstacle, _)| obstacle.clone())
    }

    /// Whether the caller may go on in spite of an obstacle. If not, this pauses before its next try.
    pub async fn may_pass(&self, obstacle: Obstacle) -> bool {
        let may_pass = self.meet(obstacle);
        if !may_pass {
            sleep(PAUSE).await;
        }
        may_pass
    }

    fn meet(&self, mut obstacle: Obstacle) -> bool {
        let known = &mut *self.0.lock();
        let may_pass = match &mut obstacle {
            Obstacle::Absent(nodes) => {
                nodes.retain(|node| !known.excused.contains(node));
                nodes.is_empty()
            }
            Obstacle::Doubt(doubt) => known.accepted_doubts.contains(doubt),
        };
        if may_pass {
            let kind = std::mem::discriminant(&obstacle);
            known.obstacle.take_if(|(last, _)| std::mem::discriminant(last) == kind);
            return true;
        }
        known.obstacle.take_if(|(last, _)| *last != obstacle);
        let (obstacle, since) = known.obstacle.get_or_insert((obstacle, Some(Instant::now())));
        if since.take_if(|since| since.elapsed() >= PATIENCE).is_some() {
            tracing::warn!("the migration {obstacle}");
        }
        false
    }

    /// Notes an operator's word to pass an obstacle. It holds until the process ends.
    pub fn accept(&self, obstacle: Obstacle) {
        let mut known = self.0.lock();
        match obstacle {
            Obstacle::Absent(nodes) => known.excused.extend(nodes),
            Obstacle::Doubt(doubt) => _ = known.accepted_doubts.insert(doubt),
        }
    }
}
