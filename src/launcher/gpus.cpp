#include "launcher/gpus.h"

#include <fmt/format.h>

#include <regex>
#include <span>
#include <sstream>

#include "launcher/scheduler.h"
#include "platform/os/files.h"

namespace quorra::launcher {
namespace {

constexpr char kCuda[] = "CUDA_VISIBLE_DEVICES";
constexpr char kHip[] = "HIP_VISIBLE_DEVICES";
constexpr char kRocr[] = "ROCR_VISIBLE_DEVICES";

std::vector<std::string> numbers_below(size_t count) {
  std::vector<std::string> names;
  while (names.size() < count) names.push_back(std::to_string(names.size()));
  return names;
}

// As CUDA reads it: the list ends before a word such as -1 or NoDevFiles.
std::vector<std::string> names_in(const std::string& list) {
  static const std::regex kName(R"(\s*(\d+|(GPU|MIG)-[\w/-]+)\s*)");
  std::vector<std::string> names;
  std::istringstream words(list);
  std::smatch match;
  for (std::string word; std::getline(words, word, ',') && std::regex_match(word, match, kName);)
    names.push_back(match[1]);
  return names;
}

}  // namespace

Gpus::Gpus(const study::RunsSpec& runs, const Environment& environment,
           const std::filesystem::path& devices)
    : per_slot_(runs.gpus_per_run),
      most_per_node_(runs.gpus_per_node ? runs.gpus_per_node : SIZE_MAX),
      has_hip_list_(environment.contains(kHip)),
      has_rocr_list_(environment.contains(kRocr)) {
  if (per_slot_ == 0) return;
  for (const char* variable : {kHip, kCuda, kRocr}) {
    if (!environment.contains(variable)) continue;
    names_ = names_in(environment.at(variable));
    if (variable == kRocr) names_ = numbers_below(names_.size());
    const auto given = environment.find("SLURM_GPUS_ON_NODE");
    is_narrowed_ =
        given != environment.end() && std::ssize(names_) < std::atoi(given->second.c_str());
    names_.resize(std::min(names_.size(), most_per_node_));
    if (is_narrowed_) most_per_node_ = names_.size();
    return;
  }
  static const std::regex kDevice(R"(nvidia\d+)");
  const auto is_gpu = [](const std::filesystem::path& file) {
    return std::regex_match(file.filename().string(), kDevice);
  };
  names_ = numbers_below(runs.gpus_per_node ? runs.gpus_per_node
                                            : std::ranges::count_if(list_folder(devices), is_gpu));
}

size_t Gpus::slots() const {
  return per_slot_ == 0 ? SIZE_MAX : std::max<size_t>(names_.size() / per_slot_, 1);
}

std::vector<NodeCores> Gpus::fit(const Allocation& allocation, const study::PackedSpec& packed) {
  std::vector<NodeCores> nodes = allocation.nodes;
  const size_t given = std::min<size_t>(allocation.gpus_per_node, most_per_node_);
  if (given > names_.size()) names_ = numbers_below(given);
  if (given > 0) names_.resize(given);
  if (per_slot_ == 0 || names_.empty()) return nodes;
  // A serial number means nothing on another machine.
  if (nodes.size() > 1 && !std::isdigit(names_[0][0])) names_ = numbers_below(names_.size());
  uint32_t ranks = packed.ranks;  // of one run on one node
  for (uint32_t spread = 2; per_slot_ > names_.size() && spread <= ranks; ++spread) {
    if (ranks % spread != 0 || per_slot_ != spread * names_.size()) continue;
    ranks /= spread;
    per_slot_ /= spread;
  }
  const uint32_t cores = ranks * packed.cores_per_rank;
  for (NodeCores& node : nodes) node.cores = std::min<size_t>(node.cores / cores, slots()) * cores;
  return nodes;
}

Environment Gpus::variables_of(uint32_t slot) const {
  if (per_slot_ == 0) return {};
  if (per_slot_ > names_.size()) {
    throw StartRefused(
        fmt::format("runs.gpus_per_run is {}, but a machine shows {}.\n  Ask the batch system for "
                    "GPUs, list them in {}, or set runs.gpus_per_node. A packed run may also take "
                    "all those of several nodes, if its ranks divide evenly among them",
                    per_slot_, names_.size(), kCuda),
        true);
  }
  if (slot >= slots()) throw StartRefused("no GPU was free for it after all", false);
  const bool by_position = has_rocr_list_ && !has_hip_list_;
  return {{kCuda, share_of(names_, slot)},
          {kHip, share_of(by_position ? numbers_below(names_.size()) : names_, slot)}};
}

std::string Gpus::lines_for_a_rank(uint32_t slot, bool on_this_node) const {
  if (per_slot_ == 0) return "";
  const std::string own = share_of(names_, slot);
  return fmt::format(R"(gpus={0}
test "$gpus" = {1}||gpus=$(echo "$gpus,"|cut -d, -f{2}-{3})
test -n "$gpus"||echo quorra: this rank was shown too few GPUs. Check runs.packed.options>&2
test -n "$gpus"||exit 2
export CUDA_VISIBLE_DEVICES="${{gpus%,}}" HIP_VISIBLE_DEVICES="${{gpus%,}}"
test -z "$ROCR_VISIBLE_DEVICES"||export HIP_VISIBLE_DEVICES={4}
)",
                     is_narrowed_ && on_this_node ? own : fmt::format("${{{}:-{}}}", kCuda, own),
                     own, slot * per_slot_ + 1, (slot + 1) * per_slot_,
                     has_hip_list_ ? own : share_of(numbers_below(names_.size()), slot));
}

std::string Gpus::share_of(const std::vector<std::string>& names, uint32_t slot) const {
  return fmt::to_string(
      fmt::join(std::span(names).subspan(size_t{slot} * per_slot_, per_slot_), ","));
}

}  // namespace quorra::launcher
