//! What a check has found, and whether that is a right answer.

use std::fmt;

/// The chance that one estimate misses its bound.
const MISS_CHANCE: f64 = 0.01;
pub const MOST_SHOWN: usize = 10;

/// What a check found.
#[derive(Debug, Default)]
pub struct Verdict {
    /// What was recomputed from.
    pub basis: String,
    /// How many exact values have the right bits.
    pub exact_values: usize,
    /// How many estimates were held against their bounds.
    pub estimates: usize,
    /// Those that lie outside. One in a hundred may.
    pub missed_bounds: Vec<String>,
    /// What is wrong.
    pub mismatches: Vec<String>,
    /// What could not be checked, and why.
    pub unchecked: Vec<String>,
}

impl Verdict {
    /// Whether nothing is wrong, and no more estimates miss than chance explains 99 times in 100.
    pub fn holds(&self) -> bool {
        let n = self.estimates as f64;
        // In logarithms, since the chance of no miss among many estimates is too small for a double.
        let (mut log_chance, mut chance_of_fewer) = (n * (-MISS_CHANCE).ln_1p(), 0.0);
        for misses in (0..self.missed_bounds.len()).map(|misses| misses as f64) {
            chance_of_fewer += log_chance.exp();
            log_chance += ((n - misses) / (misses + 1.0) * MISS_CHANCE / (1.0 - MISS_CHANCE)).ln();
        }
        self.mismatches.is_empty() && chance_of_fewer < 0.9899
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "recomputed from {}", self.basis)?;
        let lists = [
            ("wrong", &self.mismatches),
            ("out of bound", &self.missed_bounds),
            ("not checked", &self.unchecked),
        ];
        for (label, lines) in lists {
            lines.iter().take(MOST_SHOWN).try_for_each(|line| writeln!(f, "{label}: {line}"))?;
            if lines.len() > MOST_SHOWN {
                writeln!(f, "{label}: {} more", lines.len() - MOST_SHOWN)?;
            }
        }
        let word = match (self.holds(), self.unchecked.is_empty()) {
            (false, _) => "MISMATCH",
            (true, true) => "VERIFIED",
            (true, false) => "VERIFIED IN PART",
        };
        let (exact, all) = (self.exact_values, self.estimates);
        let kept = all - self.missed_bounds.len();
        writeln!(
            f,
            "{word}: {exact} exact values match, and {kept} of {all} estimates keep their bounds"
        )
    }
}
