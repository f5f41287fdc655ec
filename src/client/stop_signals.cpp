#include "client/stop_signals.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <utility>

#include "study/directory/job_signals.h"

namespace quorra::client {
namespace {

// A handler of one argument shares its place in struct sigaction, and Linux passes it all three.
using Handler = void (*)(int, siginfo_t*, void*);

constexpr size_t kMostHandlers = 64;

std::atomic<uint32_t> count;
std::atomic<int> latest;
// Each has a wrapper of its own for good, since a solver may keep that, to call or to put back.
std::array<std::atomic<Handler>, kMostHandlers> handlers;

template <size_t kIndex>
void note_and_handle(int number, siginfo_t* details, void* context) {
  latest = number;
  ++count;
  handlers[kIndex].load()(number, details, context);
}

template <size_t... kIndex>
constexpr std::array<Handler, kMostHandlers> wrappers(std::index_sequence<kIndex...>) {
  return {note_and_handle<kIndex>...};
}
constexpr auto kWrappers = wrappers(std::make_index_sequence<kMostHandlers>());

Handler wrapper_of(Handler handler) {
  for (size_t index = 0; index < kMostHandlers; ++index) {
    Handler known = nullptr;
    if (handler == kWrappers[index] || handlers[index].compare_exchange_strong(known, handler) ||
        known == handler)
      return kWrappers[index];
  }
  return handler;
}

}  // namespace

StopSignals::StopSignals() : earlier_(count) { watch(); }

void StopSignals::watch() {
  for (const int number : study::kStopSignals) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) continue;
    const Handler wrapper = wrapper_of(action.sa_sigaction);
    if (std::exchange(action.sa_sigaction, wrapper) != wrapper)
      ::sigaction(number, &action, nullptr);
  }
}

int StopSignals::came() const {
  if (const int number = study::waiting_stop_signal()) return number;
  return count == earlier_ ? 0 : latest.load();
}

}  // namespace quorra::client
