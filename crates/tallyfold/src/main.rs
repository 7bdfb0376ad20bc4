//! The `tallyfold` binary. All its code is in the library, because cargo compiles a library while
//! the crates below it still generate their machine code, and a binary only once they have finished.

fn main() -> std::process::ExitCode {
    tallyfold::run()
}
