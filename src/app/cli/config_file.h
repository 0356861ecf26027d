// Reads a node's settings from a TOML file.
#pragma once

#include <CLI/App.hpp>
#include <string>

#include "shardkeep/result.h"

namespace shardkeep::cli {

// Treats each key of a TOML file as the flag of that name, unless that flag was given. So a setting
// is declared, checked and explained in one place.
void apply_config_file(const std::string& path, CLI::App& command);

}  // namespace shardkeep::cli
