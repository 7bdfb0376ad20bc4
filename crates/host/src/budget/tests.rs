use std::pin::pin;

use futures::poll;

use super::*;

#[test]
fn what_is_larger_than_the_budget_goes_alone() {
    let budget = Budget::new(10);
    let small = budget.try_reserve(1).unwrap();
    assert!(budget.try_reserve(usize::MAX).is_none());
    drop(small);
    let _large = budget.try_reserve(usize::MAX).unwrap();
    assert!(budget.try_reserve(1).is_none());
    assert!(budget.try_reserve(0).is_some());
}

#[test]
fn a_reservation_grows_only_into_what_is_neither_taken_nor_spared() {
    let budget = Budget::new(10);
    let mut first = budget.try_reserve(4).unwrap();
    let mut second = budget.empty_reservation();
    assert!(!second.try_resize(7, 0) && !second.try_resize(4, 3) && second.try_resize(3, 3));
    first.set(20);
    assert!(!second.try_resize(4, 0) && second.try_resize(2, 0));
    first.shrink_to(1);
    assert_eq!(budget.reserved_bytes(), 3);
    drop((first, second));
    assert_eq!(budget.reserved_bytes(), 0);
}

#[tokio::test]
async fn those_who_wait_come_first_and_in_order() {
    let budget = Budget::new(10);
    let mut held = budget.reserve(8).await;
    let mut large = pin!(budget.reserve(9));
    let mut small = pin!(budget.reserve(2));
    assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
    assert!(budget.try_reserve(1).is_none() && !held.try_resize(9, 0));
    held.shrink_to(1);
    assert!(poll!(&mut small).is_pending());
    let large = large.await;
    assert!(poll!(&mut small).is_pending());
    drop(large);
    assert_eq!(small.await.bytes(), 2);
}

#[tokio::test]
async fn one_whose_task_is_busy_elsewhere_holds_up_nobody() {
    let budget = Budget::new(10);
    let held = budget.reserve(10).await;
    let mut busy = Box::pin(budget.reserve(4));
    let mut next = pin!(budget.reserve(4));
    assert!(poll!(&mut busy).is_pending() && poll!(&mut next).is_pending());
    drop(held);
    assert!(budget.try_reserve(2).is_some() && budget.try_reserve(3).is_none());
    assert!(poll!(&mut next).is_ready());
    drop(busy);
    assert_eq!(budget.reserved_bytes(), 0);
}

#[tokio::test]
async fn one_who_stops_waiting_holds_up_nobody() {
    let budget = Budget::new(10);
    let _held = budget.reserve(5).await;
    let mut large = Box::pin(budget.reserve(9));
    let mut small = pin!(budget.reserve(2));
    assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
    drop(large);
    let _small = small.await;
    assert!(budget.try_reserve(3).is_some());
}

#[tokio::test]
async fn a_client_that_has_its_portion_holds_up_no_other() {
    let budget = Budget::new(10);
    let [greedy, modest] = [1, 2].map(|client| budget.portion(Some(client), 5));
    let held = greedy.try_reserve(usize::MAX).unwrap();
    let mut more = pin!(greedy.reserve(1));
    assert!(poll!(&mut more).is_pending() && held.bytes() == 5);
    let _other = modest.try_reserve(4).unwrap();
    assert!(budget.portion(None, 0).try_reserve(1).is_some() && budget.try_reserve(2).is_none());
    drop(held);
    assert_eq!(more.await.bytes(), 1);
}

#[tokio::test]
async fn the_more_urgent_waiter_is_served_first() {
    let budget = Budget::new(1);
    let held = budget.reserve(1).await;
    let mut scan = pin!(crate::Work::new(crate::Class::Scan).run(budget.reserve(1)));
    let mut live = pin!(budget.reserve(1));
    assert!(poll!(&mut scan).is_pending() && poll!(&mut live).is_pending());
    drop(held);
    assert!(poll!(&mut scan).is_pending() && poll!(&mut live).is_ready());
}

#[test]
fn a_use_borrows_what_is_spare_and_never_what_another_is_guaranteed() {
    let node = Budget::new(10);
    let [first, second] = [(); 2].map(|()| node.child(2, 10));
    let fill = |it: &Budget| Vec::from_iter(std::iter::from_fn(|| it.try_reserve(1)));
    let borrowed = fill(&first);
    assert_eq!((borrowed.len(), fill(&second).len()), (8, 2));
    assert_eq!(second.try_reserve(7).map(|alone| alone.bytes()), Some(7));
    drop(borrowed);
    assert_eq!(fill(&second).len(), 8);
    assert_eq!(node.reserved_bytes(), 4);
    drop((first, second));
    assert_eq!(node.reserved_bytes(), 0);
}

#[test]
fn a_larger_cache_leaves_a_use_less_to_borrow_but_all_of_its_guarantee() {
    for (cache_bytes, expected_bytes) in [(0, 40), (70, 30), (200, 20)] {
        let pool = Budget::new(100);
        pool.set_aside(cache_bytes);
        let budget = pool.for_use(40);
        let held = Vec::from_iter(std::iter::from_fn(|| budget.try_reserve(1)));
        assert_eq!(held.len(), expected_bytes);
    }
}
