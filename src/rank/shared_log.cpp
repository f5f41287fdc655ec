#include "rank/shared_log.h"

#include "rank/shard.h"

namespace quorra::rank {
namespace {

// A file stays until the last of its shards has a later checkpoint. So the shards are divided
// between this many files by how soon that will be, and the waste falls in proportion.
constexpr size_t kQueues = 3;
// No shard waits longer for another's record.
constexpr Duration kLongestGathering = 20ms;
// Larger records are better written side by side, and their syncs cost little beside their bytes.
constexpr uint64_t kMostSharedBytes = 4 << 20;
// After a file could not be emptied.
constexpr Duration kPauseAfterFailure = 2s;

}  // namespace

SharedLog::SharedLog(RankContext& context)
    : context_(context), queue_of_(context.config.layout.shards()), starter_(context.loop, [this] {
        for (Queue& queue : queues_) {
          if (queue.can_start()) start(queue);
        }
      }) {
  while (queues_.size() < kQueues) queues_.push_back({SharedTail(context.volume)});
}

bool SharedLog::takes(uint64_t bytes) const {
  return has_room_ && bytes <= kMostSharedBytes && !context_.short_of_disk();
}

bool SharedLog::empty() const {
  const auto is_idle = [](const Queue& queue) { return queue.waiting.empty() && !queue.appending; };
  return std::ranges::all_of(queues_, is_idle) && context_.volume.shared.count() == 0;
}

void SharedLog::append(const Shard& shard, std::vector<Buffer> pieces, Check check, Done done) {
  Queue& queue = queues_[queue_of_[shard.id()]];
  if (queue.waiting.empty()) queue.due = context_.loop.now() + kLongestGathering;
  queue.waiting.push_back(
      {{shard.store(), {}, std::move(pieces)}, std::move(check), std::move(done)});
  start_when_due();
}

void SharedLog::start_when_due() {
  const bool more_to_come = fetching_ || context_.jobs_running[Lane::kCompute] > 0;
  for (const Queue& queue : queues_) {
    if (queue.can_start()) starter_.request_by(more_to_come ? queue.due : context_.loop.now());
  }
}

void SharedLog::set_fetching(bool fetching) {
  if (std::exchange(fetching_, fetching) && !fetching) start_when_due();
}

void SharedLog::start(Queue& queue) {
  queue.appending = true;
  const auto requests = std::make_shared<std::vector<Request>>(std::exchange(queue.waiting, {}));
  const auto write = [&tail = queue.tail, requests, limit = file_limit_] {
    std::vector<SharedTail::Records> batch;
    for (Request& request : *requests) {
      try {
        request.records.headers = request.check();
      } catch (const CorruptData&) {
        continue;  // it costs the others nothing
      }
      request.checked = true;
      batch.push_back(std::move(request.records));
    }
    tail.append(batch, limit);
  };
  context_.run(Lane::kCommitDisk, write, [this, &queue, requests](bool sound) {
    queue.appending = false;
    for (const Request& request : *requests) request.done(sound && request.checked);
    start_when_due();
  });
}

void SharedLog::remove_unheld() {
  const std::vector<std::string> names = context_.volume.shared.take_unheld();
  if (names.empty()) return;
  context_.run(
      Lane::kBackground,
      [&volume = context_.volume, &space = context_.space, names] {
        volume.remove_shared(names);
        volume.disk.sync_names();  // a rank that retires will not do it later
        space.measure();
      },
      nullptr);
}

void SharedLog::choose_queues(const Shards& shards) {
  std::vector<std::pair<double, ShardId>> order;
  for (const auto& [id, shard] : shards) order.emplace_back(shard.runs_until_checkpoint(), id);
  std::ranges::sort(order);
  for (size_t place = 0; place < order.size(); ++place)
    queue_of_[order[place].second] = uint8_t(place * kQueues / order.size());
}

uint64_t SharedLog::planned_waste(const Shards& shards) const {
  double states = 0, logs = 0;
  for (const auto& [id, shard] : shards) {
    const double state = double(shard.state_bytes()), log = shard.bytes_beyond_state();
    // Its oldest file may begin before the checkpoint. Those records are held, and so are no waste.
    const double held = double(shard.store()->total_bytes()) - state;
    states += state, logs += std::clamp(held, log, log + study::kLogFileShare * state);
  }
  const auto copies = double(std::max<size_t>(shards.size(), 1));
  const double planned = states * study::mean_log(context_.space.log_ratio(), copies);
  return uint64_t(std::clamp(planned - logs, 0.0, 1e18));
}

bool SharedLog::lags(double bytes_awaited) const {
  return double(context_.volume.bytes_written) + bytes_awaited > plan_spent_at_;
}

void SharedLog::tidy_at_once(const Shards& shards) {
  SharedFiles& files = context_.volume.shared;
  for (size_t left = files.count(); left > 0; --left) {
    context_.volume.remove_shared(files.take_unheld());
    const auto choice = files.choose_to_empty(planned_waste(shards), false);
    if (!choice || !context_.space.can_spare(double(choice->held_bytes))) return;
    for (const auto& [id, shard] : shards) shard.store()->move_out_of(choice->name);
  }
}

void SharedLog::tidy(const Shards& shards, bool at_rest) {
  choose_queues(shards);
  double states = 0;
  for (const auto& [id, shard] : shards) states += double(shard.state_bytes());
  const auto copies = double(std::max<size_t>(shards.size(), 1));
  // Emptying a file takes room before it gives any, and must need no more than a checkpoint does.
  file_limit_ = uint64_t(states * std::min(study::kLogFileShare / kQueues, 1 / copies));
  const bool can_spare = !context_.short_of_disk() && context_.space.can_spare(double(file_limit_));
  const uint64_t most_waste = can_spare ? planned_waste(shards) : 0;
  SharedFiles& files = context_.volume.shared;
  has_room_ = can_spare && files.waste() <= most_waste;
  // Waiting helps only while there is waste, and files can be emptied.
  const bool can_empty =
      can_spare && files.waste() > 0 && (emptying_ || context_.loop.now() >= empty_at_);
  const double room = double(most_waste) - double(files.waste()) + states / copies;
  plan_spent_at_ = can_empty ? double(context_.volume.bytes_written) + room : HUGE_VAL;
  remove_unheld();

  if (emptying_ || context_.loop.now() < empty_at_) return;
  const std::optional<SharedFiles::Choice> choice =
      files.choose_to_empty(most_waste - std::min(most_waste, file_limit_), at_rest);
  if (!choice) return;
  empty_at_ = context_.loop.now() + kPauseAfterFailure;
  if (!context_.has_room_for_checkpoints(double(choice->held_bytes))) return;
  emptying_ = true;
  std::vector<std::shared_ptr<ShardStore>> stores;
  for (const auto& [id, shard] : shards) stores.push_back(shard.store());
  context_.run(
      Lane::kBackground,
      [stores = std::move(stores), name = choice->name] {
        for (const auto& store : stores) store->move_out_of(name);
      },
      [this, name = choice->name](bool) {
        emptying_ = false;
        if (!context_.volume.shared.is_held(name)) empty_at_ = {};
        remove_unheld();
      });
}

}  // namespace quorra::rank
