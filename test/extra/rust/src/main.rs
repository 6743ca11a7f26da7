//! Uses the hub at HF_ENDPOINT through the hf-hub crate, and checks that each call did what it was asked.

use hf_hub::repository::{AddSource, RepoTreeEntry};
use hf_hub::{HFClientSync, HFError, HFResult, RepoTypeModel};

fn main() -> HFResult<()> {
    let hub = HFClientSync::new()?;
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
