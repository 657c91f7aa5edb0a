# Following the task pages

A model followed each page on one machine, in private namespaces, with the config blocks copied from the page.

| Page | What ran | Result |
| --- | --- | --- |
| [Slurm](../docs/slurm.md) | Debian 12's Slurm with two nodes, each with its own name and mount. The first node's `slurmd` was stopped while its job had written half of its output | The hook evicted it before the rerun. The old run failed with status 1, and the rerun published the whole file. After `resume`, its next job could write |
| [Re-export](../docs/re-export.md), Samba | `smbclient` uploaded and renamed 30 MiB, and read a file before and after another mount had rewritten it | Equal bytes on another mount, and the new content |
| The same, Ganesha | `nfs-cp`, `nfs-cat` and `nfs-ls` with NFSv3 and NFSv4, while one of three servers was down | 30 MiB with NFSv3 and 1 KiB with NFSv4 arrived whole. Replaced and new files showed at once. That `nfs-cp` cannot write 100 KiB with NFSv4, also to a local disk, so larger NFSv4 uploads are untested |
| [Preparing hosts](../docs/hosts.md) | The file for `sysctl` on six servers, before a run of the main job | The run passed. The advice on neighbors and connection tracking is not tested |
