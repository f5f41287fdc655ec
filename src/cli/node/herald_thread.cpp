#include "cli/node/herald_thread.h"

#include <pthread.h>

#include <ctime>

#include "platform/os/signals_blocked.h"
#include "rank/herald.h"
#include "study/directory/contacts.h"

namespace quorra::cli {
namespace {

// A rank with little to read calls within this time, and is spared a second key exchange.
constexpr Duration kQuickStart = 200ms;

// Any thread may then ask how much processor time the caller has used.
std::function<Duration()> processor_clock() {
  clockid_t clock{};
  QUORRA_CHECK(pthread_getcpuclockid(pthread_self(), &clock) == 0);
  return [clock] {
    timespec used{};
    QUORRA_CHECK(clock_gettime(clock, &used) == 0);
    return std::chrono::duration_cast<Duration>(used.tv_sec * 1s + used.tv_nsec * 1ns);
  };
}

}  // namespace

HeraldThread::HeraldThread(const Node& node) {
  const SignalsBlocked blocked;
  thread_ = std::jthread(
      [this, &node, work_done = processor_clock(), credentials = node.directory().credentials()] {
        OsNetwork network(loop_, credentials);
        study::FileContacts contacts(node.directory().path());
        std::optional<rank::Herald> herald;
        loop_.after(kQuickStart,
                    [&] { herald.emplace(loop_, network, contacts, node.spec().name, work_done); });
        loop_.run();
      });
}

}  // namespace quorra::cli
