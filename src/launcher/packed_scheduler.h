#pragma once

#include "launcher/node_checks.h"
#include "launcher/node_pool.h"
#include "launcher/node_record.h"
#include "study/study.h"

namespace quorra::launcher {

// Packs runs into an allocation. It chooses each one's nodes, and starts it there with a command
// such as srun or mpirun. That command is a local job, so its end is known at once, and a new
// launcher finds it again. Its nodes are in a file in its work directory.
class PackedScheduler : public Scheduler {
 public:
  struct Config {
    std::string tag;  // see LocalScheduler
    study::PackedSpec spec;
    Allocation allocation;  // without the servers' cores
    std::function<std::filesystem::path(JobId)> work_dir;
    std::filesystem::path checks_dir;  // which the nodes share, for NodeChecks' files
    bool guarded = false;              // whether jobs have a JobSpec::guarded_entry
    Gpus gpus;
  };

  explicit PackedScheduler(Config config);

  size_t room() const override;
  size_t room_for(RunId run) const override { return pool_.room(avoided_by(run)); }
  uint32_t slot_for(RunId run) const override;
  std::optional<size_t> slots() const override { return pool_.slots(checks_.lost()); }
  std::optional<StartRefused> obstacle() const override;
  bool give_way(JobId id, const study::FinishNotice& notice) override;
  void start(JobId id, const JobSpec& spec) override;
  const std::map<JobId, JobStatus>* poll() override;
  bool look_into(JobId id) override;
  std::vector<JobId> learn_from(JobId id, bool counted) override;
  // Until its command has ended, its ranks may be at work on other nodes.
  std::optional<Activity> activity_of(JobId id) override {
    return jobs_.at(id).has_leftovers ? processes_.activity_of(id) : std::nullopt;
  }
  void cancel(JobId id) override { processes_.cancel(id); }
  void forget(JobId id) override;
  bool cancel_all() override { return processes_.cancel_all(); }

 private:
  struct Step {
    enum class Phase : uint8_t { kComputing, kWaiting, kExited, kLookedInto };
    NodePool::Placement placement;
    Phase phase = Phase::kComputing;
  };

  // Writes the node file, and returns the words that start a program's ranks on those nodes.
  std::vector<std::string> launch_on(const NodePool::Placement& placement,
                                     const std::filesystem::path& node_file) const;
  JobSpec check_of(const std::string& node) const;
  NodeRecord::CanDoWithout can_do_without() const;
  NodePool::Names and_the_unusable(NodePool::Names nodes) const;
  NodePool::Names avoided_by(RunId run) const;
  Step& adopted(JobId id);
  uint32_t slot_on(const NodePool::Placement& placement) const;
  void vacate(Step& step);

  Config config_;
  NodePool pool_;  // making it fits config_.gpus to the allocation, which the rest rely on
  std::vector<std::string> launch_;
  LocalScheduler processes_;
  NodeChecks checks_;
  NodeRecord record_;
  std::map<JobId, Step> steps_;
  std::map<JobId, JobStatus> jobs_;
  std::map<std::string, uint32_t> waiting_ranks_;  // on each node, of the jobs that have given way
  bool launch_has_worked_ = false;
};

}  // namespace quorra::launcher
