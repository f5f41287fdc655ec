#include "rank/context.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

namespace quorra::rank {
namespace {

// Under a quota, only trying tells whether a checkpoint fits.
constexpr Duration kPauseAfterRefusal = 2s;

}  // namespace

bool RankContext::is_primary(ShardId shard) const {
  const std::vector<RankName>& holders = appended().holders(shard);
  return !holders.empty() && holders.front() == name();
}

const protocol::Commit* RankContext::proposal() const {
  const std::optional<wire::Proposal>& proposal = directive.proposal;
  const bool current = proposal && proposal->commit.epoch == appended().epoch() + 1;
  return current ? &proposal->commit : nullptr;
}

const wire::Copy* RankContext::copy_order(ShardId shard) const {
  const auto found = std::ranges::find(directive.copies, shard, &wire::Copy::shard);
  return found == directive.copies.end() ? nullptr : &*found;
}

wire::ShardProgress RankContext::progress_of(ShardId shard) const {
  const auto found =
      std::ranges::lower_bound(directive.progress, shard, {}, &wire::ShardProgress::shard);
  if (found != directive.progress.end() && found->shard == shard) return *found;
  return {shard, directive.settled, directive.replicated};
}

void RankContext::run_parts(Lane lane, size_t parts, std::function<void(size_t)> work, Done done) {
  struct Job {
    std::function<void(size_t)> work;
    Done done;
    size_t unfinished;
    std::vector<std::string> disk_errors;
    std::atomic<bool> sound = true;
    std::atomic<bool> refused = false;
  };
  const std::shared_ptr<Job> job(
      new Job{std::move(work), std::move(done), parts, std::vector<std::string>(parts)});
  ++jobs_running[lane];
  const auto finish = [this, job, lane] {
    if (--job->unfinished > 0) return;
    --jobs_running[lane];
    job->work = nullptr;  // frees what it holds before more is asked for
    for (const std::string& error : job->disk_errors) {
      if (!error.empty()) return fail(error);
    }
    if (job->refused) checkpoints_resume_at = loop.now() + kPauseAfterRefusal;
    if (job->done) std::exchange(job->done, nullptr)(job->sound);
    if (lane == Lane::kCompute) log.start_when_due();
    const bool awaited =
        lane != Lane::kBackground && lane != Lane::kQuery && lane != Lane::kCheckpoint;
    awaited&& jobs_running[lane] + jobs_running[Lane::kCompute] == 0 ? hurry() : changed();
  };
  for (size_t part = 0; part < parts; ++part) {
    const auto run_part = [this, job, part] {
      try {
        try {
          job->work(part);
        } catch (const DiskFull& error) {
          if (!space.exhausted()) spdlog::warn("it waits for room on its disk: {}", error.what());
          job->sound = false;
          job->refused = true;
          space.note_refusal();
        }
      } catch (const CorruptData&) {
        job->sound = false;
      } catch (const DiskError& error) {
        job->disk_errors[part] = std::string("its disk failed: ") + error.what();
      }
    };
    loop.offload(lane, run_part, finish);
  }
}

void RankContext::run(Lane lane, Task work, Done done) {
  run_parts(
      lane, 1, [work = std::move(work)](size_t) { work(); }, std::move(done));
}

}  // namespace quorra::rank
