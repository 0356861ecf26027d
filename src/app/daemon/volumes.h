// Tells a folder whose volume is not mounted from a blank one. A node that started in it would
// take the place of its real self, whose votes would then be gone for good.
#pragma once

#include <filesystem>

namespace shardkeep {

// Throws FatalError if `file` lies in a volume that is not mounted. That is the one in the `note`,
// and if the file is missing also any in /etc/fstab.
void require_its_volume(const std::filesystem::path& file, const std::filesystem::path& note = {});

// Writes to `note` where the volume of that folder is mounted.
void note_its_volume(const std::filesystem::path& folder, const std::filesystem::path& note);

}  // namespace shardkeep
