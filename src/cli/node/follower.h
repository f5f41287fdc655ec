#pragma once

#include <thread>

#include "cluster/roster/roster.h"
#include "platform/os/process.h"

namespace quorra::cli {

// A supervisor's thread, which keeps the directory's cache of the definition up to date, and takes
// the ledger an edit that was started without waiting. It calls the leader once at first, and then
// only when there is a proposal or the roster says that there is another revision. It then
// has any saved results brought up to date. It also copies the high-water mark to the home, every
// second and at its end.
class Follower {
 public:
  Follower(const study::StudyDirectory& directory, std::string host);
  ~Follower();

  // Does not wait for it.
  void stop() { thread_.request_stop(); }

 private:
  void work(const std::stop_token& stop);
  Duration follow(const std::stop_token& stop);  // returns how long to pause
  void renew_results();
  bool acts_for_the_directory();
  const std::vector<std::string>& coordinators_hosts();

  cluster::Roster roster_;
  const std::string host_;
  std::optional<std::string> followed_;  // the roster's revision, when the cache was last compared
  uint64_t defined_at_ = 0;              // the entry that published it
  bool results_are_due_ = false;
  std::vector<std::string> coordinators_hosts_;
  std::optional<uint64_t> hosts_found_at_;  // the roster's count of changes
  std::optional<ChildProcess> renewal_;
  std::jthread thread_;
};

}  // namespace quorra::cli
