#include "launcher/counted_jobs.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "launcher/files/job_tools.h"
#include "platform/env/loop.h"
#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;

constexpr auto kBetweenLooks = 2s;
constexpr auto kTimeToWork = 1h;  // a hung MPI rank spins, and so looks busy for ever
constexpr auto kTimeForDaemons = 10s;
constexpr double kIdleShare = 0.01;  // of a core, as by polling
constexpr double kMonitorShare = 0.1;
constexpr char kCut = 'c', kWhole = 'w';
constexpr char kLostHost[] = "lost-host";

std::string name_of(JobId id) { return fmt::format("{}-{}", id.run, id.attempt); }

}  // namespace

std::optional<BadEnding> bad_ending_of(const JobStatus& status) {
  const int how = status.wait_status.value_or(0);
  // The report has a paragraph for each wording.
  const std::string words = status.how.substr(0, status.how.find(" (Slurm job"));
  // One that was suspended is excused, even if it then ran to its end.
  const bool was_struck = status.blameless && words != describe_exit(0);
  const bool is_cut = is_by_a_signal(how) || was_struck || status.out_of_time || status.cancelled;
  if (how == 0 && !is_cut) return std::nullopt;
  return BadEnding{fmt::format("then the solver {}.", words), is_cut};
}

std::optional<BadEnding> Lingering::verdict(Scheduler& scheduler, JobId id, const JobStatus& status,
                                            LauncherClock::duration exit_timeout,
                                            LauncherClock::time_point now) {
  const bool is_set = exit_timeout > 0s;
  const LauncherClock::duration limit = is_set ? exit_timeout : kTimeToWork;
  const bool is_overdue = now - began_ >= limit;
  if (!is_overdue && now - looked_ < kBetweenLooks) return std::nullopt;
  looked_ = now;
  if (status.has_leftovers && !left_) worked_ = *(left_ = now);
  const std::optional<Activity> latest = scheduler.activity_of(id);
  if (!latest || !when_it_worked_ || latest->awaits_disk ||
      latest->bytes_written != when_it_worked_->bytes_written ||
      std::abs(latest->core_s - when_it_worked_->core_s) > kIdleShare * seconds(kTimeToExit)) {
    worked_ = now;
    when_it_worked_ = latest;
  }
  if (left_ && latest && latest->open_outputs.empty() && now - worked_ >= kTimeForDaemons)
    return BadEnding{"its command left idle processes behind, which were killed."};
  if (left_ && (is_overdue || !is_set) &&
      seconds(now - *left_ - (is_set ? 0s : kTimeToExit)) * kMonitorShare >=
          (latest ? latest->core_s : 0)) {
    return BadEnding{
        "its command left processes behind, which were killed. Let it end them or wait for them.",
        true, latest ? std::optional(latest->open_outputs) : std::nullopt};
  }
  if (is_overdue) {
    return BadEnding{
        fmt::format("the solver was killed {:g} s later, because it had not exited. To "
                    "give it longer, raise runs.exit_timeout.",
                    seconds(limit)),
        true};
  }
  if (is_set || now - worked_ < kTimeToExit) return std::nullopt;
  return BadEnding{
      "the solver was killed after it had been idle for a minute. To give it longer, set "
      "runs.exit_timeout.",
      true};
}

std::filesystem::path BadEndings::folder() const {
  return study_dir_ / study::Entry::kLauncher / "bad-endings";
}

std::optional<BadEnding> BadEndings::find(JobId id) const {
  if (own_.contains(id)) return own_.at(id);
  const auto text = study_dir_.empty() ? std::nullopt : read_file(folder() / name_of(id));
  if (!text || text->empty()) return std::nullopt;
  return BadEnding{text->substr(1), text->front() != kWhole};
}

void BadEndings::add(JobId id, const BadEnding& ending) try {
  if (find(id)) return;
  own_[id] = ending;
  spdlog::warn("run {}, attempt {}: {}", id.run, id.attempt, ending.how);
  if (!study_dir_.empty())
    replace_file(folder() / name_of(id), (ending.is_cut ? kCut : kWhole) + ending.how);
} catch (const FileError& error) {
  own_[id] = ending;
  spdlog::warn("no later launcher will know how run {} ended: {}", id.run, error.what());
}

void BadEndings::add_lost_host(const std::string& host, uint32_t counted_runs) const try {
  replace_file(
      folder() / kLostHost,
      fmt::format("The first {} of the runs counted, but {} was then lost, with the record of how "
                  "their jobs ended. Any job that was still going there was killed, so its results "
                  "may be missing from your folders.",
                  counted_runs, host));
} catch (const FileError& error) {
  spdlog::warn("the report will not say that {} was lost: {}", host, error.what());
}

bool BadEndings::is_cut(JobId id) const try {
  return find(id).value_or(BadEnding{}).is_cut;
} catch (const FileError& error) {
  spdlog::warn("run {}: its files stay in its work directory: {}", id.run, error.what());
  return true;
}

std::vector<std::string> BadEndings::describe(const RunBook& book) const try {
  std::map<std::pair<bool, std::string>, std::set<RunId>> runs;
  const auto note = [&](JobId id) {
    if (const auto ending = book.committed(id) ? find(id) : std::nullopt)
      runs[{ending->is_cut, ending->how}].insert(id.run);
  };
  for (const auto& [id, ending] : own_) note(id);
  if (!study_dir_.empty()) {
    for (const std::filesystem::path& file : list_folder(folder())) {
      if (JobId id; std::sscanf(file.filename().c_str(), "%u-%u", &id.run, &id.attempt) == 2)
        note(id);
    }
  }
  std::vector<std::string> paragraphs;
  paragraphs.reserve(runs.size());
  for (const auto& [ending, ids] : runs) {
    const auto& [is_cut, how] = ending;
    const bool are_many = ids.size() > 1;
    paragraphs.push_back(fmt::format(
        "Run {}{} counted, but {}{}{}", *ids.begin(),
        are_many ? fmt::format(" and {} more", ids.size() - 1) : "", how,
        is_cut ? " Its own files may be unfinished, so they were not collected from its work "
                 "directory."
               : "",
        are_many ? fmt::format(" These are runs {}.", fmt::join(ids, ", ")) : ""));
  }
  if (const auto text = study_dir_.empty() ? std::nullopt : read_file(folder() / kLostHost))
    paragraphs.push_back(*text);
  return paragraphs;
} catch (const FileError& error) {
  return {error.what()};
}

}  // namespace quorra::launcher
