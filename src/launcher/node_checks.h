#pragma once

#include <functional>
#include <optional>
#include <set>

#include "launcher/local_scheduler.h"

namespace quorra::launcher {

// Tells a solver's failure from its node's, by starting a trivial program on the node in the way
// that runs are started. That works under any batch system, and finds out what matters: whether
// the next run could start there.
class NodeChecks {
 public:
  static constexpr std::chrono::seconds kPatience{30};  // for one check

  // What a check must print. Its exit code will not do: srun's is 0 if the node fails under it.
  static constexpr char kSignOfLife[] = "this node can start a run";

  // Makes the job that checks a node. Throws StartRefused.
  using Check = std::function<JobSpec(const std::string& node)>;

  NodeChecks(const std::string& tag, Environment environment, Check check);
  ~NodeChecks() { processes_.cancel_all(); }

  // The node is in doubt until a check that begins after this call has ended.
  void suspect(const std::string& node);
  void poll();

  bool in_doubt(const std::string& node) const;
  // Its last check failed. It is checked again now and then, in case it comes back.
  bool is_lost(const std::string& node) const { return lost_.contains(node); }
  const std::set<std::string>& lost() const { return lost_; }
  std::set<std::string> lost_or_in_doubt() const;
  // What the last check that failed printed, and how it ended.
  const std::string& last_complaint() const { return last_complaint_; }

 private:
  struct Suspect {
    std::optional<JobId> check;  // under way
    std::filesystem::path log;
    bool suspected_again = false;    // since that began
    LauncherClock::time_point next;  // to give up on the check, or to begin another
    LauncherClock::duration pause{};
  };

  void begin(const std::string& node, Suspect& suspect);
  void fail(const std::string& node, Suspect& suspect, std::string complaint);

  LocalScheduler processes_;
  Check check_;
  uint32_t checks_begun_ = 0;
  std::map<std::string, Suspect> suspects_;  // the lost too
  std::set<std::string> lost_;
  std::string last_complaint_;
};

}  // namespace quorra::launcher
