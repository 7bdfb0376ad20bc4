//! Carries a query's turn to the nodes that work for it, and their CPU time back.

use std::time::Duration;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_host::{Class, Host, Turn, Work};
use tallyfold_model::{Result, Version};
use tallyfold_net::{Method, Net, Purpose, Request};

/// A refresh then reports its CPU time in one byte.
const CPU_UNIT: Duration = Duration::from_micros(100);
/// A scan is taken to be no older than this, so a gateway whose clock is behind gains little by it.
const OLDEST_SCAN_MS: u16 = 2000;

/// A part of a query that one node asks of another. It travels only as [`Scheduled`].
pub trait Call: Clone + Serialize + DeserializeOwned + Send + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const ID: u8;
    /// See [`Request::SINCE`].
    const SINCE: Version = Version::FIRST;

    /// What another node is asked while the first may still answer.
    fn repeated(&self) -> Self {
        self.clone()
    }
}

/// A call, and its turn.
#[derive(Serialize, Deserialize)]
pub struct Scheduled<C>(C, WireTurn);

#[derive(Serialize, Deserialize)]
enum WireTurn {
    Live,
    Lookup,
    /// The low bits of its rank, which is a time in milliseconds.
    Scan(u16),
}

/// A reply, and the CPU time that it has taken there and further down the tree.
#[derive(Serialize, Deserialize)]
pub struct Charged<T>(T, u32);

impl<C: Call> Request for Scheduled<C> {
    type Reply = Charged<C::Reply>;
    const METHOD: Method = Method { id: C::ID, purpose: Purpose::Query, cancellable: true };
    const SINCE: Version = C::SINCE;
}

impl<C> Scheduled<C> {
    /// In the current task's turn.
    pub fn new(call: C, host: &Host) -> Self {
        let Turn { class, rank } = Turn::current();
        let turn = match class {
            Class::Live => WireTurn::Live,
            Class::Lookup => WireTurn::Lookup,
            _ => WireTurn::Scan(rank.min(now_ms(host)) as u16),
        };
        Self(call, turn)
    }
}

impl<T> Charged<T> {
    /// Charges the current task's request.
    pub fn pay(self) -> T {
        Work::current().inspect(|work| work.charge(CPU_UNIT * self.1));
        self.0
    }
}

/// Answers a kind of call, each in its turn.
pub fn serve_scheduled<C: Call, F>(
    net: &Net,
    host: &Host,
    handler: impl Fn(C) -> F + Send + Sync + 'static,
) where
    F: Future<Output = Result<C::Reply>> + Send + 'static,
{
    let host = host.clone();
    net.serve(move |_, Scheduled(call, turn): Scheduled<C>| {
        let work = Work::new(match turn {
            WireTurn::Live => Class::Live.into(),
            WireTurn::Lookup => Class::Lookup.into(),
            WireTurn::Scan(low_bits) => {
                Turn { class: Class::Scan, rank: rank_of(low_bits, now_ms(&host)) }
            }
        });
        let replying = work.run(handler(call));
        async move {
            let reply = replying.await?;
            Ok(Charged(reply, work.cpu_time().div_duration_f64(CPU_UNIT).round() as u32))
        }
    });
}

fn now_ms(host: &Host) -> u64 {
    host.wall_clock_micros() as u64 / 1000
}

/// The time near now that has these low bits.
fn rank_of(low_bits: u16, now_ms: u64) -> u64 {
    let age_ms = (now_ms as u16).wrapping_sub(low_bits) as i16;
    let most_ms = OLDEST_SCAN_MS as i16;
    now_ms.saturating_add_signed(-i64::from(age_ms.clamp(-most_ms, most_ms)))
}

#[cfg(test)]
mod tests {
    use super::rank_of;

    #[test]
    fn workers_whose_clocks_differ_a_little_agree_on_a_rank() {
        let admitted_ms = (7 << 16) - 3;
        for now_ms in [admitted_ms - 500, admitted_ms, admitted_ms + 1500] {
            assert_eq!(rank_of(admitted_ms as u16, now_ms), admitted_ms);
        }
        assert_eq!(rank_of(admitted_ms as u16, admitted_ms + 10_000), admitted_ms + 8000);
    }
}
