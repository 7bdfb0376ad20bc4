//! The examples in `docs/` are run, each document from top to bottom in an empty folder. The
//! conventions are in `docs/testing.md`.

use std::{
    env,
    ffi::OsString,
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, killpg},
    unistd::Pid,
};
use tallyfold_client::{Client, QueryRequest};
use tallyfold_workload::ports::free_ports;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
};

use crate::harness::BINARY;

/// Documents use the ports from here to 7099.
const USUAL_BASE_PORT: u16 = 7000;
const DONE: &str = "--- the command ended with ";
/// All that an example may run besides `tallyfold`, unless it is marked `tools`.
const BASIC_PROGRAMS: [&str; 3] = ["bash", "cat", "sleep"];

#[tokio::test]
async fn every_example_works() {
    let docs = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs")).unwrap();
    let paths = docs.map(|entry| entry.unwrap().path());
    let stories = paths.filter(|path| path.extension().is_some_and(|it| it == "md")).map(follow);
    let outcomes = futures::future::join_all(stories).await;
    let failures = outcomes.into_iter().filter_map(Result::err).map(|why| format!("{why:#}"));
    let failures: Vec<_> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn the_reference_names_every_route() {
    let reference = include_str!("../../../../docs/http.md");
    let texts = include_str!("../../src/http/mod.rs").split('"');
    for route in texts.filter(|text| text.starts_with("/v1/")) {
        assert!(reference.contains(route), "docs/http.md does not name {route}");
    }
}

/// Something to type, and what should be seen.
struct Example {
    line: usize,
    language: String,
    text: String,
    shown: Vec<String>,
}

async fn follow(path: PathBuf) -> Result<()> {
    let document = fs::read_to_string(&path)?;
    if examples(&document).is_empty() {
        return Ok(());
    }
    let base_port = free_ports(33)?;
    let examples = examples(&with_ports_from(base_port, &document));
    let mut reader = Reader::new(base_port)?;
    if !document.contains("$ tallyfold cluster up") {
        reader.enter("tallyfold cluster up --dir .cluster", &[]).await?;
    }
    for Example { line, language, text, shown } in examples {
        let outcome = match language.as_str() {
            "sql" => {
                reader.gateway.ask(&QueryRequest::new(&text)).await.map(drop).map_err(Into::into)
            }
            "toml" => reader.feed("tallyfold node --check --config /dev/stdin", &text).await,
            "python" => reader.feed("${PYTHON:-python3} -", &text).await,
            _ => reader.enter(&text, &shown).await,
        };
        outcome
            .with_context(|| format!("{:?}, line {line}:\n{text}", path.file_name().unwrap()))?;
    }
    Ok(())
}

fn has_tools() -> bool {
    env::var_os("TALLYFOLD_TOOLS").is_some()
}

/// The `PATH` for examples. Without tools it leads only to links in `folder`, so that an example
/// cannot pass thanks to a program that happens to be installed.
fn search_path(folder: &Path) -> Result<OsString> {
    let installed = Vec::from_iter(env::split_paths(&env::var("PATH")?));
    let programs = folder.join(".bin");
    fs::create_dir(&programs)?;
    symlink(BINARY, programs.join("tallyfold"))?;
    for name in BASIC_PROGRAMS {
        let found = installed.iter().map(|dir| dir.join(name)).find(|path| path.exists());
        symlink(found.context(name)?, programs.join(name))?;
    }
    let tools = installed.into_iter().filter(|_| has_tools());
    Ok(env::join_paths([programs].into_iter().chain(tools))?)
}

fn examples(document: &str) -> Vec<Example> {
    let (mut examples, mut lines) = (Vec::<Example>::new(), (1..).zip(document.lines()));
    while let Some((_, fence)) = lines.find(|(_, text)| text.starts_with("```")) {
        let block: Vec<_> = lines.by_ref().take_while(|(_, text)| *text != "```").collect();
        let (language, mark) = fence[3..].split_once(' ').unwrap_or((&fence[3..], ""));
        if !["sql", "console", "toml", "python"].contains(&language)
            || (mark == "tools" && !has_tools())
        {
            continue;
        }
        let opened = examples.len();
        for (line, text) in block {
            match (language, examples[opened..].last_mut()) {
                ("console", Some(last)) if last.text.ends_with('\\') => {
                    last.text += &format!("\n{text}")
                }
                ("console", Some(last)) if text.starts_with("> ") => {
                    last.text += &format!("\n{}", &text[2..])
                }
                ("console", Some(last)) if !text.starts_with("$ ") => last.shown.push(text.into()),
                ("sql", Some(last)) if !last.text.ends_with(';') => {
                    last.text += &format!("\n{text}")
                }
                ("toml" | "python", Some(last)) => last.text += &format!("\n{text}"),
                _ => {
                    let (language, text) = (language.into(), text.trim_start_matches("$ ").into());
                    examples.push(Example { line, language, text, shown: Vec::new() });
                }
            }
        }
    }
    examples
}

fn with_ports_from(base_port: u16, document: &str) -> String {
    let mut moved = String::new();
    let mut rest = document;
    while let Some(start) = rest.find(|c: char| c.is_ascii_digit()) {
        moved += &rest[..start];
        let digits = rest[start..].chars().take_while(char::is_ascii_digit).count();
        let number = &rest[start..start + digits];
        let is_port = [":", "port ", "port=", "PORT=", "-p "].iter().any(|it| moved.ends_with(it));
        match number.parse::<u16>().ok().and_then(|port| port.checked_sub(USUAL_BASE_PORT)) {
            Some(offset @ 0..99) if is_port => moved += &(base_port + offset).to_string(),
            _ => moved += number,
        }
        rest = &rest[start + digits..];
    }
    moved + rest
}

/// Someone at a shell, who leaves nothing running.
struct Reader {
    gateway: Client,
    shell: Child,
    output: Lines<BufReader<ChildStdout>>,
    folder: TempDir,
}

impl Reader {
    fn new(base_port: u16) -> Result<Self> {
        let folder = TempDir::new()?;
        let gateway = Client::new(&format!("127.0.0.1:{}", base_port + 1));
        let mut shell = Command::new("bash")
            .env("PATH", search_path(folder.path())?)
            .env("HOME", folder.path())
            .env("TALLYFOLD_BASE_PORT", base_port.to_string())
            .env("TALLYFOLD_URL", gateway.url())
            .current_dir(&folder)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(shell.stdout.take().unwrap()).lines();
        Ok(Self { gateway, shell, output, folder })
    }

    async fn feed(&mut self, command: &str, input: &str) -> Result<()> {
        self.enter(&format!("{command} <<'END_OF_INPUT'\n{input}\nEND_OF_INPUT"), &[]).await
    }

    async fn enter(&mut self, command: &str, shown: &[String]) -> Result<()> {
        let script = format!("{{ {command}\n}} </dev/null 2>&1; echo \"\n{DONE}$?\"\n");
        self.shell.stdin.as_mut().unwrap().write_all(script.as_bytes()).await?;
        let mut printed = Vec::new();
        let has_succeeded = loop {
            let line = tokio::time::timeout(Duration::from_secs(120), self.output.next_line());
            let line = line.await??.context("the shell has ended")?;
            match line.strip_prefix(DONE) {
                Some(status) => break status == "0",
                None => printed.push(line),
            }
        };
        let should_fail = shown.iter().any(|line| line.to_lowercase().starts_with("error"));
        ensure!(has_succeeded != should_fail, "it printed:\n{}", printed.join("\n"));
        let mut unread = printed.iter();
        for wanted in shown.iter().filter(|line| !matches!(line.trim(), "" | "…")) {
            let is_there = unread.any(|line| is_like(line, wanted));
            ensure!(is_there, "{wanted:?} is not in what it printed:\n{}", printed.join("\n"));
        }
        Ok(())
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.shell.id().map(|shell| killpg(Pid::from_raw(shell as i32), Signal::SIGKILL));
        for dir in fs::read_dir(&self.folder).unwrap().map(|entry| entry.unwrap().path()) {
            if dir.join("cluster.json").exists() {
                let mut down = std::process::Command::new(BINARY);
                down.args(["cluster", "down", "--dir"]).arg(dir).output().unwrap();
            }
        }
    }
}

/// Spacing is ignored, and `…` stands for anything.
fn is_like(line: &str, pattern: &str) -> bool {
    let squeezed = |text: &str| format!("\n{}\n", text.split_whitespace().collect::<String>());
    let (line, pattern) = (squeezed(line), squeezed(pattern));
    let after = |rest, part| str::split_once(rest, part).map(|(_, after)| after);
    pattern.split('…').try_fold(line.as_str(), after).is_some()
}

#[test]
fn a_line_must_match_from_end_to_end() {
    assert!(is_like(" d00   662  1.4", "d00 … 1.4") && is_like("3 rows · 8 ms", "3 rows …"));
    assert!(!is_like("13 rows", "3 rows") && !is_like("12", "1") && !is_like("b a", "a … b"));
}
