#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "api/client/api_client.h"
#include "cluster/roster/roster.h"

namespace quorra::cli {

// What `quorra status --json` prints (docs/operating/servers.md): the leader's /v1/status, with the
// nodes and failures that only the roster knows of. It works, and says why, when nothing is
// serving.
class StatusReader {
 public:
  explicit StatusReader(const study::StudyDirectory& directory);

  // Finds out which hosts that do not share the directory are alive. Takes up to a few seconds.
  void call_other_hosts();
  nlohmann::json read();
  // The same, less what the roster adds.
  nlohmann::json ask_coordinators();
  // What keeps solvers from a study with that status, or empty. It may take a second.
  std::string obstacle_to_solvers(const nlohmann::json& status);
  // The link to the live page, for printing; empty if no coordinator answers. It holds a token, so
  // it is only for a terminal, or for one who `asked` for it and whose output others cannot read.
  // Otherwise this says how to get it.
  std::string page(bool asked = false);

 private:
  std::string full_disk() const;
  nlohmann::json describe(const cluster::NodeSpec& spec, const nlohmann::json* reported) const;

  const study::StudyDirectory& directory_;
  cluster::Roster roster_;
  study::ServerSpec server_;
  api::ApiClient api_;
  std::set<std::string> answering_;
};

// `node` is one of the status's nodes.
bool is_working(const nlohmann::json& node);
// It is settled, or will be once its files have been read back, for which no start waits.
bool has_all_its_copies(const nlohmann::json& status);

std::string readable_status(const nlohmann::json& status, const std::string& page);

}  // namespace quorra::cli
