#include "launcher/files/work_dirs.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "launcher/files/command_inputs.h"
#include "launcher/files/job_presence.h"
#include "launcher/files/job_watcher.h"
#include "launcher/files/model_guard.h"
#include "launcher/files/own_repositories.h"
#include "launcher/files/short_names.h"
#include "launcher/files/tree.h"
#include "launcher/files/tripwires.h"
#include "launcher/files/unfinished_runs.h"
#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"
#include "study/config/weight_keys.h"
#include "study/directory/claim.h"
#include "study/directory/entries.h"
#include "study/directory/job_signals.h"
#include "study/directory/saves.h"
#include "study/directory/trust.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr std::array kSearchPaths = {"PATH",        "PYTHONPATH",      "MATLABPATH",
                                     "OCTAVE_PATH", "JULIA_LOAD_PATH", "PERL5LIB"};
constexpr char kChangedMeanwhile[] = "the user's files changed while they were being copied";
constexpr int kMostUpsets = 3;
constexpr size_t kBytesPerQuotedLine = 160;
constexpr auto kTimeToPrepare = std::chrono::seconds(1);  // in one step

bool may_be_there(const fs::path& path) try { return is_there(path); } catch (const FileError&) {
  return true;
}

// Whatever has the name of a new work directory is not known to be Quorra's, so it is kept.
void set_aside(const fs::path& path) {
  if (!fs::exists(fs::symlink_status(path)) ||
      (fs::is_directory(fs::symlink_status(path)) && fs::is_empty(path)))
    return;
  fs::path aside = path;
  while (fs::exists(fs::symlink_status(aside))) aside += ".earlier";
  fs::rename(path, aside);
  spdlog::warn("{} was there already, and is now called {}", with_ordinary_paths(path),
               with_ordinary_paths(aside));
}

std::vector<std::string> last_lines(const fs::path& file, size_t count) {
  std::ifstream input(reach(file), std::ios::ate);
  const std::streamoff budget = count * kBytesPerQuotedLine;
  input.seekg(std::max<std::streamoff>(0, input.tellg() - budget));
  std::string tail(budget, '\0');
  tail.resize(input.read(tail.data(), budget).gcount());
  std::vector<std::string> lines;
  std::istringstream stream(tail);
  for (std::string line; std::getline(stream, line);) {
    std::ranges::replace_if(
        line, [](unsigned char c) { return std::iscntrl(c); }, ' ');
    if (line.find_first_not_of(" -") != line.npos) lines.push_back(line);
  }
  lines.erase(lines.begin(), lines.end() - std::min(count, lines.size()));
  return lines;
}

// Whether a stranger can put another folder in the place of the work directories.
bool may_be_exchanged(const fs::path& study_dir) {
  const study::Trust trust(study_dir);
  return !trust.warning_about_folders_above(study_dir).empty() ||
         !trust.warning_about_folders_above(study_dir / study::Entry::kRuns).empty();
}

// A stranger may have led the shell to another of this user's folders, but only the true one has
// the mark, and a mode that keeps them from planting it.
std::string guard(const fs::path& work_dir, const std::string& claim) {
  const std::string mark = ".attempt-" + claim;
  replace_hint(work_dir / mark, "");
  return fmt::format(
      "cd {0} && [ -O . ] && [ $(command -p stat -c %a .) = {1:o} ] && [ -e {2} ] || "
      "{{ echo {0} is not the work directory that Quorra made. >&2; exit 1; }}",
      shell_line({work_dir}), static_cast<unsigned>(fs::status(reach(work_dir)).permissions()),
      mark);
}

// After `export PYTHONPATH=$PWD/src`, or the like.
void search_the_copies(const TreePlan& plan, const fs::path& top, JobSpec& spec) {
  const auto own = [&](const fs::path& folder) {
    const std::optional<std::string> copy = plan.copy_of(folder);
    return copy ? top.native() + ShortNames(plan, top).of(*copy) : folder.native();
  };
  for (const char* name : kSearchPaths) {
    const char* const value = std::getenv(name);
    if (!value) continue;
    std::vector<std::string> folders;
    std::istringstream list(value + std::string(":"));
    for (std::string folder; std::getline(list, folder, ':');) folders.push_back(own(folder));
    if (const std::string copies = fmt::to_string(fmt::join(folders, ":")); copies != value)
      spec.environment[name] = copies;
  }
  std::string& program = spec.command.front();
  const fs::path folder = on_search_path(program) ? find_program(program).parent_path() : "";
  if (own(folder) != folder) program = own(folder) + '/' + program;
}

// Then the work directory has dead ends, which the user's `ls -l` would read.
bool has_unnamed_data(const TreePlan& plan) {
  return std::ranges::any_of(plan.nodes(), [&](const auto& one) {
    return one.second.fate == TreePlan::Fate::kDeadEnd && is_within(one.first, plan.home());
  });
}

// Whether the run uses a script or a program of the user's that is no template.
bool has_own_code(const TreePlan& plan) {
  return plan.nodes().at(plan.home()).depth != TreePlan::Depth::kTemplate &&
         std::ranges::any_of(plan.nodes(), [](const auto& one) {
           const auto& [path, node] = one;
           return node.is_used && node.fate == TreePlan::Fate::kFile && is_code(path, S_IXUSR);
         });
}

bool can_be_run_here(const fs::path& program) {
  std::string start = start_of(program, 256);
  if (!start.starts_with("#!")) return start.starts_with("\177ELF");
  start.erase(0, start.find_first_not_of("#! \t"));
  return is_executable(start.substr(0, start.find_first_of(" \t\n")));
}

// A lone copy of `quorra` does the work itself, but takes seven times as long to start.
const fs::path& watcher_program() {
  static const fs::path path = [] {
    const fs::path own = installed("bin/quorra-watcher");
    return own.parent_path() == own_program().parent_path() ? own : own_program();
  }();
  return path;
}

// A program that cannot be run is left for the scheduler to refuse.
void put_under_watcher(JobSpec& spec, bool is_local) {
  std::string& program = spec.command.front();
  if (program.find('/') != program.npos) {
    if (!is_executable(spec.work_dir / program)) return;
  } else if (is_local) {  // it is sought on the launcher's PATH, and not on the job's
    const fs::path found = find_program(program);
    if (found.empty()) return;
    program = found;
  }
  if (is_local && !can_be_run_here(spec.work_dir / program)) return;
  spec.command.insert(spec.command.begin(), {watcher_program(), study::kWatcherOption});
  for (const char* name : kLoaderVariables) {
    if (!spec.environment.contains(name)) continue;
    spec.environment[for_the_solver(name)] = spec.environment[name];  // mpirun keeps the first
    const char* const own = std::getenv(name);
    spec.command.insert(spec.command.begin(),
                        {"/usr/bin/env", fmt::format("{}={}", name, own ? own : "")});
  }
}

}  // namespace

WorkDirs::WorkDirs(study::Study study, fs::path study_dir, Credentials credentials,
                   uint32_t planned_runs)
    : study_(std::move(study)),
      study_dir_(std::move(study_dir)),
      credentials_(std::move(credentials)),
      planned_runs_(planned_runs),
      guarded_(may_be_exchanged(study_dir_)),
      files_(study_, study_dir_),
      results_(study_, study_dir_, credentials_),
      stock_(study_dir_, study_.runs.scheduler != study::SchedulerKind::kLocal,
             [this] { return unreleased_trees(); }),
      collector_(study_dir_, study_.home, results_, stock_, study_.runs.remove_work_dirs,
                 at_once()),
      room_(study_dir_ / study::Entry::kRuns,
            at_once() - std::min(at_once(), collector_.expected().size())) {
  watcher_program();  // before an upgrade can replace it
  if (study_.design.has_built_in("restart_dir") || !study_.runs.continue_codes.empty())
    restarts_.emplace(study_dir_ / study::Entry::kRuns, study_.runs.max_continuations);
  if (restarts_) inherited_ = inherited_runs(study_dir_, credentials_.study_id);
}

void WorkDirs::make_room(JobId id) {
  const fs::path link = work_dir(id);
  if (restarts_) forget_earlier_tree(link);  // a restored ledger may give a number again
  for (const fs::path& folder : {link, tree_of(id)}) {
    if (!make_unsynced_folder(folder.parent_path()))
      throw fs::filesystem_error("cannot create", folder, {errno, std::generic_category()});
    if (prepared_.contains(link)) {
      fs::remove_all(reach(folder));
    } else {
      set_aside(reach(folder));
      ::rmdir(reach(folder).c_str());
    }
  }
  prepared_.insert(link);
}

void WorkDirs::refuse_if_tried(const Changes& changes) const {
  for (const auto& [path, change] : changes) {
    const bool was_added = change == Change::kAdded || change == Change::kAddedInPlace;
    if (change != Change::kAddedInPlace && !memory_.missed_twice.contains(path) &&
        !(was_added && memory_.missed_twice.contains(fs::path(path).parent_path())))
      continue;
    const char* const how = was_added                    ? "added"
                            : change == Change::kRemoved ? "removed"
                                                         : "changed";
    throw UserError(files_.refusal(fmt::format("{} was {}, and a run uses it", path, how)));
  }
}

void WorkDirs::refuse_if_unnamed(const TreePlan& plan) const {
  const std::vector<std::string> tried = plan.tried_unnamed();
  const std::set<std::string> unnamed = tried.empty() ? std::set<std::string>() : plan.unnamed();
  if (unnamed.empty()) return;
  note_unnamed(study_dir_, unnamed);
  nlohmann::json links = study_.runs.links;
  for (const std::string& name : unnamed) links.push_back(name);
  throw UserError(fmt::format(
      "a run {}. So it did not count.\n  Only you can tell an input from a "
      "trial's output. The line below has all that is unnamed there. Move any outputs away, take "
      "them out of it, and put it under [runs]:\n    links = {}\n  Then give the same command "
      "again",
      tried.back() == "." ? "searched the study file's folder, and met files, which nothing names"
      : !plan.results_at(plan.home() / tried.back()).empty()
          ? fmt::format(
                "used {}, where another study has left results that runs.links does not name",
                tried.back())
          : fmt::format("used {}, in the study file's folder, which nothing names", tried.back()),
      links.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)));
}

JobSpec WorkDirs::prepare_in(uint32_t slot, JobId id) try {
  make_unsynced_folder(work_dir(id).parent_path());  // so that no other waits for it
  std::unique_lock turn(preparing_);
  auto began = LauncherClock::now();
  // Lets others be prepared during `work`. If one of them sees an edit meanwhile, the model that
  // was approved for this attempt may not be the one that it has been given.
  const auto out_of_turn = [&](const auto& work) {
    const uint64_t seen = files_.changes_seen();
    turn.unlock();
    auto result = work();
    const auto ended = LauncherClock::now();
    turn.lock();
    began += LauncherClock::now() - ended;
    if (files_.changes_seen() != seen) throw StartRefused(kChangedMeanwhile, false);
    return result;
  };
  if (!question_.empty()) throw UserError(question_);
  study::Placeholders values = placeholders_for(id);
  if (study_.design.has_built_in("slot")) values["slot"] = std::to_string(slot);
  const fs::path home = fs::canonical(reach(study_.home));
  make_room(id);
  JobSpec spec;
  std::string approved = files_.approve();  // which begins with the timeline
  if (const auto earlier = inherited_.find(id.run); earlier != inherited_.end()) {
    approved.replace(0, earlier->second.size(), earlier->second);
    spec.environment[study::kSavesTimelineVariable] = earlier->second;
  }
  const std::string model = spec.environment[study::kModelVariable] =
      fmt::format("{:016x}", checksum(bytes_of(approved + describe_parameters(id.run))));
  std::optional<KeptTree> kept;
  if (restarts_) {
    kept = tree_to_continue(id, model);
    values.emplace("restart_dir",
                   spec.environment[study::kRestartDirVariable] = restarts_->open(id, model));
  }
  const fs::path top = tree_of(id);
  // What this machine records of a link's use says nothing of what another will. And tripwires tell
  // a run's use from a backup's.
  const bool is_local = study_.runs.scheduler == study::SchedulerKind::kLocal;
  if (!shows_use_) shows_use_ = is_local && study::shows_use_of_dead_ends(top.parent_path());
  const bool shows_use = *shows_use_;
  TreeMemory memory = memory_;
  TreePlan plan(home, study_dir_, results_, memory);
  const bool is_noexec =
      runs_no_programs(top.parent_path());  // and so it cannot run the job's tools
  if (killed_unread_.contains(id.run) || is_noexec) plan.give_what_is_likely();
  const std::string long_way = top / home.relative_path();
  const PlannedCommand command = out_of_turn([&] {
    return plan_inputs(study_, files_.templates(), values, guarded_ ? "." : long_way,
                       files_.pasted(), plan);
  });
  spec.command = command.words;
  files_.mark_removed(plan);
  if (is_noexec) refuse_programs(plan, spec.command, study_dir_);
  const Changes changes = files_.changes_in(plan, id.run);
  refuse_if_tried(changes);
  refuse_if_unnamed(plan);
  if (!memory_.unnamed_at_first)
    memory_.unnamed_at_first =
        unnamed_at_first(study_dir_, plan.unnamed(), files_.has_counted_runs());
  memory.unnamed_at_first = memory_.unnamed_at_first;
  const bool needs_tripwires =
      !shows_use || !upsets_.empty() || restarts_ || has_unnamed_data(plan);
  const ShortNames short_names(plan, top);
  // A shell would take `cd ..` from the link, so the job gets the real path.
  spec.work_dir = top.native() + short_names.of(home);
  spec.log = spec.work_dir / kLogName;
  if (kept && kept->home() != short_names.of(home)) {
    restarts_->refuse(id.run);
    throw StartRefused("the project was moved, so its run begins again", false);
  }
  for (std::string& word : spec.command) {
    for (size_t at = 0; (at = word.find(long_way, at)) != word.npos; ++at)
      word.replace(at, long_way.size(), spec.work_dir);
  }
  TreeSite site = {top,
                   side_mirror_of(work_dir(id)),
                   needs_tripwires ? new_place_for_tripwires() : "",
                   study::is_open_to_a_group(study_dir_),
                   guarded_,
                   command.may_write_beside_itself};
  site.changes = changes;
  site.kept = kept ? &*kept : nullptr;
  site.runs = study_.runs.count;
  site.at_once = at_once();
  std::vector<study::SharedInput> watched;
  if (const auto state = study::FileState::of(study_.design.file)) {
    site.table = fs::canonical(reach(study_.design.file));
    const bool is_shared =
        meant_to_be_shared(study_).contains(site.table) || files_.pasted().shares(site.table);
    if (is_shared) watched.push_back({site.table, *state});
    site.shares_table = is_shared;
    site.table_bytes = given_table_.bytes_for(id.run, is_shared);
  }
  Tree tree = out_of_turn([&] {
    if (!kept) {
      fs::create_symlink(spec.work_dir.lexically_relative(work_dir(id).parent_path()),
                         reach(work_dir(id)));
    }
    return make_tree(plan, site, files_.templates(), values, room_, stock_);
  });
  has_series_ |= std::ranges::any_of(tree.uncopied.dead_ends, [&](const study::DeadEnd& one) {
    return one.kind == study::DeadEnd::Kind::kSeries && one.original != study::kWalkedFromOutside;
  });
  tree.uncopied.is_local = is_local;
  tree.uncopied.shows_use = shows_use;
  tree.uncopied.awaits_visits = needs_tripwires && !plan.hints().use_a_container();
  std::ranges::copy(watched, std::back_inserter(tree.uncopied.shared));
  if (plan.hints().words.contains("git")) give_own_repositories(plan, site);
  files_.confirm();
  std::ranges::copy(files_.packages(), std::back_inserter(tree.uncopied.shared));
  if (files_.changes_in(plan, id.run) != changes) throw StartRefused(kChangedMeanwhile, false);
  if (std::string& program = spec.command.front(); program == "quorra") {
    program = own_program();  // for `quorra feed`, which must be of the study's version
  } else if (program.find('/') == program.npos &&
             (!on_search_path(program) || std::ranges::count(study_.runs.templates, program) > 0) &&
             is_executable(spec.work_dir / program)) {
    program.insert(0, "./");
  }
  // Or else a stranger might come to supply the code, or the list would be split.
  if (!guarded_ && top.native().find(':') == std::string::npos) search_the_copies(plan, top, spec);
  for (const char* name : kSubmitFolders) {
    const char* const folder = std::getenv(name);
    std::error_code error;
    const fs::path real = folder ? fs::canonical(folder, error) : "";
    if (plan.leads_to(real)) spec.environment[name] = top.native() + short_names.of(real);
  }
  for (const auto& [name, value] : study_.runs.environment) {
    spec.environment[name] = study::fill(value, values);
  }
  spec.environment["PWD"] = spec.work_dir;
  spec.environment["QUORRA_DIR"] = study_dir_;
  spec.environment["QUORRA_RUN"] = std::to_string(id.run);
  spec.environment["QUORRA_ATTEMPT"] = std::to_string(id.attempt);
  const uint32_t claim = study::claim_for(credentials_, id.run, id.attempt);
  spec.environment["QUORRA_CLAIM"] = std::to_string(claim);
  for (const auto& [kind, text] : memory.remarks) collector_.remark(id, kind, text);
  const std::set<std::string> missed = std::move(memory.missed);
  memory_.learn_from(std::move(memory));
  turn.unlock();  // what follows touches only this attempt's own files
  study::note_uncopied_inputs(top, claim, tree.uncopied);
  if (!is_large(id)) study::note_uncopied_inputs(spec.work_dir, claim, tree.uncopied);
  std::string likenesses;
  for (const auto& [path, node] : plan.nodes()) {
    if (node.fate == TreePlan::Fate::kFile)
      likenesses += fmt::format("{} {}\n", node.state.size, node.state.written_ns / 1'000'000'000);
  }
  study::write_for_a_job(top / kLikenesses, likenesses);
  const auto takes_results = [&](const auto& one) {
    return one.second.depth == TreePlan::Depth::kWhole ||
           (one.second.depth == TreePlan::Depth::kNear && one.first != home);
  };
  const bool is_watched = needs_tripwires || plan.hints().searches ||
                          !tree.uncopied.shared.empty() || may_be_unpacked(tree.uncopied) ||
                          std::ranges::any_of(plan.nodes(), takes_results);
  if (is_watched) add_tools(top, spec, guarded_, may_be_unpacked(tree.uncopied));
  if (study_.runs.scheduler == study::SchedulerKind::kSlurm)
    spec.environment[kQueuedVariable] = "1";
  if (plan.hints().feed_from_a_container()) spec.environment[kContainerVariable] = "1";
  if (is_watched || runs_may_end_early()) put_under_watcher(spec, is_local);
  if (has_own_code(plan)) {
    const auto own = std::ranges::find(tree.placed, Placed::Kind::kTop, &Placed::kind);
    if (own != tree.placed.end()) own->kind = Placed::Kind::kTopWithCode;
  }
  if (restarts_) {
    if (!kept) kept.emplace(work_dir(id), short_names.of(home));
    kept->record(tree.placed, values.at("restart_dir"), missed, tree.uncopied.dead_ends);
    const fs::path presence = presence_of(work_dir(id));
    if (!make_folder(presence)) throw FileError("create", presence, errno);
    spec.environment[kPresenceVariable] = presence.lexically_relative(spec.work_dir);
  }
  collector_.expect(id, tree.placed);
  if (guarded_) spec.guarded_entry = guard(spec.work_dir, spec.environment["QUORRA_CLAIM"]);
  if (tree.uncopied.awaits_visits) study::await_a_visit(work_dir(id));
  const auto took = LauncherClock::now() - began;
  turn.lock();
  // One that was merely kept from its core says little about the next.
  took_to_prepare_ = took < took_to_prepare_ || took > kTimeToPrepare / 8
                         ? took
                         : took_to_prepare_ + (took - took_to_prepare_) / 8;
  if (took > kTimeToPrepare) {
    spdlog::info(
        "run {}: copying its inputs took {:.1f} s. What the runs only read can be named as "
        "{{home}}/..., "
        "and is then not copied",
        id.run, std::chrono::duration<double>(took).count());
  }
  return spec;
} catch (const fs::filesystem_error& error) {
  throw StartRefused(fmt::format("its work directory could not be prepared: {}",
                                 with_ordinary_paths(error.what())),
                     !may_pass(error.code().value()));
} catch (const FileError& error) {
  throw StartRefused(error.what(), !may_pass(error.code()));
} catch (const UserError& error) {
  throw StartRefused(error.what(), true);
}

// Until make_room() has succeeded, what has the attempt's names is not known to be Quorra's.
void WorkDirs::discard(JobId id) try {
  if (!prepared_.contains(work_dir(id))) return;
  if (restarts_) {
    keep_for_the_next_job(id);
    const std::optional<KeptTree> kept = KeptTree::of_run(work_dir(id));
    if (kept && kept->top() == tree_of(id)) return;
  }
  collector_.forget(id);
  remove_file(work_dir(id));
  fs::remove_all(reach(tree_of(id)));
  prepared_.erase(work_dir(id));
} catch (const std::runtime_error& error) {
  spdlog::warn("run {}: the copies of its inputs stay: {}", id.run,
               with_ordinary_paths(error.what()));
}

bool WorkDirs::was_prepared(JobId id) const { return may_be_there(work_dir(id)); }

bool WorkDirs::attaches_late(JobId id) const {
  return may_be_there(work_dir(id) / study::kLateMark);
}

std::optional<fs::path> announce_late_attach(const fs::path& study_dir) {
  const char* const run = std::getenv("QUORRA_RUN");
  const char* const attempt = std::getenv("QUORRA_ATTEMPT");
  if (!run || !attempt) return std::nullopt;
  const fs::path work_dir = study_dir / study::Entry::kRuns / run / attempt;
  std::ofstream(reach(work_dir / study::kLateMark)).close();
  return may_be_there(work_dir) ? std::optional(work_dir) : std::nullopt;
}

size_t WorkDirs::room() const {
  const size_t most_lent = prepared_.empty() ? SIZE_MAX : std::max(at_once(), room_.most_trees());
  return std::min<size_t>(stock_.room(most_lent),
                          std::max<int64_t>(1, kTimeToPrepare / took_to_prepare_));
}

// Later attempts are given whatever this one has missed.
std::optional<std::string> WorkDirs::changed_input(JobId id) try {
  const uint32_t claim = study::claim_for(credentials_, id.run, id.attempt);
  const int64_t visit = study::first_visit_to(work_dir(id));
  // A watcher that is killed outright, as by MPI_Abort, has not done this.
  if (study::record_tripped(work_dir(id), study::dead_ends_of(work_dir(id), claim)) ==
          study::Tripped::kUnknown &&
      command_of(id) == CommandState::kRunningOrKilled)
    killed_unread_.insert(id.run);
  const auto fault =
      study::fault_in_inputs(work_dir(id), claim, killed_unread_.contains(id.run) ? 0 : visit);
  if (!fault) return std::nullopt;
  if (!fault->question.empty()) question_ = fault->question;
  memory_.missed.insert(fault->missed.begin(), fault->missed.end());
  for (const std::string& place : fault->missed) {
    if (first_to_miss_[id.run].emplace(place, id.attempt).first->second != id.attempt)
      memory_.missed_twice.insert(place);
  }
  if (restarts_) restarts_->refuse(id.run);
  if ((fault->is_unsure || !fault->written.empty()) && ++upsets_[id.run] > kMostUpsets) {
    if (fault->is_unsure) return std::nullopt;  // so it is taken for the run's own fault
    question_ = fmt::format("{} is written while the runs use it, so none of those counts.\n  {}",
                            fault->written, files_.if_the_runs_write(fault->written));
  }
  return fault->reason;
} catch (const std::runtime_error&) {
  return std::nullopt;  // nor can the attempt count
}

bool WorkDirs::may_continue(JobId id) try {
  const auto objection = restarts_.value().objection_to_continuing(id);
  if (!objection) return true;
  add_to_log(id, "this job earns no continuation. " + *objection);
  return false;
} catch (const std::runtime_error& error) {
  spdlog::warn("run {}: cannot tell whether it got further: {}", id.run, error.what());
  return false;
}

// Finish opens the other dead ends. Those of a crowded folder are one link, which it cannot.
void WorkDirs::remark_on_late_use(JobId id) {
  std::set<std::string> used;
  for (const study::DeadEnd& one : uncopied_inputs_of(id).dead_ends) {
    if (one.kind == study::DeadEnd::Kind::kSeries &&
        one.use(work_dir(id)) == study::DeadEnd::Use::kBySomeone)
      used.insert(one.original);
  }
  if (used.contains(study::kWalkedFromOutside)) return;
  for (const fs::path place : used) {
    if (is_within(place, fs::canonical(reach(study_.home)))) continue;
    memory_.missed.insert(place);
    collector_.remark(
        id, 'l',
        fmt::format("counted, but something in {} was then used, which it had not been given. Any "
                    "file that it tried to write there is lost. List that place in runs.links.",
                    place.parent_path().string()));
  }
}

void WorkDirs::release(JobId id, bool counted) {
  prepared_.erase(work_dir(id));
  files_.after_a_job(id.run, counted);
  try {
    if (counted && has_series_) remark_on_late_use(id);
    if (counted && restarts_) restarts_->close(id.run, study_.runs.remove_work_dirs);
    if (!counted && restarts_ && keep_for_the_next_job(id)) return;
  } catch (const std::runtime_error& error) {
    spdlog::warn("run {}: its restart folder or its inputs stay: {}", id.run, error.what());
    if (!counted) return;
  }
  counted ? collector_.collect(id, is_large(id)) : collector_.forget(id);
}

CommandState WorkDirs::command_of(JobId id) const try {
  const fs::path used = place_when_used(tree_of(id));
  return state_of_command(is_there(used) ? used : tree_of(id));
} catch (const std::runtime_error&) {
  return CommandState::kRunningOrKilled;
}

std::vector<uint64_t> WorkDirs::files_left_open(JobId id) const try {
  if (study_.runs.scheduler != study::SchedulerKind::kSlurm) return {};
  return outputs_of_leftovers(tree_of(id));
} catch (const FileError&) {
  return {0};  // so hold_back() is asked, and cannot tell either
}

bool WorkDirs::hold_back(JobId id, const std::vector<uint64_t>& open_files) try {
  const CommandState state = command_of(id);
  if (state == CommandState::kRunningOrKilled || !is_there(tree_of(id))) return false;
  HeldBack held = {open_files, INT64_MIN};
  if (state == CommandState::kEnded)
    held.written_after = end_of_command(tree_of(id)).time_since_epoch().count();
  replace_file(tree_of(id) / kHeldBack, text_of(encode(held)));
  return true;
} catch (const std::runtime_error&) {
  return false;
}

void WorkDirs::add_to_log(JobId id, const std::string& text) {
  std::ofstream(reach(work_dir(id) / kLogName), std::ios::app) << "\nquorra: " << text << '\n';
}

std::string WorkDirs::conclude(bool is_last) try {
  collector_.wait();
  if (is_last) stock_.clear();
  return fmt::to_string(fmt::join(collector_.remarks(), "\n\n"));
} catch (const std::runtime_error& error) {
  return error.what();
}

std::string WorkDirs::describe_parameters(RunId run) {
  const std::string text = table_with(run).describe(run);
  return text.empty() ? text : " (" + text + ")";
}

std::string WorkDirs::quote_log(JobId id, size_t lines) const {
  const fs::path log = work_dir(id) / kLogName;
  const std::vector<std::string> tail = last_lines(log, lines);
  if (tail.empty()) return fmt::format("\n  Its log, {}, is empty.", log.string());
  return fmt::format("\n  The end of {}:\n    {}", log.string(), fmt::join(tail, "\n    "));
}

const study::ParameterTable& WorkDirs::table_with(RunId run) {
  if (run < table_.rows.size()) return table_;
  // Twice as many as are needed, so that an extended study does not draw them all for each run.
  size_t count = std::max<size_t>(study_.runs.count, 2 * size_t{run});
  const study::ParameterTable& given = study_.design.given;
  if (!given.names.empty()) count = std::max<size_t>(given.rows.size(), run + 1);
  return table_ =
             study::draw_parameters(study::design_without_weights(study_), planned_runs_, count);
}

study::Placeholders WorkDirs::placeholders_for(JobId id) {
  study::Placeholders values = {{"run", std::to_string(id.run)},
                                {"attempt", std::to_string(id.attempt)},
                                {"home", study_.home}};
  const study::ParameterTable& table = table_with(id.run);
  for (size_t column = 0; column < table.names.size(); ++column) {
    values[table.names[column]] = table.rows[id.run][column];
  }
  return values;
}

std::vector<fs::path> WorkDirs::unreleased_trees() const {
  std::vector<fs::path> tops;
  for (const JobId id : collector_.expected()) tops.push_back(tree_of(id));
  return tops;
}

fs::path WorkDirs::tree_of(JobId id) const { return launcher::tree_of(work_dir(id)); }

fs::path WorkDirs::work_dir(JobId id) const {
  return study_dir_ / study::Entry::kRuns / std::to_string(id.run) / std::to_string(id.attempt);
}

}  // namespace quorra::launcher
