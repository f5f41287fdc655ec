#include "launcher/node_checks.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;

constexpr LauncherClock::duration kShortestPause = 1s;
// Each check is a step, and Slurm allows a job only so many.
constexpr LauncherClock::duration kLongestPause = 10min;
constexpr size_t kLongestComplaint = 600;

}  // namespace

// The tag has our process id, so that no later launcher adopts these checks.
NodeChecks::NodeChecks(const std::string& tag, Environment environment, Check check)
    : processes_(fmt::format("{}-check-{}", tag, ::getpid()), std::move(environment)),
      check_(std::move(check)) {}

void NodeChecks::suspect(const std::string& node) { suspects_[node].suspected_again = true; }

bool NodeChecks::in_doubt(const std::string& node) const {
  return suspects_.contains(node) && !is_lost(node);
}

std::set<std::string> NodeChecks::lost_or_in_doubt() const {
  std::set<std::string> nodes;
  for (const auto& [node, suspect] : suspects_) nodes.insert(node);
  return nodes;
}

void NodeChecks::poll() {
  const std::map<JobId, JobStatus>& checks = *processes_.poll();
  std::vector<std::string> cleared;
  for (auto& [node, suspect] : suspects_) {
    if (suspect.check && checks.at(*suspect.check).state == JobStatus::State::kEnded) {
      const JobStatus status = checks.at(*suspect.check);
      processes_.forget(*std::exchange(suspect.check, std::nullopt));
      const std::string output = read_file(suspect.log).value_or("");
      if (output.find(kSignOfLife) == output.npos) {
        fail(node, suspect,
             fmt::format("a check {}: {}", status.how, output.substr(0, kLongestComplaint)));
      } else if (suspect.suspected_again) {
        begin(node, suspect);
      } else {
        cleared.push_back(node);
      }
    } else if (LauncherClock::now() >= suspect.next) {
      suspect.check ? processes_.cancel(*suspect.check) : begin(node, suspect);
    }
  }
  for (const std::string& node : cleared) {
    if (lost_.erase(node)) spdlog::info("the node {} is back", node);
    suspects_.erase(node);
  }
}

void NodeChecks::begin(const std::string& node, Suspect& suspect) try {
  const JobSpec spec = check_(node);
  const JobId id = {checks_begun_++};
  std::error_code ignored;
  std::filesystem::remove(reach(spec.log), ignored);
  processes_.start(id, spec);
  suspect = {id, spec.log, false, LauncherClock::now() + kPatience, suspect.pause};
} catch (const StartRefused& refusal) {
  fail(node, suspect, refusal.what());
}

void NodeChecks::fail(const std::string& node, Suspect& suspect, std::string complaint) {
  last_complaint_ = std::move(complaint);
  last_complaint_.erase(last_complaint_.find_last_not_of(": \n") + 1);
  if (lost_.insert(node).second) spdlog::warn("the node {} is lost: {}", node, last_complaint_);
  suspect.pause = std::clamp(2 * suspect.pause, kShortestPause, kLongestPause);
  suspect.next = LauncherClock::now() + suspect.pause;
}

}  // namespace quorra::launcher
