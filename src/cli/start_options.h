#pragma once

#include "cli/command.h"
#include "cli/start/opening.h"

namespace quorra::cli {

void add_host_options(CLI::App& app, cluster::HostConfig& host_config);
// Adds --group, which also has this process trust the group.
void add_group_option(CLI::App& app, std::string& group);

// The options that `quorra run` and `quorra up` share.
struct StartOptions {
  std::string study_file;
  std::shared_ptr<const std::string> directory;
  HostOptions host_options;
  unsigned timeout_s = 60;
};
std::shared_ptr<StartOptions> add_start_options(CLI::App& app);

}  // namespace quorra::cli
