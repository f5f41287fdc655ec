#include "launcher/files/model_files.h"

#include <spdlog/spdlog.h>

#include <sys/stat.h>

#include <algorithm>

#include "api/client/model.h"
#include "launcher/files/command_inputs.h"
#include "launcher/files/earlier_records.h"
#include "launcher/files/spelt_paths.h"
#include "platform/base/utf8.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Kind = InputRecord::Kind;
using Parts = std::map<std::string, uint64_t>;

constexpr uint64_t kLongestText = 4 << 20;
// Each costs a write to the ledger, and is compared at every start.
constexpr size_t kMostOwnInputs = 1000;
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

ModelFiles::ModelFiles(const study::Study& study, const fs::path& study_dir)
    : study_(study),
      study_dir_(study_dir),
      templates_(study, study_dir),
      pasted_(study.home, study_dir),
      record_(fs::weakly_canonical(reach(study.home))) {}

const ModelFiles::Input& ModelFiles::read(const fs::path& file, study::FileState state) {
  const uint64_t stamp = stamp_of(file);
  if (const auto known = read_.find(file); known != read_.end() && known->second.stamp == stamp)
    return known->second;
  if (state.size > kMostDigested) return read_[file] = {stamp, checksum(encode(state))};
  if (state.size > kLongestText) return read_[file] = {stamp, digest_of(file, state)};
  const std::string bytes = start_of(file, state.size);
  if (bytes.find('\0') == bytes.npos && is_code(file, S_IXUSR)) {
    spelt_[file] = paths_read_by(bytes);
    spelt_[file].merge(code_named_by_variables(bytes, study_.runs.environment));
  }
  const bool is_none = is_study_file(file, bytes) || is_our_output(bytes);
  return read_[file] = {stamp, is_none ? 0 : digest_of_text(bytes)};
}

uint64_t ModelFiles::digest_as(Kind kind, const fs::path& file, study::FileState state) {
  if (!read_.contains(file) && tables_.contains(fs::weakly_canonical(reach(file)))) return 0;
  if (kind == Kind::kInput || state.size <= kLongestText) return read(file, state).digest;
  if (kind == Kind::kNearby) return checksum(encode(state));
  Input& sampled = sampled_[file];
  if (const uint64_t stamp = stamp_of(file); sampled.stamp != stamp)
    sampled = {stamp, sample_of(file, state)};
  return kind == Kind::kOwn ? sampled.digest : checksum(encode(state), sampled.digest);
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
  std::set<fs::path> copied, spelt;
  bool is_fed = false;
  may_open_table_ = false;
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
      evidence.files[path] = found[name].stamp;
      found[name].is_unsure = was_unsure && !is_listed && !is_named(path, plan);
      found[name].may_go =
          might_go && !node.is_listed && !is_named(path, plan) && is_within(path, home);
      if (is_listed || plan.hints().mention(path)) copied.insert(path);
      if (is_listed || is_named(path, plan)) spelt.merge(std::set(spelt_[path]));
    }
    for (const auto& [path, node] : plan.nodes()) {
      if (node.fate == TreePlan::Fate::kFile && node.is_used && !evidence.files.contains(path))
        evidence.files[path] = stamp_of(path);
      if (const auto state = node.fate == TreePlan::Fate::kTemplate && node.is_used
                                 ? study::FileState::of(path)
                                 : std::nullopt) {
        read(path, *state);
        spelt.merge(std::set(spelt_[path]));
      }
      if (node.fate == TreePlan::Fate::kLink && !plan.moved().contains(node.text))
        evidence.links[path] = node.text;
    }
    const fs::path table = fs::weakly_canonical(reach(study_.design.file));
    const auto names_it = [&](const auto& variable) {
      return variable.second.find(table.filename()) != std::string::npos;
    };
    may_open_table_ |= plan.hints().mention(table) ||
                       plan.hints().words.contains(table.extension()) ||
                       (plan.nodes().contains(table) && plan.nodes().at(table).is_used) ||
                       shared_.contains(table) || pasted_.shares(table) ||
                       std::ranges::any_of(study_.runs.environment, names_it);
    is_fed |= plan.hints().words.contains("feed");
  }
  uncopied_ = {.hides_modules = is_fed && in_place_->computes_names(packages)};
  for (const fs::path& folder : in_place_->search_path()) uncopied_.search_path.insert(folder);
  uncopied_.shared = shared_;
  for (const std::string& link : study_.runs.links) {
    if (link.starts_with("{home}/"))
      uncopied_.shared.insert((home / link.substr(7) / "").lexically_normal().parent_path());
  }
  for (const fs::path& path : spelt) {
    const auto is_around = [&](const fs::path& place) { return is_within(path, place); };
    if (pasted_.may_be_an_input(path) && !pasted_.shares(path) && !tables_.contains(path) &&
        std::ranges::none_of(uncopied_.shared, is_around))
      uncopied_.spelt.insert(path);
  }
  const auto state_in_place = [&](const fs::path& file) {
    if (const fs::path folder = file.parent_path(); !evidence.folders.contains(folder))
      evidence.folders[folder] = study::time_of_change(folder);
    evidence.files[file] = stamp_of(file);
    return study::FileState::of(file);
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
    if (is_cached && guard_.is_newer_than_record(path)) continue;  // by a run
    if (!is_cached || is_code(path, 0)) packages_.push_back({path, *state});
    if (copied.contains(fs::canonical(reach(path)))) continue;
    uncopied_.modules.emplace(name, path);
    found.emplace(name, guard_.is_result(path) && !is_code(path, 0) ? Input() : read(path, *state));
  }
  in_packages_ = std::move(packages);
  evidence.taken = std::chrono::steady_clock::now();
  evidence_ = std::move(evidence);
  return found;
}

bool ModelFiles::Evidence::still_holds() const {
  std::error_code ignored;
  return std::chrono::steady_clock::now() - taken < kLookAgainAfter &&
         std::ranges::all_of(files,
                             [](const auto& one) { return stamp_of(one.first) == one.second; }) &&
         std::ranges::all_of(links,
                             [&](const auto& one) {
                               return fs::read_symlink(reach_name(one.first), ignored) ==
                                      one.second;
                             }) &&
         std::ranges::all_of(folders, [](const auto& one) {
           return study::time_of_change(one.first) == one.second;
         });
}

void ModelFiles::hold_to(protocol::Model recorded, bool has_counted_runs,
                         InputRecord::Entries files) {
  recorded_ = std::move(recorded);
  has_counted_runs_ = has_counted_runs;
  const size_t results = record_.all(Kind::kResults).size();
  record_.take(std::move(files));
  if (!record_.find(Kind::kFact, InputRecord::kBeginning) && began_ns_ == INT64_MAX &&
      (has_counted_runs || is_there(study_dir_ / study::Entry::kRuns / "0")))
    began_ns_ = take_earlier_records(study_dir_, record_);
  std::map<std::string, bool> are_copied;
  for (const auto& [path, how] : record_.all(Kind::kPlace))
    are_copied[path] = how == InputRecord::kCopied;
  if (pasted_.hold_to(std::move(are_copied), began_ns_) ||
      results != record_.all(Kind::kResults).size()) {
    inputs_.reset();
    model_.reset();
  }
}

void ModelFiles::hold_like(const ModelFiles& compared) {
  record_ = compared.record_;
  began_ns_ = compared.began_ns_;
  purpose_ = compared.purpose_;
  hold_to(compared.recorded_, compared.has_counted_runs_, record_.taken());
  check_ = [](bool /*has_changed*/) { return ""; };
}

std::string ModelFiles::refusal(const std::string& change, const std::string& hint) const {
  if (purpose_ == Purpose::kReplay) {
    return change +
           " since the study's runs, so this would not be the same run.\n  Undo the change, or "
           "give "
           "--as-edited to run the files as they are now";
  }
  return fmt::format(
      "{}, after runs {}, so the maps would mix two models.\n  Undo the change, or use another "
      "--dir for a new study. If the change cannot alter any result, give `quorra run` "
      "--same-model{}{}",
      change, has_counted_runs_ ? "had counted" : "were started that may yet count",
      hint.empty() ? "" : ".\n  ", hint);
}

std::string ModelFiles::objection_to(const nlohmann::json& answer, Purpose purpose) {
  purpose_ = purpose;
  hold_to(api::model_in(answer.at("parts")), answer.at("runs") > 0, api::files_in(answer));
  if (purpose == Purpose::kServe) {
    const std::string change = api::changes_since(without_inputs(), answer);
    return change.empty() ? "" : refusal(change);
  }
  std::string change = api::changes_since(model(), answer, unsure_parts());
  if (change.empty()) change = changed_own_input(purpose);
  if (!change.empty()) return refusal(change);
  if (check_) return "";  // packages() compares the rest, once the attempt has its copies
  const PackageGuard::Verdict verdict = check_in_place(false);
  return verdict.change.empty() ? "" : refusal(verdict.change, verdict.hint);
}

// The user may clear away those of counted runs. But a host that lacks them may lack the others
// too. A replay compares only its own run's.
std::string ModelFiles::changed_own_input(Purpose purpose) {
  if (purpose == Purpose::kReplay) return "";
  for (const auto& [path, digest] : record_.all(Kind::kOwn)) {
    const auto state = study::FileState::of(path);
    if (!state && purpose == Purpose::kStandIn) return path + " is missing";
    if (state && digest_as(Kind::kOwn, path, *state) != digest) return path + " was changed";
  }
  return "";
}

bool ModelFiles::may_open_the_table() {
  if (!inputs_) inputs_ = look();
  const auto mentions_it = [&](const auto& module) {
    return is_code(module.second, 0) &&
           start_of(module.second, kLongestText).find(study_.design.file.filename()) != SIZE_MAX;
  };
  return may_open_table_ || std::ranges::any_of(uncopied_.modules, mentions_it);
}

void ModelFiles::accept_changes(std::optional<int64_t> idle_since_ns) {
  for (const auto& [path, digest] : std::map(record_.all(Kind::kCopy)))
    record_.replace(Kind::kCopy, path, 0);
  for (const auto& [path, digest] : std::map(record_.all(Kind::kOwn))) {
    const auto state = study::FileState::of(path);
    record_.replace(Kind::kOwn, path, state ? digest_as(Kind::kOwn, path, *state) : 0);
  }
  if (!inputs_) inputs_ = look();
  record_shared_places(true, idle_since_ns);
  check_in_place(true, true);
}

// A place that holds the whole project holds the user's other work too.
std::string ModelFiles::record_shared_places(bool accepts, std::optional<int64_t> idle_since_ns) {
  // A study that began before the record has yet to note its places.
  const bool is_settled = !accepts && has_counted_runs_ && began_ns_ == INT64_MAX &&
                          record_.find(Kind::kFact, InputRecord::kFirstJob);
  std::string change;
  const auto record = [&](const fs::path& path, bool is_copied, bool is_shared) {
    const bool is_known = record_.find(Kind::kPlace, path).has_value();
    if ((is_known && !idle_since_ns) || path.native().find('{') != std::string::npos) return;
    const PastedPaths::Place place = is_copied ? PastedPaths::Place() : pasted_.examine(path);
    std::vector<fs::path> inputs = place.inputs;
    if (place.is_code && is_shared && !uncopied_.programs.contains(path)) inputs = {path};
    const auto is_new = [&](const fs::path& file) { return !guard_.is_recorded_data(file); };
    if (const auto file = std::ranges::find_if(inputs, is_new);
        is_settled && is_shared && file != inputs.end()) {
      change = file->native() + " was added to the shared files";
      return;
    }
    record_.add(Kind::kPlace, path, is_copied ? InputRecord::kCopied : InputRecord::kUsedInPlace,
                is_shared);
    if (is_known)
      std::erase_if(inputs,
                    [&](const auto& file) { return study::time_of_change(file) <= idle_since_ns; });
    guard_.record_inputs(inputs, is_within(record_.home(), path), is_shared);
  };
  for (const auto& [path, is_copied] : pasted_.answers()) record(path, is_copied, false);
  for (const fs::path& path : uncopied_.shared) record(path, false, true);
  return change;
}

PackageGuard::Verdict ModelFiles::check_in_place(bool for_solvers, bool accepts) {
  using enum PackageGuard::Leave;
  if (!inputs_) inputs_ = look();
  if (std::string change = record_shared_places(accepts); !change.empty())
    return {.change = std::move(change)};
  std::set<std::string> numbers;
  for (const auto& [run, inputs] : at_work_) numbers.insert(std::to_string(run));
  return guard_.check(uncopied_,
                      accepts             ? kAnything
                      : has_counted_runs_ ? kNothing
                                          : kNewFiles,
                      numbers, for_solvers);
}

std::vector<study::SharedInput> ModelFiles::packages() {
  if (!check_) return {};
  PackageGuard::Verdict verdict = check_in_place(true);
  if (!verdict.change.empty()) throw UserError(refusal(verdict.change, verdict.hint));
  const auto is_input = [&](const study::SharedInput& file) {
    return !guard_.is_result(file.original);
  };
  std::ranges::copy_if(packages_, std::back_inserter(verdict.watched), is_input);
  return std::move(verdict.watched);
}

void ModelFiles::after_a_job(RunId run, bool counted) {
  if (!check_) return;
  try {
    has_counted_runs_ |= counted;
    for (const auto& [path, digest] : at_work_[run]) {
      if (counted && record_.all(Kind::kOwn).size() < kMostOwnInputs)
        record_.add(Kind::kOwn, path, digest, true);
    }
    if (guard_.has_packages() || !list_folder(study::import_reports_in(study_dir_)).empty())
      check_in_place(true);
    record_.add(Kind::kFact, InputRecord::kFirstJob, counted);
    record_.send();
  } catch (const std::runtime_error& error) {  // the next attempt's check does it
    spdlog::debug("cannot record the files of run {}: {}", run, error.what());
  }
  at_work_.erase(run);
}

// What attempts were given, but is not in the model now. A recorded input is among them only if it
// may go, since no other has its first version noted.
std::set<std::string> ModelFiles::removed_inputs() {
  if (!inputs_) inputs_ = look();
  std::set<std::string> names;
  for (const auto& [path, digest] : record_.all(Kind::kCopy))
    names.insert(fs::path(path).lexically_relative(record_.home()));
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

Changes ModelFiles::changes_in(const TreePlan& plan, RunId run) {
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
  std::map<std::string, uint64_t> digests, &own = at_work_[run] = {};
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
    } else if (!node.is_used || node.need == TreePlan::Need::kTried) {
      if (const auto state = study::FileState::of(path)) digests[name] = read(path, *state).digest;
    } else if (const auto first = record_.find(Kind::kOwn, path);
               node.need >= TreePlan::Need::kNamed &&
               (first || record_.all(Kind::kOwn).size() < kMostOwnInputs)) {
      own[path] = digest_as(Kind::kOwn, path, node.state);
      if (first && first != own[path]) throw UserError(refusal(path + " was changed"));
    }
  }
  for (const auto& [name, path] : in_packages_) {
    const std::string package = *fs::path(name).begin() / "__init__.py";
    if (name.ends_with(".py") && api::has_part(recorded_, part_for(package)) &&
        api::has_part(now, part_for(name)) && !api::has_part(recorded_, part_for(name)))
      changes[path] = Change::kAddedInPlace;
  }
  // An empty file, or one that is no input, may yet become one.
  const auto place_of = [&](const std::string& name) {
    return (record_.home() / name).lexically_normal();
  };
  for (const auto& [name, digest] : digests)
    record_.add(Kind::kCopy, place_of(name), std::max<uint64_t>(1, digest), true);
  record_.send();
  for (const auto& [path, name] : names) {
    if (digests.contains(name) && !inputs_->contains(name) &&
        record_.find(Kind::kCopy, place_of(name)) != std::max<uint64_t>(1, digests[name]))
      changes[path] = Change::kEdited;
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
