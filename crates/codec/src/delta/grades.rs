//! Numbers cut like floats: into a *grade*, of which there are four to each doubling, and low bits.
//!
//! The low bits of a measurement are noise, and are stored as they are. Only its grade is predicted.

/// A [`log`] counts so many steps to a doubling.
pub const DOUBLING: i32 = 256;
/// The grade of the largest number.
pub const HIGHEST_GRADE: i32 = 251;

/// Numbers below 8 are their own grades.
#[inline(always)]
pub fn grade(number: u64) -> i32 {
    let low_bits = 61 - (number | 4).leading_zeros();
    (4 * u64::from(low_bits) + (number >> low_bits)) as i32
}

#[inline(always)]
pub fn low_bits(grade: i32) -> u32 {
    (grade as u32 / 4).saturating_sub(1)
}

/// The least number that has a grade.
#[inline(always)]
pub fn least_of(grade: i32) -> u64 {
    (grade as u64 - 4 * u64::from(low_bits(grade))) << low_bits(grade)
}

/// About the binary logarithm of a number, in 256ths. That of 0 is taken as 0.
#[inline(always)]
pub fn log(number: u64) -> i32 {
    let zeros = (number | 1).leading_zeros();
    (63 - zeros as i32) * DOUBLING + (number << zeros >> 55 & 255) as i32
}

/// The grade of the positive numbers that have about this logarithm.
#[inline(always)]
pub fn grade_at(log: i32) -> i32 {
    (log / 64 - 4).max(log / 128).clamp(1, HIGHEST_GRADE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_its_grade_and_its_low_bits() {
        for number in (0..5000).chain((12..64).map(|bits| u64::MAX >> (63 - bits))) {
            let rest = number - least_of(grade(number));
            assert_eq!(rest, number % (1 << low_bits(grade(number))));
            assert_eq!(grade_at(log(number)), grade(number).max(1));
        }
        assert_eq!(grade(u64::MAX), HIGHEST_GRADE);
    }
}
