//! A PostgreSQL server of the test's own, on a socket in a temporary folder.

use std::{
    io::Write,
    os::unix::fs::{MetadataExt, chown},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Postgres {
    programs: PathBuf,
    folder: TempDir,
    user: Option<u32>,
}

impl Postgres {
    pub fn start() -> Result<Self> {
        let folder = TempDir::new()?;
        let user = (folder.path().metadata()?.uid() == 0).then_some(NOBODY);
        chown(folder.path(), user, None)?;
        let server = Self { programs: programs()?, folder, user };
        // Text sorts by its bytes, and Unicode says what a letter is and what case it has.
        server.program(
            "initdb",
            &["-U", "postgres", "-E", "UTF8", "--locale=C", "--lc-ctype=C.UTF-8", "--no-sync"],
            "",
        )?;
        let settings =
            format!("-F -h '' -k {} -c shared_buffers=8MB", server.folder.path().display());
        server.program("pg_ctl", &["start", "-l", "log", "-o", &settings], "")?;
        server.run(include_str!("truth.sql"))?;
        Ok(server)
    }

    /// Gives rows of text, in which NULL is `NULL`.
    pub fn run(&self, sql: &str) -> Result<Vec<Vec<String>>> {
        let flags = ["-XAtq", "-F", "\t", "-P", "null=NULL", "-v", "ON_ERROR_STOP=1"];
        let output = self.program("psql", &flags, sql).with_context(|| sql.to_owned())?;
        Ok(output.lines().map(|row| row.split('\t').map(String::from).collect()).collect())
    }

    pub fn copy(&self, csv: &str) -> Result<()> {
        self.copy_into("t", csv)
    }

    pub fn copy_into(&self, table: &str, csv: &str) -> Result<()> {
        self.run(&format!("COPY {table} FROM STDIN (FORMAT csv, HEADER);\n{csv}\n\\.\n")).map(drop)
    }

    fn program(&self, name: &str, arguments: &[&str], input: &str) -> Result<String> {
        let folder = self.folder.path();
        let mut command = Command::new(self.programs.join(name));
        command.args(arguments).current_dir(folder).env_clear();
        command.env("PGDATA", folder.join("data")).env("PGHOST", folder).env("PGUSER", "postgres");
        command.env("PGOPTIONS", "-c search_path=public,pg_catalog -c timezone=UTC -c jit=off");
        // To change the user takes a fork, which stops every thread while this large process is copied.
        // Only the server needs that, and psql runs once for each query.
        if let Some(user) = self.user.filter(|_| name != "psql") {
            command.uid(user).gid(user);
        }
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn()?;
        let mut stdin = child.stdin.take().expect("it is piped");
        // The program stops reading when its output fills the pipe, so both must go on at once.
        // A write fails only if the program has ended, and then its status says why.
        let output = std::thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input.as_bytes()));
            child.wait_with_output()
        })?;
        ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // It fails only if the server never started.
        let _ = self.program("pg_ctl", &["stop", "-m", "immediate"], "");
    }
}

/// Debian keeps the server's programs off the path.
fn programs() -> Result<PathBuf> {
    let debian = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut folders = debian.map(|it| it.path().join("bin")).chain(std::env::split_paths(&path));
    folders.find(|it| it.join("initdb").exists()).context("PostgreSQL 14 or later is not installed")
}
