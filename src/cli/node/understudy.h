#pragma once

#include <thread>

#include "api/client/api_client.h"
#include "cluster/roster/commission.h"

namespace quorra::cli {

// A supervisor's thread, which starts a stand-in for `quorra run` when the launcher's lease has
// lapsed. The stand-in outlives it. It calls the leader only while there is a commission.
class Understudy {
 public:
  Understudy(const study::StudyDirectory& directory, std::string host);

  // Does not wait for it.
  void stop() { thread_.request_stop(); }

 private:
  void work(const std::stop_token& stop);
  Duration watch(api::ApiClient& api);  // returns how long to pause
  bool seems_alive(const cluster::LeaseHolder& holder);
  void start_stand_in(const cluster::Commission& commission);

  cluster::Roster roster_;
  const std::string host_;
  pid_t child_ = 0;
  std::jthread thread_;
};

}  // namespace quorra::cli
