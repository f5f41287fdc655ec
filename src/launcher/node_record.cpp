#include "launcher/node_record.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;

constexpr size_t kVictimsOfASickNode = 3;
constexpr LauncherClock::duration kShortestRest = 20s;
constexpr LauncherClock::duration kLongestRest = 30min;

}  // namespace

void NodeRecord::succeeded(RunId run, const Names& nodes) {
  failures_.erase(run);
  for (const std::string& node : nodes) suspects_.erase(node);
}

std::vector<JobId> NodeRecord::failed(JobId id, const Names& nodes, LauncherClock::time_point now,
                                      const CanDoWithout& can_do_without) {
  std::vector<Names>& earlier = failures_[id.run];
  earlier.push_back(nodes);
  if (earlier.size() > 1) {
    for (const std::string& node : earlier.front()) {
      if (!nodes.contains(node) && suspects_.contains(node)) suspects_[node].victims.erase(id.run);
    }
    return {};
  }
  for (const std::string& node : nodes) suspects_[node].victims[id.run] = id;
  Names all_suspects;
  for (const auto& [node, suspect] : suspects_) {
    if (!suspect.victims.empty()) all_suspects.insert(node);
  }
  if (!can_do_without(all_suspects)) return {};  // runs fail everywhere

  std::vector<JobId> excused;
  for (const std::string& node : nodes) {
    Suspect& suspect = suspects_[node];
    if (suspect.victims.size() < kVictimsOfASickNode) continue;
    for (const auto& [run, job] : suspect.victims) excused.push_back(job);
    if (now < suspect.rests_until) continue;
    suspect.rest = std::clamp(2 * suspect.rest, kShortestRest, kLongestRest);
    suspect.rests_until = now + suspect.rest;
    spdlog::warn("{} runs have failed on {} and nowhere else, so it gets none for {} s",
                 suspect.victims.size(), node, suspect.rest / 1s);
  }
  return excused;
}

NodeRecord::Names NodeRecord::resting(LauncherClock::time_point now,
                                      const CanDoWithout& can_do_without) const {
  Names nodes;
  for (const auto& [node, suspect] : suspects_) {
    if (now < suspect.rests_until && suspect.victims.size() >= kVictimsOfASickNode)
      nodes.insert(node);
  }
  return nodes.empty() || can_do_without(nodes) ? nodes : Names();
}

NodeRecord::Names NodeRecord::to_avoid(RunId run, LauncherClock::time_point now,
                                       const CanDoWithout& can_do_without) const {
  Names avoided = resting(now, can_do_without);
  if (!failures_.contains(run)) return avoided;
  for (Names more : failures_.at(run) | std::views::reverse) {
    more.insert(avoided.begin(), avoided.end());
    if (!can_do_without(more)) break;
    avoided = std::move(more);
  }
  return avoided;
}

}  // namespace quorra::launcher
