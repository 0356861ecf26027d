# L612: `down` of a copied folder destroyed the original

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `down --dir COPY` killed and deleted the original cluster. `up` in a renamed folder started an empty one,
and deleted the old record. `kill` and `restart` in a copy hit the original too.

**Cause.** cluster.json has absolute paths, and nothing compared them with the folder that it was found in.

**Fix.** `up`, `kill` and `restart` refuse a record that is away from its home, and say where that is. `down` deletes only
what is inside the given folder. It refuses a renamed folder whose processes or arenas remain, since nobody could end them
afterwards. A record whose `data` is not a folder of `up`'s naming counts as damaged.

**The option that lost** was to rewrite the paths. A copy would then share ports, arenas and node ids with its original.

**Cost.** A moved cluster starts only once it is back, or a symbolic link leads from the old place to it.

**Tests.** `test_no_command_for_a_copied_folder_touches_the_original` and `test_a_renamed_folder_is_refused_until_it_is_back`.
