#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"

namespace quorra::cli {

// Finds out what the hosts of a start can see. A path proves nothing, since it may be a local
// disk's on each, so they are asked to leave a file in a folder that this machine has just made
// there. They are all asked at once, and only when the first answer is needed. One that
// gives none is asked again. Throws UserError, also if a host has looked and could not tell.
class Scout {
 public:
  Scout(const cluster::Roster& roster, const std::vector<cluster::HostConfig>& host_configs,
        std::string remote_shell);

  // Whether the host can be reached, and sees the study's directory.
  bool can_start(const std::string& host);
  // Whether the rank's data is here, and the host sees the same.
  bool finds_data(const std::string& host, const cluster::NodeSpec& rank);

 private:
  bool sees(const std::string& host, const std::filesystem::path& folder);
  void ask_hosts();

  const cluster::Roster& roster_;
  const std::string remote_shell_;
  std::set<std::string> remote_hosts_;
  bool asked_ = false;
  std::set<std::pair<std::string, std::filesystem::path>> seen_;
};

}  // namespace quorra::cli
