#pragma once

#include <future>
#include <memory>
#include <system_error>
#include <vector>

#include "platform/os/thread_pool.h"

namespace quorra::launcher {

// Calls `work` for each item: the last in this thread, and the others in `pool`. Returns when all
// have ended, with what each returned or threw.
template <class Items, class Work>
auto side_by_side(ThreadPool& pool, const Items& items, const Work& work) {
  using Result = decltype(work(*items.begin()));
  std::vector<std::future<Result>> results;
  for (const auto& item : items) {
    const auto task =
        std::make_shared<std::packaged_task<Result()>>([&work, &item] { return work(item); });
    results.push_back(task->get_future());
    try {
      results.size() == items.size() ? (*task)() : pool.submit([task] { (*task)(); });
    } catch (const std::system_error&) {  // not even one thread could be had
      pool.finish();
      (*task)();
    }
  }
  for (const std::future<Result>& result : results) result.wait();
  return results;
}

}  // namespace quorra::launcher
