//! Lets a writer change what threads of low priority are reading.
//!
//! Such a reader may lose its core for a tenth of a second. Had it a lock, a dashboard's refresh would wait as long.
//! So it holds only an [`Arc`], and a writer that has waited as long as a copy takes leaves it the old value.

use std::{
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

/// About what an entry of a hash table takes to be copied.
const TIME_AN_ENTRY: Duration = Duration::from_nanos(20);
const PAUSE: Duration = Duration::from_micros(100);

/// The value, once nobody else holds it, or else a copy that takes its place. It has so many `entries`.
#[inline]
pub fn unshare<T, E>(
    shared: &mut Arc<T>,
    entries: usize,
    copy: impl FnOnce(&T) -> Result<T, E>,
) -> Result<&mut T, E> {
    if Arc::strong_count(shared) > 1 {
        let (began, patience) = (Instant::now(), TIME_AN_ENTRY.mul_f64(entries as f64));
        while Arc::strong_count(shared) > 1 && began.elapsed() < patience {
            sleep(PAUSE);
        }
        if Arc::strong_count(shared) > 1 {
            *shared = Arc::new(copy(shared)?);
        }
    }
    Ok(Arc::get_mut(shared).expect("nobody else holds it"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_copied_only_if_a_reader_holds_on_to_it() {
        let mut shared = Arc::new(vec![1]);
        unshare(&mut shared, 1, |_| Err("it is copied")).unwrap().push(2);
        let reader = shared.clone();
        unshare(&mut shared, 2, |it| Ok::<_, ()>(it.clone())).unwrap().push(3);
        assert_eq!((&reader[..], &shared[..]), (&[1, 2][..], &[1, 2, 3][..]));
    }
}
