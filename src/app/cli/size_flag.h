// Sizes and numbers as people write them on a command line or in a file of settings.
#pragma once

#include <CLI/CLI.hpp>

namespace shardkeep::cli {

// Turns "1.5GiB", "1.5 Gi" or "1500MB" into whole bytes. A unit with an i counts in powers of
// 1,024.
CLI::Validator as_bytes();

// Like CLI::Range, which lets "nan" pass.
CLI::Validator between(double least, double most);

}  // namespace shardkeep::cli
