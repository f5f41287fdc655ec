#include "api/service/answer_cache.h"

#include <set>

namespace quorra::api {
namespace {

constexpr size_t kMostGathering = 64;  // which bounds the Reads that one rank has to hold
constexpr size_t kMostKept = 1024;
constexpr Duration kKeptFor = 3s;  // a few polls

}  // namespace

AnswerCache::AnswerCache(Loop& loop, Gatherer& gatherer, size_t budget, Task reclaim)
    : loop_(loop),
      gatherer_(gatherer),
      budget_(budget),
      reclaim_(std::move(reclaim)),
      recheck_(loop, std::bind_front(&AnswerCache::wake_waiting, this), 10ms),
      ticker_(loop, 1s, [this] { tick(); }) {}

void AnswerCache::get(const std::string& question, Snapshot snapshot, std::unique_ptr<Query> query,
                      Receiver receiver, Task ask_again) {
  // A run that fails begins no epoch, but changes the answers.
  const Key key(snapshot.epoch, question + Json(snapshot.uncounted.by_scenario).dump());
  if (const auto found = kept_.find(key); found != kept_.end()) {
    ++counts_->shared;
    found->second.used = loop_.now();
    return receiver(found->second.response);
  }
  if (const auto found = gathering_.find(key); found != gathering_.end()) {
    ++counts_->shared;
    return found->second->receivers.push_back(std::move(receiver));
  }
  const size_t memory = query->memory(snapshot);
  const bool recent = snapshot.recent && query->holds_states();
  if (!has_turn(recent, snapshot.epoch) || !make_room(memory)) {
    waiting_.push_back({memory, recent, std::move(ask_again)});
    return recheck_.request();
  }
  gather(std::make_shared<Work>(
      Work{key, std::move(snapshot), std::move(query), memory, {std::move(receiver)}}));
}

bool AnswerCache::has_turn(bool recent, std::optional<Epoch> epoch) const {
  std::set<Epoch> others;
  for (const auto& [key, work] : gathering_) {
    if (recent && work->snapshot.recent && work->query->holds_states() && key.first != epoch)
      others.insert(key.first);
  }
  return gathering_.size() < kMostGathering && others.size() < kMostRecentEpochs;
}

bool AnswerCache::make_room(size_t bytes) {
  while (!kept_.empty() && (counts_->bytes + bytes > budget_ || kept_.size() >= kMostKept)) {
    kept_.erase(std::ranges::min_element(kept_, {}, [](auto& kept) { return kept.second.used; }));
  }
  return counts_->bytes + bytes <= budget_;
}

void AnswerCache::gather(const std::shared_ptr<Work>& work) {
  std::vector<wire::Read> reads = work->query->plan(work->snapshot);
  gathering_[work->key] = work;
  ++counts_->gathered;
  counts_->bytes += work->memory;
  gather(work, std::move(reads));
}

void AnswerCache::gather(const std::shared_ptr<Work>& work, std::vector<wire::Read> reads) {
  const auto take = [work](size_t part, size_t step_index, ByteView answer) {
    work->query->take(part, step_index, answer);
  };
  const auto build_body = [work] {
    try {
      work->body = work->query->finish();
    } catch (const std::exception& error) {
      work->error.emplace(503, error.what());
    }
  };
  const auto done = [this, work, build_body](std::optional<http::Error> error) {
    work->error = std::move(error);
    if (work->error) return finish(*work);
    if (std::vector<wire::Read> more = work->query->plan_again(); !more.empty())
      return gather(work, std::move(more));
    loop_.offload(Lane::kCompute, build_body, [this, work] { finish(*work); });
  };
  gatherer_.start({work->snapshot.epoch, work->snapshot.proposal, std::move(reads), take, done});
}

void AnswerCache::finish(Work& work) {
  gathering_.erase(work.key);
  counts_->bytes += work.body.size();
  counts_->bytes -= work.memory;
  http::Response response = {.content_type = work.query->content_type()};
  work.query.reset();
  response.payload.reset(new Buffer(std::exchange(work.body, {})),
                         [counts = counts_](Buffer* body) {
                           counts->bytes -= body->size();
                           delete body;
                         });
  if (work.error) {
    response = work.error->response();
  } else {
    kept_[work.key] = {response, loop_.now()};
  }
  for (const Receiver& receiver : work.receivers) receiver(response);
  wake_waiting();
}

// Memory comes back on the server's thread, without notice, so this polls.
void AnswerCache::wake_waiting() {
  bool short_of_memory = false;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    const bool turn = has_turn(waiting.recent, std::nullopt);
    if (turn && make_room(waiting.memory)) {
      waiting.ask_again();
    } else {
      short_of_memory |= turn;
      waiting_.push_back(std::move(waiting));
    }
  }
  if (!short_of_memory) return;
  reclaim_();
  recheck_.request();
}

void AnswerCache::tick() {
  std::erase_if(kept_, [&](const auto& kept) { return loop_.now() - kept.second.used > kKeptFor; });
  for (const Waiting& waiting : std::exchange(waiting_, {})) waiting.ask_again();
}

}  // namespace quorra::api
