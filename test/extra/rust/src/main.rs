//! Uses the hub at HF_ENDPOINT through the hf-hub crate, with its default settings.
//! With no arguments it makes many calls, and checks that each did what it was asked. Otherwise it makes one: see `call`.

use hf_hub::buckets::{BucketTreeEntry, BucketUpload};
use hf_hub::repository::{AddSource, RepoTreeEntry};
use hf_hub::{HFClientSync, HFError, HFResult, RepoTypeModel};
use std::path::PathBuf;

fn main() -> HFResult<()> {
    let hub = HFClientSync::new()?;
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [] => tour(&hub),
        [command, repo, ref rest @ ..] => call(&hub, command, repo, rest),
        _ => panic!("give a command and a repository"),
    }
}

/// Runs `get REPO FILE [REVISION]`, `snapshot REPO`, `put REPO FILE PATH`, `put-folder REPO FOLDER [PATTERN-TO-DELETE]`,
/// `propose REPO FILE PATH`, `bucket-put BUCKET FILE PATH` or `bucket-ls BUCKET`.
fn call(hub: &HFClientSync, command: &str, repo: &str, args: &[&str]) -> HFResult<()> {
    let (owner, name) = repo.split_once('/').unwrap();
    let repo = hub.model(owner, name);
    let second = args.get(1).map(|arg| arg.to_string());
    match command {
        "get" => println!("{}", repo.download_file().filename(args[0]).maybe_revision(second).send()?.display()),
        "snapshot" => println!("{}", repo.snapshot_download().send()?.display()),
        "put" => drop(repo.upload_file().source(AddSource::File(args[0].into())).path_in_repo(args[1]).send()?),
        "put-folder" => {
            drop(repo.upload_folder().folder_path(PathBuf::from(args[0])).maybe_delete_patterns(second.map(|p| vec![p])).send()?)
        }
        "propose" => drop(repo.upload_file().source(AddSource::File(args[0].into())).path_in_repo(args[1]).create_pr(true).send()?),
        "bucket-put" => hub.bucket(owner, name).upload_files().files(vec![BucketUpload::new(args[0], args[1])]).send()?,
        "bucket-ls" => {
            for entry in hub.bucket(owner, name).list_tree().recursive(false).send()? {
                let (BucketTreeEntry::File { path, .. } | BucketTreeEntry::Directory { path, .. }) = entry;
                println!("{path}");
            }
        }
        _ => panic!("no such command"),
    }
    Ok(())
}

fn tour(hub: &HFClientSync) -> HFResult<()> {
    assert_eq!(hub.whoami().send()?.username, "admin");
    assert_eq!(hub.user_overview().username("admin").send()?.username, "admin");
    assert_eq!(hub.organization_overview().organization("lab").send()?.name, "lab");
    assert_eq!(hub.list_organization_members().organization("lab").send()?[0].username, "admin");

    for _ in 0..2 {
        hub.create_repository().repo_id("lab/first").repo_type(RepoTypeModel).private(true).exist_ok(true).send()?;
    }
    hub.move_repository().from_id("lab/first").to_id("lab/rust").repo_type(RepoTypeModel).send()?;
    let repo = hub.model("lab", "rust");
    let weights: Vec<u8> = (0..1_000_000u32).flat_map(|i| i.wrapping_mul(i).to_le_bytes()).collect();
    let files = [("a b/é.json", b"{}".to_vec()), ("empty", vec![]), ("weights.bin", weights.clone())];
    for (path, content) in &files {
        repo.upload_file().source(AddSource::Bytes(content.clone().into())).path_in_repo(*path).send()?;
    }
    repo.create_tag().tag("v1").send()?;
    repo.create_branch().branch("exp/a").send()?;
    repo.delete_file().path_in_repo("weights.bin").send()?;
    assert!(!repo.file_exists().filename("weights.bin").send()?);
    assert!(matches!(repo.download_file().filename("weights.bin").send(), Err(HFError::EntryNotFound { .. })));

    let snapshot = repo.snapshot_download().revision("v1").send()?;
    for (path, content) in &files {
        assert!(std::fs::read(snapshot.join(path))? == *content, "{path} has other bytes");
    }
    let part = repo.download_file_to_bytes().filename("weights.bin").revision("exp/a").range(1000..5000).send()?;
    assert!(part == weights[1000..5000]);

    let listed = repo.list_tree().revision("v1").recursive(true).expand(true).send()?;
    assert_eq!(listed.iter().filter(|e| matches!(e, RepoTreeEntry::File { .. })).count(), 4);
    assert_eq!(repo.get_paths_info().paths(vec!["empty".into(), "none".into()]).send()?.len(), 1);
    assert_eq!(repo.list_refs().send()?.branches.len(), 2);
    let commits = repo.list_commits().send()?;
    assert_eq!(commits.len(), 5);
    assert_eq!(repo.info().send()?.sha.as_ref(), Some(&commits[0].id));
    assert_eq!(hub.list_models().author("lab").full(true).send()?[0].id, "lab/rust");

    repo.update_settings().private(false).send()?;
    assert_eq!(repo.info().send()?.private, Some(false));
    hub.delete_repository().repo_id("lab/rust").repo_type(RepoTypeModel).send()?;
    assert!(!repo.exists().send()?);
    Ok(())
}
