#include "cli/node/revisions.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "api/client/rows.h"
#include "cli/operate/revision.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

constexpr Duration kPeriod = 250ms;
constexpr Duration kGraceForStragglers = 10s;
constexpr Duration kAfterFailure = 5s;

}  // namespace

Revisions::Revisions(Loop& loop, coordinator::Coordinator& coordinator,
                     study::StudyDirectory directory)
    : directory_(std::move(directory)),
      last_not_serving_(loop.now()),
      ticker_(loop, kPeriod, [&, this] { look(coordinator.health(), loop.now()); }),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Revisions::look(const coordinator::Health& health, Time now) {
  const std::lock_guard lock(mutex_);
  seen_.reset();
  if (health.serving) {
    seen_ = {health.settings, health.settings_of_study_file, health.rows,
             health.settled || now - last_not_serving_ > kGraceForStragglers};
  } else {
    last_not_serving_ = now;
  }
}

void Revisions::work(const std::stop_token& stop) {
  std::condition_variable_any stopping;
  for (Duration pause = kPeriod;;) {
    std::unique_lock lock(mutex_);
    if (stopping.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) return;
    const std::optional<Seen> seen = seen_;
    lock.unlock();
    try {
      if (seen) follow(*seen, stop);
      pause = kPeriod;
    } catch (const std::exception& error) {
      spdlog::warn("the study file and the ledger are not in step: {}", error.what());
      pause = kAfterFailure;
    }
  }
}

void Revisions::follow(const Seen& seen, const std::stop_token& stop) {
  if (!roster_) roster_.emplace(directory_);
  roster_->refresh();
  keep_table(seen.rows);
  const bool has_grown = roster_->study_texts_version() != 0 &&
                         seen.present.run_count > roster_->runs_of_study_texts();
  if (!has_grown && !has_changes(seen)) return;
  agree_on_texts(*roster_);  // first, since this host may have missed an edit
  announce_runs(*roster_, seen.present.run_count, seen.rows);
  const study::Study study = study_with(*roster_, seen.rows);
  if (!has_changes(seen)) return;
  try {
    api::ApiClient api(api::api_access(directory_), 0ms, [&] { return stop.stop_requested(); });
    hand_over(api, study, *roster_);
  } catch (const api::ApiError& error) {
    if (!error.temporary()) wanted_.reset();
    throw;
  }
}

// Fetches texts that have the ledger's rows, or else puts back the last that had.
void Revisions::keep_table(const protocol::Rows& rows) {
  if (rows.count == 0 || compared_ == std::pair(roster_->study_texts_version(), rows)) return;
  try {
    study_with(*roster_, rows);
  } catch (const UserError&) {
    if (!sound_ || compared_.second != rows) throw;
    roster_->set(*sound_);
    agree_on_texts(*roster_);
    study_with(*roster_, rows);
  }
  sound_ = roster_->study_texts();
  // The supervisor does this too, unless it is held up.
  if (sound_ && !api::has_rows(study::read_study(directory_).design.given, rows))
    directory_.store_texts({sound_->study, sound_->table, sound_->times});
  compared_ = {roster_->study_texts_version(), rows};
}

// `quorra run` hands its settings over itself, and a reader must change none.
bool Revisions::has_changes(const Seen& seen) {
  if (!seen.is_ready || roster_->mode().kind != cluster::ServerMode::Kind::kUp) return false;
  if (const uint64_t version = roster_->study_texts_version(); version != version_) {
    wanted_ = settings_of(cluster::last_started(*roster_), *roster_);
    version_ = version;
  }
  return wanted_ && (wanted_->is_edit_of(seen.from_study_file) ||
                     (wanted_->edited >= seen.from_study_file.edited &&
                      wanted_->run_count > seen.present.run_count));
}

}  // namespace quorra::cli
