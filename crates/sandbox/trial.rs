//! Compares the ways to stop greedy work: `rustc -O --edition 2024 trial.rs && ./trial`.
use std::{alloc::*, hint::black_box, io::*, os::{fd::*, unix::net::UnixStream}, process::*, sync::{atomic::{AtomicBool, Ordering::*}, *}, time::*};

unsafe extern "C" { fn fork() -> i32; fn _exit(code: i32) -> !; fn wait(status: *mut i32) -> i32; }
static REFUSE: AtomicBool = AtomicBool::new(false);
static PARK: AtomicBool = AtomicBool::new(false);
struct Hooked;
unsafe impl GlobalAlloc for Hooked {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if REFUSE.swap(false, SeqCst) { std::panic::resume_unwind(Box::new(())) }
        if layout.size() == 12345 && PARK.load(SeqCst) { loop { std::thread::sleep(Duration::MAX) } }
        unsafe { System.alloc(layout) }
    }
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) { unsafe { System.dealloc(block, layout) } }
}
#[global_allocator]
static HOOKED: Hooked = Hooked;

fn median(times: usize, mut work: impl FnMut()) -> Duration {
    let mut all: Vec<_> = (0..times).map(|_| { let began = Instant::now(); work(); began.elapsed() }).collect();
    all.sort();
    all[times / 2]
}

fn main() {
    let me = std::env::current_exe().unwrap();
    match std::env::args().nth(1).as_deref() {
        Some("echo") => {
            let mut socket = UnixStream::from(stdin().as_fd().try_clone_to_owned().unwrap());
            let mut bytes = [0; 512];
            while socket.read_exact(&mut bytes).is_ok() { socket.write_all(&bytes).unwrap() }
            return;
        }
        Some("unwind") => {
            let lock = Mutex::new(());
            let caught = std::panic::catch_unwind(|| { let _held = lock.lock(); REFUSE.store(true, SeqCst); black_box(vec![1u8; black_box(99)]); });
            return println!("caught: {}; its lock was released: {}", caught.is_err(), !matches!(lock.try_lock(), Err(TryLockError::WouldBlock)));
        }
        _ => {}
    }
    println!("unwinding from the allocator: {}", Command::new(&me).arg("unwind").status().unwrap());

    static SHARED: Mutex<()> = Mutex::new(());
    PARK.store(true, SeqCst);
    std::thread::spawn(|| { let _held = SHARED.lock(); black_box(Vec::<u8>::with_capacity(12345)); });
    std::thread::sleep(Duration::from_millis(200));
    println!("parking in the allocator: its lock was released: {}", SHARED.try_lock().is_ok());

    let (ask, asked) = mpsc::sync_channel(0);
    let (answer, answered) = mpsc::sync_channel(0);
    std::thread::spawn(move || for () in asked { answer.send(()).unwrap() });
    println!("to a thread and back: {:?}", median(2000, || { ask.send(()).unwrap(); answered.recv().unwrap() }));

    let (mut ours, theirs) = UnixStream::pair().unwrap();
    let mut child = Command::new(&me).arg("echo").stdin(OwnedFd::from(theirs)).spawn().unwrap();
    let mut bytes = [0; 512];
    println!("to a process and back: {:?}", median(2000, || { ours.write_all(&bytes).unwrap(); ours.read_exact(&mut bytes).unwrap() }));
    drop(ours);
    child.wait().unwrap();

    let heap: Vec<_> = (0..16384).map(|_| vec![1u8; 64 << 10]).collect();
    let mut forks: Vec<_> = (0..9).map(|_| unsafe {
        let began = Instant::now();
        if fork() == 0 { _exit(0) }
        let took = began.elapsed();
        wait(std::ptr::null_mut());
        took
    }).collect();
    forks.sort();
    println!("fork with a heap of 1 GiB: {:?}", forks[4]);
    black_box(heap);
}
