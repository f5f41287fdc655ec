#pragma once

#include "api/client/launcher_lease.h"
#include "launcher/node.h"

namespace quorra::launcher {

// The first launcher's share in its host's lease (api/client/launcher_lease.h). It renews that too,
// so that a `quorra run` which is suspended in its terminal keeps it. Everything here throws
// Superseded once there is a later term, and nothing is asked for a site without one.
class Lease {
 public:
  Lease(const study::StudyDirectory& directory, const Site& site, const std::atomic<bool>& stop);

  // Makes a call to the servers as an ApiCall does, after a renewal if one is due.
  nlohmann::json call(api::ApiClient& api, const std::string& target, const nlohmann::json& body);
  // Returns once the lease cannot have lapsed, which after a pause takes an answer of the leader.
  void confirm();
  // By what this host has heard.
  void check() const;
  bool has_passed_on_this_machine() const { return successor_() == true; }

 private:
  using Clock = std::chrono::steady_clock;

  void renew(api::ApiClient& api, Clock::duration if_older_than);

  const study::StudyDirectory& directory_;
  const uint64_t term_;
  const std::function<std::optional<bool>()> successor_;
  const std::atomic<bool>& stop_;
  std::optional<Clock::time_point> renewed_;  // when that was asked for
};

}  // namespace quorra::launcher
