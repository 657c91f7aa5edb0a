# A killed fsspec job's temporary file broke its rerun

Found by an independent tester (a model).

**Symptom.** The rerun read its rows twice through `stage/*`, and its `mv` of that directory gave `EIO`.

**Cause.** A publication had a random name from its start. After a kill, nothing removed that name, and its file was marked as incomplete.

**Fix.** A publication writes an [unnamed file](../unnamed-files.md), and links it under the temporary name just before the rename. That file is complete, and fsspec's listings omit its name.
Below feature version 6 the file is [named from its start](publication-on-earlier-servers-changes-project.md), as before.

| Case | Behavior |
| --- | --- |
| An outage of the servers | As for any open file without a name, it is kept |
| The writer is paused or cut off for longer than the orphan grace period | The file may be deleted. The commit then fails, and the target is unchanged |
| A discarded file | It is truncated, linked and unlinked, because a linkable file counts toward quotas until it is collected. That of a killed process counts for that long |
| A timeout of the link | `ETIMEDOUT`, because the target is unchanged. The next commit or the close uses or removes the name |

**Tests.** `test_killed_writer_leaves_nothing_for_its_rerun`, `test_listing_omits_an_output_during_its_commit`, `test_discarded_output_frees_its_quota`.
The expected failures are `test_known_issue_suspended_process_commits_its_publication` and `test_known_issue_killed_writer_leaves_its_quota_to_its_rerun`.

**Cost.** One more log entry per publication, and its handle is stale until the commit.
