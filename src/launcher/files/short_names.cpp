#include "launcher/files/short_names.h"

#include <algorithm>

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr size_t kAlwaysShortEnough = 64;
constexpr size_t kMostAddedLength = 40;  // to the path that a run has by hand

// Then it may take a setting from the name of a folder above, as in runs/wet/model.
bool may_read_its_path(const TreePlan& plan) {
  const auto asks = [](const std::string& word) {
    return std::ranges::any_of(
        std::array{"pwd", "PWD", "cwd", "abspath", "absolute", "realpath", "readlink", "resolve"},
        [&](const char* part) { return word.find(part) != word.npos; });
  };
  const Hints& hints = plan.hints();
  return plan.is_found_by_its_code() || hints.finds_itself || hints.goes_up ||
         std::ranges::any_of(hints.words, asks);
}

}  // namespace

ShortNames::ShortNames(const TreePlan& plan, const fs::path& top) {
  const fs::path& home = plan.home();
  size_t length = top.native().size() + home.native().size();
  const size_t longest = std::max(kAlwaysShortEnough, home.native().size() + kMostAddedLength);
  fs::path nearest = home;  // that keeps its name
  for (size_t level = may_read_its_path(plan) ? 2 + plan.hints().levels : 0; level > 0; --level)
    nearest = nearest.parent_path();
  fs::path folder = "/";
  for (const fs::path& name : nearest.parent_path().relative_path()) {
    const fs::path above = std::exchange(folder, folder / name);
    if (length <= longest || plan.nodes().at(above).depth > TreePlan::Depth::kAbove ||
        plan.nodes().at(folder).depth > TreePlan::Depth::kAbove)
      break;
    if (name.native().size() < 2 || plan.hints().words.contains(name) ||
        plan.nodes().contains(above / kShortName))
      continue;
    links_[of(above) / name] = folder;
    folders_[folder] = fs::path(of(above)) / kShortName;
    length -= name.native().size() - 1;
  }
}

std::string ShortNames::of(const std::string& spot) const {
  for (const auto& [folder, short_one] : folders_) {
    if (is_within(spot, folder)) return short_one + spot.substr(folder.size());
  }
  return spot;
}

}  // namespace quorra::launcher
