// The part of WorkDirs that decides where a run's next job works, and whether it goes on at all.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "launcher/files/job_presence.h"
#include "launcher/files/safe_moves.h"
#include "launcher/files/work_dirs.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/claim.h"
#include "study/directory/saves.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

std::string question_about(JobId last, const fs::path& file) {
  return fmt::format(
      "run {} is to go on in another job, and its last one has made, changed or removed {}.\n  "
      "Only "
      "you can tell what your script expects. Put one of these lines under [runs]:\n    "
      "continued_inputs = \"kept\"   # later jobs find every file as the last one left it, as by "
      "hand\n    continued_inputs = \"fresh\"  # every job prepares all its inputs from the "
      "originals\n  Then give the same command again",
      last.run, file.string());
}

// So that a write by the old path fails, and cannot make the folder again.
void block(const fs::path& folder, const fs::path& successor) {
  const fs::path gone = new_draft_beside(folder);
  fs::rename(reach(folder), reach(gone));
  replace_file(folder,
               fmt::format("A job that used this folder was not seen to end, so its run has "
                           "gone on in a copy: {}\n",
                           successor.filename().string()));
  remove_whole(gone);
}

}  // namespace

// The note is not synced, so a power cut may have emptied it.
study::UncopiedInputs WorkDirs::uncopied_inputs_of(JobId id) const try {
  return study::uncopied_inputs_of(work_dir(id),
                                   study::claim_for(credentials_, id.run, id.attempt));
} catch (const CorruptData&) {
  return {};
}

// Its launcher may have ended before it could look. Only the job's own tripwires are believed,
// since anybody may have been through its tree meanwhile. But an edited copy has none.
bool WorkDirs::has_missed_an_input(JobId id) {
  const std::vector<study::DeadEnd> dead_ends = uncopied_inputs_of(id).dead_ends;
  study::record_tripped(work_dir(id), dead_ends);
  const auto was_tried = [&](const study::DeadEnd& one) {
    using Use = study::DeadEnd::Use;
    const Use use = one.use(work_dir(id));
    return one.kind == study::DeadEnd::Kind::kEdited ? use != Use::kNone : use == Use::kByTheJob;
  };
  return std::ranges::any_of(dead_ends, was_tried) && changed_input(id);
}

// Why the run cannot go on from the checkpoint in `restart_dir`; or nothing.
std::string WorkDirs::objection_to(const std::optional<KeptTree>& kept, RunId run,
                                   const fs::path& restart_dir, bool needs_copies) {
  if (!kept || !kept->goes_with(restart_dir)) return "the work directory that goes with it is gone";
  if (has_missed_an_input({run, kept->last_attempt()})) return "its last job missed an input";
  const fs::path file =
      needs_copies || kept->has_moved() ? kept->file_with_own_path(restart_dir) : "";
  if (file.empty()) return "";
  return fmt::format("{}, so its folders cannot keep their paths, and {} holds one of those",
                     needs_copies ? "its last job may still be running" : "the study was moved",
                     file.string());
}

// A job that was not seen to end may wake, and write by its current folder, by an open file or by a
// path. So the next one gets copies, under other names.
std::optional<KeptTree> WorkDirs::tree_to_continue(JobId id, const std::string& model) {
  const bool needs_copies =
      !have_all_jobs_ended(work_dir(id), study_.runs.scheduler == study::SchedulerKind::kLocal);
  const fs::path restart_dir = restarts_->open(id, model);
  std::optional<KeptTree> kept = KeptTree::of_run(work_dir(id));
  const auto begin_afresh = [&](const std::string& why) {
    if (!why.empty()) {
      spdlog::warn("run {} begins again, and does not use its checkpoint: {}", id.run, why);
      restarts_->refuse(id.run);
    }
    if (kept) kept->abandon(stock_);
    if (needs_copies) restarts_->begin_another(id, model);
    forget_all_jobs(work_dir(id));
    return std::nullopt;
  };
  if (!holds_a_checkpoint(restart_dir)) return begin_afresh("");
  if (kept && kept->last_attempt() >= id.attempt)
    return begin_afresh("its files are newer than the study's ledger");
  if (const std::string why = objection_to(kept, id.run, restart_dir, needs_copies); !why.empty())
    return begin_afresh(why);
  const JobId last = {id.run, kept->last_attempt()};
  const study::ContinuedInputs rule = study_.runs.continued_inputs;
  if (rule == study::ContinuedInputs::kChecked) {
    for (const fs::path spot : kept->departures())
      throw UserError(question_ = question_about(last, spot.lexically_relative(kept->home())));
  }
  collector_.cease_to_expect(last);
  const std::string door = uncopied_inputs_of(last).door;
  const fs::path old_top = kept->top();
  if (needs_copies) {
    const uint64_t before = study::digest_of_solvers_files(restart_dir);
    copy_whole(old_top, tree_of(id));
    const fs::path copy = restarts_->copy(id, model);
    if (study::digest_of_solvers_files(restart_dir) != before) {
      remove_whole(tree_of(id));
      restarts_->open(id, model);
      return begin_afresh("its last job is still writing it");
    }
    kept->turn_to_copy(tree_of(id), copy);
  }
  kept->end_last_job(stock_, rule == study::ContinuedInputs::kFresh);
  kept->pass_to(work_dir(id));
  if (is_within(door, study_dir_)) remove_file(door);
  if (needs_copies) {
    block(old_top, kept->top());
    block(restart_dir, restarts_->open(id, model));
  }
  forget_all_jobs(work_dir(id));
  memory_.missed.insert(kept->missed().begin(), kept->missed().end());
  return kept;
}

// Returns false if the attempt's tree is its own, and so is for the collector to forget.
bool WorkDirs::keep_for_the_next_job(JobId id) {
  const std::optional<KeptTree> kept = KeptTree::of_run(work_dir(id));
  if (!kept || !kept->has_had(id.attempt)) return false;
  stock_.let_go(kept->top());
  collector_.cease_to_expect(id);
  const fs::path restart_dir = restarts_->folder_in_use(id.run);
  if (kept->last_attempt() == id.attempt && !restart_dir.empty() &&
      !holds_a_checkpoint(restart_dir))
    kept->abandon(stock_);
  return true;
}

void WorkDirs::note_end(JobId id) {
  if (restarts_) remove_whole(presence_of(work_dir(id)));
}

}  // namespace quorra::launcher
