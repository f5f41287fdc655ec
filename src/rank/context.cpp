#include "rank/context.h"

#include <algorithm>
#include <atomic>

namespace quorra::rank {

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

void RankContext::run_parts(Lane lane, size_t parts, std::function<void(size_t)> work, Done done) {
  struct Job {
    std::function<void(size_t)> work;
    Done done;
    size_t unfinished;
    std::vector<std::string> disk_errors;
    std::atomic<bool> sound = true;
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
    if (job->done) std::exchange(job->done, nullptr)(job->sound);
    const bool awaited = lane != Lane::kBackground && lane != Lane::kQuery;
    awaited&& jobs_running[lane] + jobs_running[Lane::kCompute] == 0 ? hurry() : changed();
  };
  for (size_t part = 0; part < parts; ++part) {
    const auto run_part = [job, part] {
      try {
        job->work(part);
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
