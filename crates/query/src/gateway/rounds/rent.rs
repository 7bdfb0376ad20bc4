//! Whether a question that is asked again and again should stop its rounds, and stand.
//!
//! Rounds are paid for at every asking. To stand costs one full merge, and then only the new rows.
//! Nobody knows how long the asking will go on, so we rent until the rent would have bought: that is
//! never much more than twice as dear as the best choice.

/// About the most that a merge moves for a row.
const BYTES_A_ROW: u64 = 8;
/// Rounds as cheap as this are kept, since a standing question holds all its groups in the gateway.
const FREE_BYTES: u64 = 32 << 10;

/// What the rounds of one question have moved, beyond what waves would have.
#[derive(Clone, Default)]
pub struct Rent {
    paid_bytes: u64,
    /// How many rows the question covered when it last paid.
    rows: u64,
}

impl Rent {
    pub fn pay(&mut self, bytes: u64, rows: u64) {
        let wave_bytes = BYTES_A_ROW * rows.saturating_sub(self.rows);
        self.paid_bytes = (self.paid_bytes + bytes).saturating_sub(wave_bytes + FREE_BYTES);
        self.rows = rows;
    }

    /// Says so once, for the groups may turn out too many to stand.
    pub fn take_if_enough_to_buy(&mut self) -> bool {
        let is_enough = self.paid_bytes > BYTES_A_ROW * self.rows;
        self.paid_bytes = if is_enough { 0 } else { self.paid_bytes };
        is_enough
    }
}
