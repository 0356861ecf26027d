// Tells a folder whose volume is not mounted from a blank one. A node that started in it would
// take the place of its real self, whose votes would then be gone for good.
#pragma once

#include <filesystem>
#include <string>

namespace shardkeep {

// The folder's path within its volume, or nothing on the root file system. With a drive at
// /mnt/ssd, that of /mnt/ssd/node is /node. It is the same on a new drive, and another while none
// is mounted, even in a container that sees only the folder.
std::string place_on_volume(const std::filesystem::path& folder);

// Throws FatalError if `file` lies in a volume that is not mounted. That is the one in the `note`,
// and if the file is missing also any in /etc/fstab.
void require_its_volume(const std::filesystem::path& file, const std::filesystem::path& note = {});

// Writes that folder's place to `note`.
void note_its_volume(const std::filesystem::path& folder, const std::filesystem::path& note);

// The same for each way to spell it, short of links.
std::string plain_path(const std::filesystem::path& folder);

}  // namespace shardkeep
