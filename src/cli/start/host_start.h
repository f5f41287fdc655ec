// The first steps of every command that starts a host. Everything here throws UserError.
#pragma once

#include <vector>

#include "cli/start/decision.h"

namespace quorra::cli {

struct HostStart {
  cluster::HostConfig host_config;  // the request's, completed
  Decision decision;
  cluster::Roster roster;  // in memory, with what the other hosts have said
  study::Origin origin = study::Origin::kInPlace;
  uint64_t others_mark = 0;    // the highest of the other hosts' high-water marks
  std::optional<gid_t> group;  // to open the directory to
  bool is_a_boot = false;      // which only brings back what another command had started
};

// Observes the directory and the hosts, decides, and ends what an earlier start has left on this
// machine. The study stays as it is. `heard` is an invitation's roster, if any. Call it within
// take_turn().
HostStart prepare_start(const study::StudyDirectory& directory, const Request& request,
                        const std::vector<cluster::MapItem>& heard = {});

// Makes the first changes. Call it in the same turn, once nothing is left that could refuse.
void commit_to_start(const HostStart& start);

// Undoes a start that fails on a host which the study did not have: its processes are stopped, and
// its nodes retired. The host stays if the study may have come to depend on it, because one of its
// servers has run, or was moved there. Make this before the host is added, within take_turn().
class NewHostGuard {
 public:
  NewHostGuard(const study::StudyDirectory& directory, const cluster::Roster& roster,
               std::string host);
  NewHostGuard(const NewHostGuard&) = delete;
  ~NewHostGuard();

  // The start has succeeded.
  void dismiss() { armed_ = false; }

 private:
  bool may_be_needed() const;

  const study::StudyDirectory directory_;
  const std::string host_;
  const std::vector<cluster::NodeSpec> before_;
  bool armed_;
};

}  // namespace quorra::cli
