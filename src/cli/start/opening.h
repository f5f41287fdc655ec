// Makes a directory and its roster match a study file. Everything here throws UserError.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/start/host_start.h"

namespace quorra::cli {

// Where the user wants the servers.
struct HostOptions {
  cluster::HostConfig host_config;  // this machine's; see complete_host_config()
  std::vector<std::string> hosts;   // if given, the servers go on these, which share the directory
  bool are_an_allocation = false;
  uint32_t server_nodes = 0;      // how many of those to use; 0: as many as suit the study
  std::string remote_shell;       // how to run a command line on {host}
  std::optional<uint32_t> ranks;  // how many to start; `quorra server` brings the rest
  std::string group;              // to open the directory to
  bool allows_new = false;        // although an earlier study at that path is gone
  bool is_same_model = false;     // although the command or the templates have changed
};

// Creates the study, unless it cannot fit; or checks that the directory holds this very study.
// Call it within take_turn().
study::StudyDirectory open_or_create(const std::filesystem::path& path, const study::Study& study,
                                     const HostOptions& host_options);

// What the options and the study file say of this machine.
cluster::HostConfig asked_host_config(const study::Study& study, const HostOptions& host_options);

// For a start that names no host: one that its jobs can reach. Empty if the usual one will do.
std::string host_for_jobs(const study::Study& study, const study::StudyDirectory& directory);

struct Assignment {
  cluster::Roster roster;                         // in memory
  std::vector<cluster::HostConfig> host_configs;  // whose supervisors to start; this one's first
};

// Works out the nodes that the study file asks for, and changes nothing. Only counts that the file
// has changed are applied, so that what `quorra server` and `quorra drain` did stands. A reader
// only borrows what it needs.
Assignment assign_nodes(const study::Study& study, const HostOptions& host_options,
                        Request::Command command, const HostStart& start, bool lowers_ranks);

// How many ranks the ledger's founding needs; 0 once it has been founded. If an edit `lowers_ranks`
// before that, nobody waits for the missing ones: they start here, and leave with its acceptance.
uint32_t ranks_to_begin(const HostStart& start);

// Refuses if the host, which is this machine, cannot hold its ranks and `more`. Warns if it has too
// few descriptors for them.
void check_room(const study::StudyDirectory& directory, const cluster::Roster& roster,
                const study::Study& study, const cluster::HostConfig& host_config, uint32_t more);

}  // namespace quorra::cli
