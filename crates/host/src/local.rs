//! The machine that this process runs on.

use std::{
    collections::BTreeSet,
    fs,
    io::{ErrorKind, Result},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use nix::{
    sys::resource::{Resource, getrlimit},
    time::ClockId,
};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::Semaphore,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Class, Disk, File, Job, Lane, Machine, Place, Queue, Reserve, Uptime, Work,
    idle_class::IdleClass,
    job::{MOST_WAITING, Running},
    space::DiskSpace,
    starvation::Starvation,
};

/// About a thirtieth of another thread's share of a core.
const BACKGROUND_NICENESS: i32 = 15;

/// A brief job that has waited this long for its turn goes to a thread of the bulk lane.
const BRIEF_WAIT: Duration = Duration::from_millis(5);

/// Names the origin of the uptime, which a container may have shifted. If the machine does not tell,
/// each start of the process counts as a boot.
static BOOT: LazyLock<String> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    let boot = boot.unwrap_or_else(|_| rand::random::<u128>().to_string());
    let shift = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Vec::from_iter(boot.split_whitespace().chain(shift.split_whitespace())).join(" ")
});

/// A real folder, real threads and the real clock.
pub struct LocalMachine {
    root: PathBuf,
    space: Arc<DiskSpace>,
    /// The folders to which the whole way from the root is known to be durable. It is held while a
    /// folder is made, so that none is taken for an earlier one of the same name.
    anchored: Mutex<BTreeSet<PathBuf>>,
    cores: Queue,
    bulk_cores: Queue,
    /// Only one async thread at a time runs a brief job, so that the others stay free for messages.
    brief_permit: Arc<Semaphore>,
    background_cores: Queue,
    background_width: usize,
    waiting: Queue,
    starvation: Starvation,
    idle_class: IdleClass,
    /// Only for its threads, which give way to all others. Present until it is dropped.
    background: Option<Runtime>,
}

impl LocalMachine {
    /// Keeps its files under `root`, and runs at most `cores` computations at once in a lane.
    /// Threads that it starts itself get `stack_bytes`.
    pub fn new(root: impl AsRef<Path>, cores: usize, stack_bytes: usize) -> Result<Self> {
        Self::preparing_background(root, cores, stack_bytes, || ())
    }

    /// The same, and each of its threads of low priority first calls `prepare`.
    pub fn preparing_background(
        root: impl AsRef<Path>,
        cores: usize,
        stack_bytes: usize,
        prepare: fn(),
    ) -> Result<Self> {
        let root = std::path::absolute(root)?;
        make_folder(&root)?;
        let background_width = cores.div_ceil(2);
        let [cores, bulk_cores, background_cores] =
            [cores, cores, background_width].map(Queue::new);
        let background = Builder::new_current_thread()
            .thread_name("background")
            .thread_stack_size(stack_bytes)
            .on_thread_start(move || {
                prepare();
                give_way();
            })
            .build()?;
        let anchored = Mutex::default();
        Ok(Self {
            space: Arc::new(DiskSpace::new(root.clone())),
            root,
            anchored,
            cores,
            bulk_cores,
            brief_permit: Semaphore::new(1).into(),
            background_cores,
            background_width,
            waiting: Queue::new(MOST_WAITING),
            starvation: Starvation::default(),
            idle_class: IdleClass::default(),
            background: Some(background),
        })
    }

    /// The whole path of a new file, whose missing folders it makes.
    fn with_folder(&self, path: &str) -> Result<PathBuf> {
        let whole_path = self.root.join(path);
        if let Some(folder) = whole_path.parent().filter(|folder| !folder.is_dir()) {
            let mut anchored = self.anchored.lock();
            anchored.clear();
            fs::create_dir_all(folder)?;
        }
        Ok(whole_path)
    }

    fn handle(&self, path: &str, file: fs::File) -> Arc<dyn File> {
        Arc::new(LocalFile { file, path: path.into(), space: self.space.clone() })
    }

    /// Syncs a folder. The first time, it syncs those above it too: whoever made them has not, or may
    /// have been killed before it could.
    fn sync_with(&self, folder: &str, mut sync: impl FnMut(&Path) -> Result<()>) -> Result<()> {
        let folder = self.root.join(folder);
        sync(&folder)?;
        let mut anchored = self.anchored.lock();
        if !anchored.contains(&folder) {
            let mut above = folder.ancestors().skip(1).take_while(|it| it.starts_with(&self.root));
            above.try_for_each(sync)?;
            anchored.insert(folder);
        }
        Ok(())
    }
}

impl Drop for LocalMachine {
    fn drop(&mut self) {
        self.background.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Has the calling thread run mostly when no other wants the core, be it of this node or another on
/// the same machine. It cannot be undone. Only Linux keeps a priority for each thread.
#[allow(unsafe_code)]
fn give_way() {
    if cfg!(target_os = "linux") {
        // SAFETY: the call touches no memory.
        unsafe { libc::nice(BACKGROUND_NICENESS) };
    }
}

fn make_folder(folder: &Path) -> Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make_folder(parent)?;
    fs::create_dir_all(folder)?;
    sync_names(parent)
}

fn sync_names(folder: &Path) -> Result<()> {
    fs::File::open(folder)?.sync_all()
}

impl Machine for LocalMachine {
    fn run(&self, lane: Lane, job: Job) -> BoxFuture<'static, ()> {
        let work = Work::current();
        let is_scan = work.as_ref().is_some_and(|work| work.turn().class == Class::Scan);
        let (lane, job) = match lane {
            Lane::Compute if is_scan && !self.starvation.is_recent() => {
                (Lane::Background, self.starvation.watch(job))
            }
            lane => (lane, job),
        };
        let cores = match lane {
            Lane::Disk | Lane::Chore => None,
            Lane::Compute => Some(self.cores.clone()),
            Lane::Bulk | Lane::Brief => Some(self.bulk_cores.clone()),
            Lane::Background => Some(self.background_cores.clone()),
        };
        let gives_way = matches!(lane, Lane::Background | Lane::Chore);
        let background = self.background.as_ref().filter(|_| gives_way);
        let background = background.map(|runtime| runtime.handle().clone());
        let idle_class = (lane == Lane::Background).then(|| self.idle_class.clone());
        let abandoned = CancellationToken::new();
        let running = Running {
            abandoned: abandoned.clone(),
            permit: None,
            waiting: self.waiting.clone(),
            spare_cores: self.background_cores.clone(),
            work: work.clone(),
        };
        let brief_permit = (lane == Lane::Brief).then(|| self.brief_permit.clone());
        Box::pin(async move {
            if let Some(permit) = brief_permit
                && let Ok(_permit) = timeout(BRIEF_WAIT, permit.acquire()).await
            {
                return job();
            }
            let start = move |permit: Option<Place>| {
                let running = Running { permit, ..running };
                let job = match idle_class {
                    Some(class) => class.apply(job),
                    None => job,
                };
                background.unwrap_or_else(Handle::current).spawn_blocking(move || running.run(job))
            };
            let _on_drop = abandoned.clone().drop_guard();
            let free_core = cores.as_ref().and_then(|cores| cores.try_enter(1));
            let ran = match cores.filter(|_| free_core.is_none()) {
                None => Some(start(free_core).await),
                // The wait for a core is a task of its own. A caller may put this future aside to
                // await another job, and would then hold the very core that it is waiting for.
                Some(cores) => {
                    let class = if gives_way { Class::Upkeep } else { Class::Live };
                    let work = work.unwrap_or_else(|| Work::new(class));
                    let queued = work.run(async move { start(Some(cores.enter().await)).await });
                    tokio::spawn(abandoned.run_until_cancelled_owned(queued)).await.ok().flatten()
                }
            };
            if let Some(Err(error)) = ran
                && let Ok(panic) = error.try_into_panic()
            {
                std::panic::resume_unwind(panic);
            }
        })
    }

    fn background_width(&self) -> usize {
        self.background_width
    }

    fn wall_clock_micros(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
    }

    fn uptime(&self) -> Uptime {
        let since = Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock"));
        Uptime { boot: BOOT.clone(), micros: since.as_micros() as i64 }
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

impl Disk for LocalMachine {
    fn create(&self, path: &str) -> Result<Arc<dyn File>> {
        let whole_path = self.with_folder(path)?;
        let mut options = fs::File::options();
        Ok(self.handle(
            path,
            options.read(true).write(true).create(true).truncate(true).open(whole_path)?,
        ))
    }

    fn open(&self, path: &str) -> Result<Arc<dyn File>> {
        Ok(self
            .handle(path, fs::File::options().read(true).write(true).open(self.root.join(path))?))
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let named = |error: std::io::Error| {
            std::io::Error::new(error.kind(), format!("listing `{folder}`: {error}"))
        };
        let entries = match fs::read_dir(self.root.join(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.map_err(named)?,
        };
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<Result<Vec<_>>>().map_err(named)?;
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, path: &str) -> Result<()> {
        let path = self.root.join(path);
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    }

    fn sync_folder(&self, folder: &str) -> Result<()> {
        self.sync_with(folder, sync_names)
    }

    fn identity(&self, path: &str) -> Result<Option<u128>> {
        let file = fs::metadata(self.root.join(path))?;
        // An inode is soon given out again, and not every file system keeps times of birth.
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(Some(born.unwrap_or_default().as_nanos() << 64 | u128::from(file.ino())))
    }

    fn location(&self, path: &str) -> Option<PathBuf> {
        Some(self.root.join(path))
    }

    fn link(&self, source: &dyn Disk, from: &str, to: &str) -> Result<()> {
        fs::hard_link(
            source.location(from).ok_or(ErrorKind::CrossesDevices)?,
            self.with_folder(to)?,
        )
    }

    fn most_open_files(&self) -> usize {
        getrlimit(Resource::RLIMIT_NOFILE).expect("Linux has this limit").0 as usize
    }

    fn free_bytes(&self) -> Result<u64> {
        self.space.free_bytes()
    }

    fn reserve(&self, reserve: Reserve) -> bool {
        self.space.keep(reserve)
    }
}

struct LocalFile {
    file: fs::File,
    /// The one that it was opened by.
    path: String,
    space: Arc<DiskSpace>,
}

impl File for LocalFile {
    fn size(&self) -> Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.space.admit(&self.path, &self.file, offset + bytes.len() as u64)?;
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.file.set_len(length)
    }

    fn sync(&self) -> Result<()> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;
    use crate::Host;

    #[test]
    fn a_link_is_the_same_file_and_outlasts_the_other_name() {
        let root = tempfile::tempdir().unwrap();
        let machine = LocalMachine::new(&root, 1, 1 << 20).unwrap();
        machine.replace("aside/file", b"rows").unwrap();
        let aside = LocalMachine::new(root.path().join("aside"), 1, 1 << 20).unwrap();
        machine.link(&aside, "file", "new/link").unwrap();
        assert_eq!(machine.identity("new/link").unwrap(), aside.identity("file").unwrap());
        machine.remove("aside").unwrap();
        assert_eq!(machine.read("new/link").unwrap(), &b"rows"[..]);
    }

    #[test]
    fn the_way_to_a_folder_is_synced_once_and_again_if_that_fails_or_it_is_made_anew() {
        let root = tempfile::tempdir().unwrap();
        let machine = LocalMachine::new(&root, 1, 1 << 20).unwrap();
        let synced = || {
            let mut names = Vec::new();
            let note = |folder: &Path| {
                names.push(folder.strip_prefix(&root).unwrap().display().to_string());
                Ok(())
            };
            machine.sync_with("a/b", note).unwrap();
            names
        };
        for _made_anew in 0..2 {
            machine.create("a/b/first").unwrap();
            let fail_at_root = |folder: &Path| match folder == root.path() {
                true => Err(ErrorKind::Other.into()),
                false => Ok(()),
            };
            assert!(machine.sync_with("a/b", fail_at_root).is_err());
            assert_eq!(synced(), ["a/b", "a", ""]);
            machine.create("a/b/second").unwrap();
            assert_eq!(synced(), ["a/b"]);
            machine.remove("a").unwrap();
        }
    }

    #[test]
    fn only_the_files_that_a_reserve_is_for_may_grow_into_it() {
        let root = tempfile::tempdir().unwrap();
        let machine = LocalMachine::new(&root, 1, 1 << 20).unwrap();
        let other = machine.create("rows/a").unwrap();
        other.write_at(0, b"old").unwrap();
        machine.reserve(Reserve { paths: &["ledger/"], bytes: u64::MAX });
        assert_eq!(other.write_at(3, b"more").unwrap_err().kind(), ErrorKind::StorageFull);
        other.write_at(0, b"new").unwrap();
        machine.replace("ledger/a", b"entries").unwrap();
        assert_eq!(machine.free_bytes().unwrap(), 0);
    }

    #[tokio::test]
    async fn a_job_that_is_put_aside_does_not_keep_a_core() {
        let machine = LocalMachine::new(std::env::temp_dir(), 1, 1 << 20).unwrap();
        let only_core = machine.cores.enter().await;
        let host = Host::new(machine);
        let mut put_aside = pin!(host.compute(|| 1));
        assert!(poll!(&mut put_aside).is_pending());
        drop(only_core);

        let next = tokio::time::timeout(Duration::from_secs(30), host.compute(|| 2));
        assert_eq!((next.await, put_aside.await), (Ok(2), 1));
    }

    #[tokio::test]
    async fn a_request_is_charged_for_the_cpu_time_of_its_jobs() {
        let host = Host::new(LocalMachine::new(std::env::temp_dir(), 1, 1 << 20).unwrap());
        let work = Work::new(Class::Lookup);
        let spin = || (0..100_000_u64).map(std::hint::black_box).sum::<u64>();
        host.compute(spin).await;
        assert_eq!(work.cpu_time(), Duration::ZERO);
        work.run(host.compute(spin)).await;
        assert!(work.cpu_time() > Duration::ZERO);
    }

    #[tokio::test]
    async fn batches_and_queries_do_not_wait_in_one_queue() {
        let host = Host::new(LocalMachine::new(std::env::temp_dir(), 1, 1 << 20).unwrap());
        let (send, receive) = std::sync::mpsc::channel();
        let batch = host.bulk(move || receive.recv_timeout(Duration::from_secs(30)));
        assert_eq!(tokio::join!(batch, host.compute(move || send.send(()))), (Ok(()), Ok(())));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_job_that_waits_long_frees_its_core_and_ends_when_it_is_abandoned() {
        let host = Host::new(LocalMachine::new(std::env::temp_dir(), 1, 1 << 20).unwrap());
        let runtime = Handle::current();
        let (ended, has_ended) = tokio::sync::oneshot::channel();
        let mut waiting = Box::pin(host.compute(move || {
            let outcome = crate::job::wait_for(&runtime, std::future::pending::<()>());
            ended.send((outcome, crate::job::is_abandoned()))
        }));
        assert!(poll!(&mut waiting).is_pending());
        assert!(!host.compute(crate::job::is_abandoned).await);
        drop(waiting);
        assert_eq!(has_ended.await, Ok((None, true)));
    }

    #[tokio::test]
    async fn a_brief_job_runs_on_its_callers_thread_unless_its_turn_does_not_come() {
        let machine = LocalMachine::new(std::env::temp_dir(), 1, 1 << 20).unwrap();
        let permit = machine.brief_permit.clone();
        let host = Host::new(machine);
        let thread = || std::thread::current().id();
        assert_eq!(host.bulk_of(1000, thread).await, thread());
        assert_ne!(host.bulk_of(1 << 20, thread).await, thread());
        let _taken = permit.acquire().await;
        assert_ne!(host.bulk_of(1000, thread).await, thread());
    }

    #[tokio::test]
    async fn a_job_spreads_over_idle_cores_and_gives_them_back() {
        let machine = LocalMachine::new(std::env::temp_dir(), 4, 1 << 20).unwrap();
        let cores = machine.background_cores.clone();
        let host = Host::new(machine);
        // This would never return unless three threads took an item each.
        let together = std::sync::Barrier::new(3);
        let doubled = move |item| {
            together.wait();
            2 * item
        };
        assert_eq!(host.compute(|| crate::job::spread(0..6, doubled)).await, [0, 2, 4, 6, 8, 10]);

        let _none_idle = cores.try_enter(2).unwrap();
        let threads =
            host.compute(|| crate::job::spread(0..6, |_| std::thread::current().id())).await;
        assert!(threads.iter().all(|thread| *thread == threads[0]));
    }

    #[tokio::test]
    async fn a_job_that_is_dropped_while_it_waits_never_runs() {
        let machine = LocalMachine::new(std::env::temp_dir(), 1, 1 << 20).unwrap();
        let _only_core = machine.cores.enter().await;
        let (ran, has_run) = tokio::sync::oneshot::channel();
        let mut job = machine.run(Lane::Compute, Box::new(|| ran.send(()).unwrap()));
        assert!(poll!(&mut job).is_pending());
        drop(job);
        assert!(has_run.await.is_err());
    }
}
