// The part of TreePlan that reads scripts and inputs, and adds what they spell.
#include <sys/stat.h>

#include <algorithm>

#include "launcher/files/tree_plan.h"

namespace quorra::launcher {

namespace fs = std::filesystem;

constexpr size_t kMostSpelt = 20'000;
constexpr size_t kLongestScript = 256 << 10;
constexpr size_t kLongestSettings = 32 << 10;

bool TreePlan::may_be_input(const fs::path& path) const {
  const fs::path inner = path.lexically_relative(home_);
  const bool is_on_top = path.parent_path() == home_;
  return std::ranges::none_of(inner, is_document) && std::ranges::none_of(inner, is_litter) &&
         !may_be_a_log(path, is_on_top) && !is_log_of_a_job(path) && path != home_ / "maps.nc" &&
         !is_within(path, home_ / "logs");
}

// What is only near the named may be the user's other work, such as a script that draws the maps.
bool TreePlan::is_surely_used(const fs::path& path, const Node& node) const {
  if (node.fate == Fate::kTemplate) return !node.filled_from->is_incidental;
  if (node.state.size == 0 || !(node.is_listed || may_be_input(path))) return false;
  return node.need >= Need::kTried ||
         (node.need == Need::kBesideNamed && is_within(path, home_) && !is_code(path, node.mode));
}

void TreePlan::read_hints() {
  for (bool has_more = true; std::exchange(has_more, false);) {
    for (auto& [path, node] : nodes_) {
      const bool is_template = node.fate == Fate::kTemplate;
      if (node.is_used || (node.fate != Fate::kFile && !is_template) ||
          !(is_surely_used(path, node) ||
            (node.state.size > 0 && !is_litter(path) && hints_.mention(path))))
        continue;
      node.is_used = has_more = true;
      auto known = memory_.hints.find(path);
      if (known == memory_.hints.end() || known->second.first != node.state) {
        const bool is_a_script = is_code(path, S_IXUSR);
        const size_t most = is_a_script ? kLongestScript : kLongestSettings;
        const std::string text = start_of(path, most);
        Hints hints = Hints::of(text, is_a_script);
        hints.is_obscure = is_a_script && is_obscure(path, text, node.state.size);
        known = memory_.hints.insert_or_assign(path, std::pair(node.state, hints)).first;
      }
      hints_.add(known->second.second);
      is_found_by_its_code_ |=
          !is_template && (known->second.second.finds_itself || known->second.second.is_obscure);
      if (known->second.second.finds_itself) scripts_folders_.insert(fs::path(path).parent_path());
    }
  }
}

bool TreePlan::is_likely_tried(const fs::path& path) const {
  const fs::path folder = path.parent_path();
  if (is_within(path, home_)) {
    const std::string name = *path.lexically_relative(home_).begin();
    const auto& at_first = memory_.unnamed_at_first;
    return hints_.words.contains(name) &&
           (!at_first || at_first->contains(name) || is_declared(path));
  }
  if (!hints_.finds_itself) return false;
  return std::ranges::any_of(scripts_folders_, [&](const fs::path& own) {
    return folder == own || (hints_.goes_up && folder == own.parent_path());
  });
}

void TreePlan::follow_hints(const std::string& command_line) {
  hints_ = Hints::of(command_line, true);
  auto has_room_for = [this, room = kMostUnnamed](const fs::path& path) mutable {
    const size_t count = room == 0 ? 1 : 1 + count_entries(path, room);
    if (count > room) return false;
    room -= count;
    return true;
  };
  // A place that a text spells is worth a copy at once, which saves an attempt.
  for (std::set<std::pair<std::string, Need>> wanted;;) {
    fill_what_is_near();
    read_hints();
    // A script may change folder first. But ../data does not mean a /scratch/data far above.
    fs::path too_far = home_;
    for (size_t level = 0; level < hints_.levels + 3; ++level) too_far = too_far.parent_path();
    std::map<std::string, Need> more;
    for (const auto& [path, node] : nodes_) {
      if ((node.fate != Fate::kDeadEnd && !wanted.contains({path, Need::kOffered})) ||
          put_off_.contains(path))
        continue;
      const bool is_close =
          is_within(path, home_) || scripts_folders_.contains(fs::path(path).parent_path());
      const std::set<std::string>& names = is_close ? hints_.words : hints_.places;
      const std::string name = fs::path(path).filename();
      // As in parents[1] / "lib". That is less sure, so only what is mentioned there is in the
      // model.
      const bool may_be_meant =
          hints_.goes_up && !may_be_a_log(path, true) &&
          is_within(path, home_.parent_path().parent_path()) &&
          (hints_.quoted.contains(name) || hints_.modules.contains(fs::path(name).stem()));
      const bool may_go_unseen = (gives_the_likely_ || hints_.looks_unseen) &&
                                 !is_within(path, home_) && is_likely_tried(path) &&
                                 !wanted.contains({path, Need::kOffered}) && has_room_for(path);
      const Need need = names.contains(name) ? Need::kTried : Need::kOffered;
      if ((need == Need::kTried || may_be_meant || may_go_unseen) &&
          (is_close || !is_within(too_far, fs::path(path).parent_path())) &&
          wanted.emplace(path, need).second)
        more[path] = need;
    }
    // It is left out, but may be where the runs put their results.
    if (const auto above = nodes_.find(study_dir_.parent_path());
        above != nodes_.end() && above->second.depth >= Depth::kNear &&
        hints_.words.contains(study_dir_.filename()))
      nodes_.emplace(study_dir_, Node{.fate = Fate::kFolder, .depth = Depth::kWhole});
    if (more.empty()) break;
    for (const auto& [path, need] : more) {
      // Nothing is learnt from a use after `finish`, so a place outside gets more room.
      const size_t most = is_within(path, home_) ? kMostUnnamed : kMostSpelt;
      if (!memory_.vast.contains(path) && nodes_.size() + most < kMostEntries &&
          (is_environment(path) || count_entries(path, most) < most)) {
        add_whole(path, need);
      } else {
        memory_.vast.insert(path);
      }
    }
  }
  // A trial's log is no input of a run that writes over it.
  for (const std::string& name : hints_.overwritten) {
    const auto log = nodes_.find(home_ / name);
    if (log != nodes_.end() && log->second.fate == Fate::kDeadEnd && may_be_a_log(name, false))
      nodes_.erase(log);
  }
}

}  // namespace quorra::launcher
