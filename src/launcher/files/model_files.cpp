#include "launcher/files/model_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/client/model.h"
#include "launcher/files/command_inputs.h"
#include "platform/base/utf8.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Parts = std::map<std::string, uint64_t>;

constexpr uint64_t kLongestText = 4 << 20;
// For what the evidence of a look cannot show, such as a new program earlier on the PATH.
constexpr auto kLookAgainAfter = std::chrono::seconds(1);

// Templates and inputs each have half of the parts. Whatever has no room is added to the `rest`.
void add_part(Parts& parts, std::string name, uint64_t digest, const std::string& rest) {
  const bool fits = name.size() <= protocol::kLongestPartName && utf8_prefix(name) == name.size();
  if (!fits || parts.size() + 1 >= protocol::kMostModelParts / 2) {
    digest = checksum(bytes_of(name), digest);
    name = rest;
  }
  parts[name] += digest;
}

// The way up to a file depends on where the study is.
std::string part_for(const std::string& name) {
  return protocol::kInputPart +
         (name.starts_with("../") ? "../" + fs::path(name).filename().native() : name);
}

// A namesake in another folder, such as archive/solver.py, is not what a script means by solver.py.
bool is_named(const fs::path& file, const TreePlan& plan) {
  const Hints& hints = plan.hints();
  const fs::path folder = file.parent_path();
  return hints.mention(file) &&
         (is_within(plan.home(), folder) ||
          plan.nodes().at(file).need >= TreePlan::Need::kOffered ||
          hints.words.contains(folder.filename()) || hints.modules.contains(folder.filename()));
}

}  // namespace

ModelFiles::ModelFiles(const study::Study& study, const fs::path& study_dir, bool is_a_launchers)
    : study_(study),
      study_dir_(study_dir),
      templates_(study, study_dir),
      pasted_(study.home, study_dir, is_a_launchers) {}

const ModelFiles::Input& ModelFiles::read(const fs::path& file, study::FileState state) {
  if (const auto known = read_.find(file); known != read_.end() && known->second.state == state)
    return known->second;
  if (state.size > kMostDigested) return read_[file] = {state, checksum(encode(state))};
  if (state.size > kLongestText) return read_[file] = {state, digest_of(file, state)};
  const std::string bytes = start_of(file, state.size);
  const bool is_none = is_study_file(file, bytes) || is_our_output(bytes);
  return read_[file] = {state, is_none ? 0 : digest_of_text(bytes)};
}

uint64_t ModelFiles::digest_of_data(const fs::path& file, study::FileState state) {
  if (!read_.contains(file)) {
    const fs::path real = fs::weakly_canonical(reach(file));
    if (tables_.contains(real) || shared_.contains(real)) return 0;
  }
  return read(file, state).digest;
}

std::map<std::string, std::string> ModelFiles::names_in(const TreePlan& plan) const {
  std::map<std::string, std::string> names;
  for (const auto& [path, node] : plan.nodes()) {
    if (node.fate != TreePlan::Fate::kFile || !(node.is_used || plan.may_be_input(path))) continue;
    const fs::path name = fs::path(plan.name_of(path)).lexically_relative(plan.home());
    // Our results may come to replace another study's.
    if (!tables_.contains(path) && !gathers_results(name, shared_, study_) &&
        !templates_.results().is_of_another_study(path, path))
      names[path] = name;
  }
  return names;
}

// By the plan of an attempt in each scenario, less what only some of its runs are given.
ModelFiles::Inputs ModelFiles::look() {
  const fs::path home = fs::canonical(reach(study_.home));
  const study::ParameterTable& settings = study_.design.settings;
  tables_ = tables_of(study_);
  shared_ = meant_to_be_shared(study_);
  Inputs found;
  Evidence evidence;
  CodeInPlace::Files packages;
  std::set<fs::path> copied;
  bool is_fed = false;
  for (size_t row = 0; row < std::max<size_t>(1, settings.rows.size()); ++row) {
    study::Placeholders values = {{"home", study_.home}};
    for (size_t column = 0; column < settings.names.size(); ++column)
      values[settings.names[column]] = settings.rows.at(row)[column];
    TreePlan plan(home, study_dir_, templates_.results(), memory_);
    plan_inputs(study_, templates_, values, ".", pasted_, plan);
    packages.merge(in_place_->packages(plan));
    for (const auto& [path, name] : names_in(plan)) {
      const TreePlan::Node& node = plan.nodes().at(path);
      if (!node.is_used) continue;
      const bool was_unsure = !found.contains(name) || found[name].is_unsure;
      const bool might_go = !found.contains(name) || found[name].may_go;
      const bool is_listed = node.need >= TreePlan::Need::kNamed;
      found[name] = read(path, node.state);
      found[name].is_unsure = was_unsure && !is_listed && !is_named(path, plan);
      found[name].may_go =
          might_go && !node.is_listed && !is_named(path, plan) && is_within(path, home);
      if (is_listed || plan.hints().mention(path)) copied.insert(path);
    }
    for (const auto& [path, node] : plan.nodes()) {
      if (node.fate == TreePlan::Fate::kFile && node.is_used) evidence.files[path] = node.state;
      if (node.fate == TreePlan::Fate::kLink && !plan.moved().contains(node.text))
        evidence.links[path] = node.text;
    }
    is_fed |= plan.hints().words.contains("feed");
  }
  uncopied_ = {.hides_modules = is_fed && in_place_->computes_names(packages)};
  guard_.read_record();
  const auto state_in_place = [&](const fs::path& file) {
    if (const fs::path folder = file.parent_path(); !evidence.folders.contains(folder))
      evidence.folders[folder] = study::time_of_change(folder);
    return evidence.files[file] = study::FileState::of(file);
  };
  for (const auto& [name, path] : in_place_->programs()) {
    uncopied_.programs.insert(path);
    if (const auto state = state_in_place(path)) found.emplace(name, read(path, *state));
  }
  packages_.clear();
  for (const auto& [name, path] : packages) {
    const auto state = state_in_place(path);
    if (!state) continue;
    const bool is_cached =
        std::ranges::any_of(fs::path(name).parent_path(), study::is_never_data) &&
        !api::has_part(recorded_, part_for(name));
    if (is_cached && is_code(path, 0) && guard_.is_newer_than_record(path)) continue;  // by a run
    if (!is_cached || is_code(path, 0)) packages_.push_back({path, *state});
    if (copied.contains(fs::canonical(reach(path)))) continue;
    uncopied_.modules.emplace(name, path);
    found.emplace(name, guard_.is_output(path) && !is_code(path, 0) ? Input() : read(path, *state));
  }
  in_packages_ = std::move(packages);
  evidence.taken = std::chrono::steady_clock::now();
  evidence_ = std::move(evidence);
  return found;
}

bool ModelFiles::Evidence::still_holds() const {
  std::error_code ignored;
  return std::chrono::steady_clock::now() - taken < kLookAgainAfter &&
         std::ranges::all_of(
             files,
             [](const auto& one) { return study::FileState::of(one.first) == one.second; }) &&
         std::ranges::all_of(links,
                             [&](const auto& one) {
                               return fs::read_symlink(reach_name(one.first), ignored) ==
                                      one.second;
                             }) &&
         std::ranges::all_of(folders, [](const auto& one) {
           return study::time_of_change(one.first) == one.second;
         });
}

std::vector<study::SharedInput> ModelFiles::packages() {
  if (!check_) return {};
  PackageGuard::Verdict verdict = guard_.check(uncopied_, has_counted_runs_);
  if (!verdict.objection.empty()) throw UserError(verdict.objection);
  // An output with a fixed name is watched, since one run may read what another wrote there.
  const auto is_shared = [&](const study::SharedInput& file) {
    return !guard_.is_output(file.original) || !study::is_numbered(file.original);
  };
  std::ranges::copy_if(packages_, std::back_inserter(verdict.watched), is_shared);
  return std::move(verdict.watched);
}

void ModelFiles::after_a_counted_job(int64_t run_began_ns) try {
  if (!check_ || !guard_.is_learning()) return;
  if (!inputs_) inputs_ = look();
  guard_.check(uncopied_, true, run_began_ns);
} catch (const std::runtime_error& error) {
  spdlog::debug("cannot look at the runs' packages: {}", error.what());
}

void ModelFiles::after_the_last_job() try {
  if (check_ && inputs_) guard_.check(uncopied_, true);
} catch (const std::runtime_error& error) {
  spdlog::debug("cannot look at the runs' packages: {}", error.what());
}

// What attempts were given, but is not in the model now. A recorded input is among them only if it
// may go, since no other has its first version noted.
std::set<std::string> ModelFiles::removed_inputs() {
  if (!inputs_) inputs_ = look();
  std::set<std::string> names = first_versions_.names();
  std::erase_if(names, [&](const std::string& name) {
    if (inputs_->contains(name) || name.starts_with("../")) return true;
    // A link or an empty file in its place is a change that no use would show.
    const fs::path file = reach_name(study_.home / name);
    std::error_code error;
    const fs::file_status status = fs::symlink_status(file, error);
    return fs::exists(status) && (!fs::is_regular_file(status) || fs::is_empty(file, error));
  });
  return names;
}

void ModelFiles::mark_removed(TreePlan& plan) {
  if (!check_) return;
  for (const std::string& name : removed_inputs()) {
    if (api::has_part(recorded_, part_for(name))) plan.add_removed(plan.home() / name);
  }
}

void ModelFiles::confirm() {
  if (check_ && !(inputs_ && evidence_.still_holds())) look_again();
}

void ModelFiles::look_again() {
  const Inputs found = look();
  if (std::exchange(inputs_, found) == found) return;
  if (const auto before = std::exchange(model_, {}); before != model()) ++changes_seen_;
  check_(true);
}

Changes ModelFiles::changes_in(const TreePlan& plan) {
  if (!check_) return {};
  if (!inputs_) inputs_ = look();
  const std::map<std::string, std::string> names = names_in(plan);
  const auto is_new = [&](const auto& one) {
    return plan.nodes().at(one.first).need != TreePlan::Need::kForThisRun &&
           given_.insert(one.first).second;
  };
  if (std::ranges::count_if(names, is_new) > 0) look_again();
  const protocol::Model now = model();
  Changes changes;
  std::map<std::string, uint64_t> digests;
  for (const auto& [path, name] : names) {
    const TreePlan::Node& node = plan.nodes().at(path);
    if (inputs_->contains(name)) {
      const auto part =
          std::ranges::lower_bound(now, part_for(name), {}, &protocol::ModelPart::name);
      if (part != now.end() && part->name == part_for(name) &&
          !std::ranges::binary_search(recorded_, *part))
        changes[path] = api::has_part(recorded_, part->name) ? Change::kEdited : Change::kAdded;
      if (inputs_->at(name).may_go && !changes.contains(path))
        digests[name] = inputs_->at(name).digest;
    } else if (!node.is_used ||
               node.need == TreePlan::Need::kTried) {  // or else it is this run's own
      if (const auto state = study::FileState::of(path)) digests[name] = read(path, *state).digest;
    }
  }
  for (const auto& [name, path] : in_packages_) {
    const std::string package = *fs::path(name).begin() / "__init__.py";
    if (name.ends_with(".py") && api::has_part(recorded_, part_for(package)) &&
        api::has_part(now, part_for(name)) && !api::has_part(recorded_, part_for(name)))
      changes[path] = Change::kAddedInPlace;
  }
  const std::set<std::string> changed = first_versions_.changed_among(digests);
  for (const auto& [path, name] : names) {
    if (changed.contains(name) && !inputs_->contains(name)) changes[path] = Change::kEdited;
  }
  for (const std::string& path : plan.removed()) changes[path] = Change::kRemoved;
  return changes;
}

void ModelFiles::forget() {
  ++changes_seen_;
  templates_.forget();
  inputs_.reset();
  model_.reset();
  read_.clear();
  in_place_.emplace(study_, study_dir_);
}

protocol::Model ModelFiles::without_inputs() const {
  const auto portable = [home = (study_.home / "").string()](std::string text) {
    for (size_t at = 0; home != "/" && (at = text.find(home)) != text.npos;)
      text.replace(at, home.size(), "{home}/");
    return encode(text);
  };
  const std::string rest = "another of the templates";
  Parts parts;
  for (const std::string& argument : study_.runs.command)
    parts["runs.command"] = checksum(portable(argument), parts["runs.command"]);
  for (const auto& [name, value] : study_.runs.environment) {
    if (has_parameter(value, study_))
      add_part(parts, "runs.environment." + name, checksum(portable(value)), rest);
  }
  std::map<fs::path, uint64_t> digests;  // a later template replaces an earlier one
  for (const Templates::File& file : templates_.files()) {
    if (file.has_bytes() && !file.is_incidental) digests[file.place] = file.digest;
  }
  for (const auto& [place, digest] : digests) add_part(parts, place, digest, rest);
  protocol::Model model;
  for (const auto& [name, digest] : parts) model.push_back({name, digest});
  return model;
}

std::set<std::string> ModelFiles::unsure_parts() {
  if (!inputs_) inputs_ = look();
  std::set<std::string> parts;
  for (const auto& [name, input] : *inputs_) parts.insert(part_for(name));
  for (const auto& [name, input] : *inputs_) {
    if (!input.is_unsure && input.digest != 0) parts.erase(part_for(name));
  }
  for (const std::string& name : removed_inputs()) parts.insert(part_for(name));
  return parts;
}

protocol::Model ModelFiles::model() {
  if (model_) return *model_;
  if (!inputs_) inputs_ = look();
  Parts parts = {{protocol::kOtherInputs, 0}};
  for (const auto& [name, input] : *inputs_) {
    if (input.digest != 0) add_part(parts, part_for(name), input.digest, protocol::kOtherInputs);
  }
  protocol::Model model = without_inputs();
  for (const auto& [name, digest] : parts) model.push_back({name, digest});
  std::ranges::sort(model);
  return model_.emplace(std::move(model));
}

}  // namespace quorra::launcher
