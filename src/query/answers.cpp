#include "query/answers.h"

namespace quorra::query {
namespace {

constexpr size_t kMostGathering = 64;  // which bounds the Reads that one rank has to hold
constexpr size_t kMostKept = 1024;
constexpr Duration kKeptFor = 3s;  // a few polls
constexpr Duration kLongestWait = 10s;

}  // namespace

Answers::Answers(Loop& loop, Gatherer& gatherer, size_t budget, Task reclaim)
    : loop_(loop),
      gatherer_(gatherer),
      budget_(budget),
      reclaim_(std::move(reclaim)),
      recheck_(
          loop, [this] { admit_waiting(); }, 10ms),
      ticker_(loop, 500ms, [this] { tick(); }) {}

void Answers::get(const std::string& question, Snapshot snapshot, std::unique_ptr<Inquiry> inquiry,
                  Receiver receiver) {
  const Key key(snapshot.epoch, question);
  if (const auto found = kept_.find(key); found != kept_.end()) {
    ++counts_->shared;
    found->second.used = loop_.now();
    return receiver(found->second.response);
  }
  const size_t memory = inquiry->memory(snapshot);
  std::vector<Receiver>& receivers = receivers_[key];
  receivers.push_back(std::move(receiver));
  if (receivers.size() > 1) {
    ++counts_->shared;
    return;
  }
  waiting_.emplace(memory,
                   new Work{key, std::move(snapshot), std::move(inquiry), memory, loop_.now()});
  admit_waiting();
}

void Answers::admit_waiting() {
  while (!waiting_.empty() && gathering_ < kMostGathering) {
    if (!make_room(waiting_.begin()->first)) {
      reclaim_();
      return recheck_.request();
    }
    gather(waiting_.extract(waiting_.begin()).mapped());
  }
}

bool Answers::make_room(size_t bytes) {
  while (!kept_.empty() && (counts_->bytes + bytes > budget_ || kept_.size() >= kMostKept)) {
    kept_.erase(std::ranges::min_element(kept_, {}, [](auto& kept) { return kept.second.used; }));
  }
  return counts_->bytes + bytes <= budget_;
}

void Answers::gather(const std::shared_ptr<Work>& work) {
  ++gathering_;
  ++counts_->gathered;
  counts_->bytes += work->memory;
  const auto take = [work](size_t part, size_t step_index, ByteView answer) {
    work->inquiry->take(part, step_index, answer);
  };
  const auto build_body = [work] {
    try {
      work->body = work->inquiry->finish();
    } catch (const std::exception& error) {
      work->error.emplace(503, error.what());
    }
  };
  const auto done = [this, work, build_body](std::optional<http::Error> error) {
    work->error = std::move(error);
    if (work->error) return finish(*work);
    loop_.offload(Lane::kQuery, build_body, [this, work] { finish(*work); });
  };
  gatherer_.start({work->snapshot.epoch, work->snapshot.proposal,
                   work->inquiry->plan(work->snapshot), take, done});
}

void Answers::finish(Work& work) {
  --gathering_;
  counts_->bytes += work.body.size();
  counts_->bytes -= work.memory;
  http::Response response = {.content_type = work.inquiry->content_type()};
  work.inquiry.reset();
  response.bulk.reset(new Buffer(std::exchange(work.body, {})), [counts = counts_](Buffer* body) {
    counts->bytes -= body->size();
    delete body;
  });
  if (!work.error) kept_[work.key] = {response, loop_.now()};
  deliver(work.key, work.error ? work.error->response() : response);
  admit_waiting();
}

void Answers::deliver(const Key& key, const http::Response& response) {
  const auto entry = receivers_.extract(key);
  for (const Receiver& receiver : entry.mapped()) receiver(response);
}

void Answers::tick() {
  std::erase_if(kept_, [&](const auto& kept) { return loop_.now() - kept.second.used > kKeptFor; });
  const http::Error busy(503,
                         "too many answers are being gathered or sent. Ask again, or for less.");
  std::erase_if(waiting_, [&](const auto& waiting) {
    const bool late = loop_.now() - waiting.second->asked > kLongestWait;
    if (late) deliver(waiting.second->key, busy.response());
    return late;
  });
}

}  // namespace quorra::query
