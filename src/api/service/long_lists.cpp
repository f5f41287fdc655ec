#include "api/service/long_lists.h"

#include "api/service/route_context.h"

namespace quorra::api {
namespace {

constexpr size_t kMostUnsentBytes = 256 << 20;  // beyond which no further list is begun
constexpr Duration kLongestWait = 10s;

// Makes the body one that any number of connections can send, and counts it until they all have.
void share_body(http::Response& response, const std::shared_ptr<std::atomic<size_t>>& bytes) {
  *bytes += response.text.size();
  response.payload.reset(new Buffer(Buffer::copy_of(bytes_of(std::exchange(response.text, {})))),
                         [bytes](Buffer* body) {
                           *bytes -= body->size();
                           delete body;
                         });
}

}  // namespace

LongLists::LongLists(RouteContext& context, Loop& loop, Task reclaim)
    : context_(context),
      loop_(loop),
      reclaim_(std::move(reclaim)),
      recheck_(
          loop, [this] { take_turns(); }, 10ms) {}

void LongLists::await_turn(const CallPtr& call, Step step) {
  waiting_.push_back({call, std::move(step), loop_.now()});
  recheck_.request();
}

// Turns end, and memory comes back, on other threads and without notice, so this polls.
void LongLists::take_turns() {
  while (!waiting_.empty() && loop_.now() - waiting_.front().since > kLongestWait) {
    waiting_.front().call->fail(
        {503, "too many long lists are being written or sent. Ask again, or for a shorter one."});
    waiting_.pop_front();
  }
  if (waiting_.empty()) return;
  recheck_.request();
  if (!writing_.expired()) return;
  *unsent_bytes_ > kMostUnsentBytes ? reclaim_() : answer_first();
}

void LongLists::answer_first() {
  const Waiting first = waiting_.front();
  const http::Request& request = first.call->request;
  std::vector<CallPtr> calls;
  std::erase_if(waiting_, [&](const Waiting& one) {
    const http::Request& other = one.call->request;
    const bool same = other.path == request.path && other.parameters == request.parameters;
    if (same) calls.push_back(one.call);
    return same;
  });
  const auto for_all =
      std::make_shared<Call>(request, [calls, bytes = unsent_bytes_](http::Response response) {
        if (response.status == 200) share_body(response, bytes);
        for (const CallPtr& call : calls) call->reply(response);
      });
  for_all->health = context_.health();
  writing_ = for_all;
  context_.read(for_all, [for_all, step = first.step](const protocol::LedgerState& ledger) {
    step(for_all, ledger);
  });
}

}  // namespace quorra::api
