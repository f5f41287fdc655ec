#include "launcher/replay.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <thread>

#include "launcher/files/run_logs.h"
#include "launcher/schedulers.h"
#include "study/config/weight_keys.h"
#include "study/directory/cell_measure.h"
#include "study/directory/replay.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kReplayFolder[] = ".replay";
constexpr int kMostMissedInputs = 20;
constexpr auto kBetweenPollsOfReplay = std::chrono::milliseconds(20);

// It has another secret, and knows no server, so nothing in it could reach the study.
study::StudyDirectory make_stand_in(const study::StudyDirectory& original,
                                    const study::Study& study, const fs::path& path) {
  const mode_t users_mask = ::umask(S_IRWXG | S_IRWXO);
  fs::create_directory(path);
  replace_file(study::mark_of_replay(path), "");
  fs::create_directory(path / study::Entry::kRuns);
  const auto stand_in = study::StudyDirectory::create(path, study, original.layout());
  study::MeshFingerprints meshes = original.mesh_fingerprints();
  for (uint32_t place = 0; place < meshes.size(); ++place) {
    if (!meshes[place]) continue;
    for (const std::string& name : study::measures_needed(original.layout(), place, meshes[place]))
      store_measure(stand_in, *meshes[place], name, read_measure(original, place, name));
    const std::optional<study::MeshSpec>& mesh = study.places[place].mesh;
    if (!mesh || !is_within(mesh->file, original.path())) continue;
    stand_in.store_mesh(read_file(mesh->file).value_or(""), *meshes[place]);
  }
  stand_in.store(study::Cache{{study.text, study.table_text, meshes, study.source_times}});
  ::umask(users_mask);
  return stand_in;
}

JobStatus run_to_its_end(Scheduler& scheduler, JobId id, JobSpec spec,
                         const std::atomic<bool>& stop) {
  spec.environment[kSlotVariable] = "0";
  const auto poll = [&] {
    std::this_thread::sleep_for(kBetweenPollsOfReplay);
    if (!stop) return scheduler.poll();
    scheduler.cancel_all();
    throw UserError(fmt::format("interrupted. The run's files are in {}.", spec.work_dir.string()));
  };
  while (!poll() || scheduler.room() == 0) {
    if (const auto obstacle = scheduler.obstacle()) throw StartRefused(*obstacle);
  }
  scheduler.start(id, spec);
  while (true) {
    const std::map<JobId, JobStatus>* const jobs = poll();
    if (!jobs || !jobs->contains(id) || jobs->at(id).state != JobStatus::State::kEnded) continue;
    JobStatus status = jobs->at(id);
    scheduler.forget(id);
    return status;
  }
}

// Dead ends stay behind, and so do Quorra's own marks. A link that leaves the folder keeps its
// target.
void move_out(const fs::path& work_dir, const fs::path& into) {
  std::vector<fs::path> moved;
  for (const fs::path& entry : list_folder(work_dir)) {
    const std::string name = entry.filename();
    std::error_code is_dead_end;
    const fs::path real = fs::canonical(entry, is_dead_end);
    if (is_dead_end || name.starts_with(".quorra") || name.starts_with(".attempt-") ||
        name.starts_with(study::kNoteOfInputs) || name == study::kLateMark ||
        name == kReplayFolder || real.native().find(kOpenedPlaces) != std::string::npos)
      continue;
    if (!fs::is_symlink(entry)) {
      moved.push_back(entry);
    } else {
      fs::create_symlink(is_within(real, work_dir) ? real.lexically_relative(work_dir) : real,
                         into / name);
    }
  }
  for (const fs::path& entry : moved) fs::rename(entry, into / entry.filename());
}

// The study's later runs would be given the replay's files.
void check_is_no_input(const study::Study& study, const fs::path& into) {
  const fs::path real = fs::weakly_canonical(fs::absolute(into));
  for (const auto* const listed : {&study.runs.links, &study.runs.templates}) {
    for (const std::string& name : *listed) {
      std::error_code is_absent;
      const fs::path input = fs::canonical(study.home / name, is_absent);
      if (is_absent || !is_within(real, input)) continue;
      throw UserError(fmt::format(
          "{} is in {}, which is an input of every run.\n  Give --into a folder elsewhere.",
          into.string(), input.string()));
    }
  }
}

}  // namespace

Replayed replay(const study::StudyDirectory& original, const study::Study& study,
                const ModelFiles* compared, RunId run, const fs::path& into,
                const std::atomic<bool>& stop,
                const std::function<void(const std::string&)>& say) try {
  if (fs::exists(into) && !(fs::is_directory(into) && fs::is_empty(into))) {
    throw UserError(
        fmt::format("{} is there already, and is not an empty folder.\n  Give --into a new one.",
                    into.string()));
  }
  check_is_no_input(study, into);
  const bool is_packed = study.runs.scheduler == study::SchedulerKind::kPacked;
  const Allocation allocation = is_packed ? present_allocation() : Allocation();
  fs::create_directories(into);
  const auto stand_in = make_stand_in(original, study, fs::canonical(into) / kReplayFolder);
  const study::ParameterTable parameters =
      study::draw_parameters(study.design, original.layout().estimator.planned_runs, run + 1);
  replace_file(study::parameters_of_replay(stand_in.path()),
               study::parameters_for_solver(study, parameters, run));
  study::Study alone = study;
  alone.runs.concurrency = 1;
  WorkDirs work_dirs(alone, stand_in.path(), stand_in.credentials(),
                     original.layout().estimator.planned_runs);
  if (compared) work_dirs.model_files().hold_like(*compared);
  const auto scheduler = make_scheduler(stand_in, alone.runs, allocation, work_dirs);
  int missed = 0;
  for (JobId id = {run, 1};; ++id.attempt) {
    const JobSpec spec = work_dirs.prepare(id);
    if (id.attempt == 1) {
      say(fmt::format("Replaying run {}{}. Until it ends, its log is {}", run,
                      work_dirs.describe_parameters(run),
                      (work_dirs.work_dir(id) / kLogName).string()));
    }
    const JobStatus status = run_to_its_end(*scheduler, id, spec, stop);
    const bool has_finished = is_there(study::mark_of_finished_replay(stand_in.path()));
    // The study's launcher has learnt which further places its runs try, and this one has yet to.
    const auto lacked = has_finished ? std::nullopt : work_dirs.changed_input(id);
    const bool goes_on = lacked ? ++missed < kMostMissedInputs
                                : !has_finished &&
                                      (asks_to_continue(status, study.runs.continue_codes) ||
                                       work_dirs.has_paused(id)) &&
                                      work_dirs.may_continue(id);
    if (goes_on) {
      if (!status.lost_a_node) work_dirs.note_end(id);
      work_dirs.release(id, false);
      say(lacked ? fmt::format("It starts again, since {}.", *lacked)
                 : "It goes on in another job.");
      continue;
    }
    work_dirs.release_with_inputs(id);
    move_out(fs::canonical(spec.work_dir), into);
    return {has_finished, has_finished && status.wait_status == 0, status.how};
  }
} catch (const StartRefused& refusal) {
  throw UserError(fmt::format("run {} cannot be replayed: {}.", run, refusal.what()));
} catch (const fs::filesystem_error& error) {
  throw UserError(
      fmt::format("run {} cannot be replayed in {}: {}.", run, into.string(), error.what()));
}

}  // namespace quorra::launcher
