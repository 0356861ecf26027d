# W621: a node's folder depended on the working directory

**Found by** an independent test of the clients and the set-up, by a model.

**How it showed.** `dir = "~/shardkeep"` made a folder named `~`. Restarted from elsewhere, all nodes joined empty, and every
session was *lost* although the disks were intact.

**Cause.** Paths in node.toml were used as they were written.

**Fix.** For `dir`, `disk_dir`, `arena` and `tls`, `~` is the home, in flags too, and a relative path in the file starts at the
file's folder (`app/cli/paths.h`). That alone would make a node that has data under the old reading join empty. So a node refuses
the path if the working directory has something else of that name, and names both.

**The option that lost** was to refuse all relative paths, which is simpler, but refuses what people plainly mean.

**Cost.** Whoever has such a path must make it absolute when upgrading.

**Tests.** `test_a_nodes_folder_does_not_depend_on_the_working_directory` and
`test_a_node_refuses_a_path_that_could_mean_two_folders`.
