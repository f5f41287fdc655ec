#pragma once

#include <atomic>
#include <deque>

#include "api/service/call.h"

namespace quorra::api {

class RouteContext;

// A list is long if its runs' parameters take more than this.
constexpr size_t kShortListBytes = 800'000;

// Rations the answers that list many runs or attempts, each of which costs tens of megabytes in a
// large study. They are written one at a time, once for all who are waiting with the same question,
// and within a budget of memory. Use it on the coordinator's loop.
class LongLists {
 public:
  // Must answer the call, with a `text`. The ledger is read after every such call has arrived.
  using Step = std::function<void(const CallPtr&, const protocol::LedgerState&)>;

  // `reclaim` is as for AnswerCache.
  LongLists(RouteContext& context, Loop& loop, Task reclaim);

  void await_turn(const CallPtr& call, Step step);

 private:
  struct Waiting {
    CallPtr call;
    Step step;
    Time since;
  };

  void take_turns();
  void answer_first();

  RouteContext& context_;
  Loop& loop_;
  Task reclaim_;
  std::deque<Waiting> waiting_;
  std::weak_ptr<const Call> writing_;
  std::shared_ptr<std::atomic<size_t>> unsent_bytes_ = std::make_shared<std::atomic<size_t>>(0);
  Deferred recheck_;
};

}  // namespace quorra::api
