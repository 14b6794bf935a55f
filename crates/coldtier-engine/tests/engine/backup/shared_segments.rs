//! Branches whose source has lost all its records, with a whole bucket.

use super::*;

/// Deletes the objects of the primary store whose keys satisfy `is_lost`.
fn lose_objects(store: &TestStore, is_lost: impl Fn(&str) -> bool) {
    let keys = store.objects.list_keys().into_iter().filter(|key| is_lost(key));
    keys.for_each(|key| replace_object(store, &key, None));
}

fn belongs_to(node: &TestNode, key: &str) -> bool {
    key.starts_with(&keys::get_slot_prefix(node.name.compute_slot()))
        || keys::parse_marker_key(key).is_some_and(|(name, _)| name == node.name.as_str())
}

#[tokio::test(start_paused = true)]
async fn repaired_segment_outlasts_the_sweep_of_its_lost_source() {
    let mut fixture = Fixture::start().await;
    let source = fixture.node.select_namespace("source");
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    for name in ["first", "second"] {
        source.select_namespace(name).clone_namespace(&source, CloneMode::Branch).await.unwrap();
    }
    fixture.wait_for_backup().await;
    lose_objects(&source.store, |key| belongs_to(&source, key));
    fixture.fail_over().await;
    fixture.verify_store(false, true).await;
    let [source, first, second] =
        ["source", "first", "second"].map(|name| fixture.node.select_namespace(name));
    first.delete_namespace().await.unwrap();
    sweep_and_collect(&[&source]).await;
    second.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_lost_branch_outlasts_the_recovery_of_its_source() {
    for (recovery, inline_checkpoint_count_max) in
        [("restore", 32), ("overwrite", 0), ("purge", 32)]
    {
        let mut fixture = Fixture::start().await;
        fixture.config.inline_checkpoint_count_max = inline_checkpoint_count_max;
        fixture.fail_over().await;
        let [source, branch] = ["source", "repository"].map(|n| fixture.node.select_namespace(n));
        source.write_rows(create_upsert(0..1)).await.unwrap();
        let head_key = keys::get_head_key("source");
        let earlier_head = source.store.objects.get_object(&head_key);
        source.write_rows(create_upsert(0..3000)).await.unwrap();
        branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
        source.write_rows(create_upsert(0..3000)).await.unwrap();
        fixture.wait_for_backup().await;
        lose_objects(&source.store, |key| {
            belongs_to(&branch, key) || belongs_to(&source, key) && !key.starts_with('x')
        });
        replace_object(&source.store, &head_key, earlier_head);
        fixture.fail_over().await;

        let source = fixture.node.select_namespace("source");
        let (engine, options) = (&source.engine, source.create_options());
        match recovery {
            "restore" => drop(fixture.restore_from_backup(&source, &source).await.unwrap()),
            "overwrite" => drop(engine.overwrite_backup(&source.name, options).await.unwrap()),
            _ => {
                source.delete_namespace().await.unwrap();
                // It fails while the copy of the branch has the rows.
                drop(engine.purge_namespace(&source.name).await);
            }
        }
        sweep_and_collect(&[&source]).await;
        sweep_and_collect(&[&source]).await;
        println!("restoring the branch after the {recovery}");
        fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
        fixture.node.assert_ids(0..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_lost_nested_branch_outlasts_the_purges_of_its_sources() {
    for (recovery, depth) in [("restore", 2), ("overwrite", 2), ("deletion", 2), ("restore", 3)] {
        let mut fixture = Fixture::start().await;
        let names = [&["source", "child", "grandchild"][..depth], &["repository"]].concat();
        let nodes = Vec::from_iter(names.iter().map(|name| fixture.node.select_namespace(name)));
        nodes[0].write_rows(create_upsert(0..3000)).await.unwrap();
        for pair in nodes.windows(2) {
            pair[1].clone_namespace(&pair[0], CloneMode::Branch).await.unwrap();
        }
        fixture.wait_for_backup().await;
        lose_objects(&fixture.node.store, |key| nodes.iter().any(|node| belongs_to(node, key)));
        drop(nodes);
        fixture.fail_over().await;
        fixture.wait_for_backup().await;

        for node in names[..depth].iter().map(|name| fixture.node.select_namespace(name)) {
            let (engine, options) = (&node.engine, node.create_options());
            match recovery {
                "restore" => drop(fixture.restore_from_backup(&node, &node).await.unwrap()),
                "overwrite" => drop(engine.overwrite_backup(&node.name, options).await.unwrap()),
                _ => {}
            }
            drop(node.delete_namespace().await);
            // It can fail while the scan for lost checkpoints runs.
            drop(engine.purge_namespace(&node.name).await);
        }
        let source = fixture.node.select_namespace("source");
        sweep_and_collect(&[&source]).await;
        println!("restoring the branch at depth {depth} after the {recovery}");
        fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
        fixture.node.assert_ids(0..3000).await;
    }
}
