#pragma once

#include <thread>

#include "api/client/api_client.h"
#include "cluster/roster/commission.h"

namespace quorra::cli {

// The launcher's lease (api/client/launcher_lease.h), as `quorra run` or a stand-in holds it. A
// thread renews it, and sees that other hosts have the commission for as long as it is held.
class HeldLease {
 public:
  // Takes it, and makes this host the launcher's. The command that gave the commission takes it
  // from any holder, and a stand-in only if it has lapsed. Throws UserError or ApiError.
  HeldLease(const study::StudyDirectory& directory, const cluster::HostConfig& host_config,
            cluster::Commission commission);
  // Withdraws the commission, unless the lease is lost or left, or a stand-in has had a signal.
  ~HeldLease();

  // Throws Superseded if the leader or this roster has told of a later holder.
  void check(const cluster::Roster& roster);
  // The same, but asks the leader, and waits for its answer.
  void confirm();
  // Asks once, and is false unless the leader says that the lease is still held.
  bool is_confirmed_now() const;
  // Whether the user has stopped the command that a stand-in stands in for.
  bool is_called_off(const cluster::Roster& roster) const;
  // Whether the last holder may still be alive.
  bool follows_another() const { return follows_another_; }
  // For a stand-in that has failed.
  void leave_to_another() { is_lost_ = true; }

 private:
  void keep(const std::stop_token& stop);
  void tell_of_the_end(bool is_stopped) const;

  const study::StudyDirectory directory_;
  const cluster::Commission commission_;
  const bool stands_in_;
  api::ApiClient api_;
  uint64_t term_ = 0;
  bool follows_another_ = false;
  std::atomic<bool> is_lost_ = false;
  std::jthread keeper_;
  std::jthread herald_;
};

}  // namespace quorra::cli
