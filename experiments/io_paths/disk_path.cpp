// Compares the two Files on a log's and a checkpoint's work, in the current directory.
#include <fcntl.h>
#include <fmt/core.h>

#include <thread>

#include "cached_file.h"
#include "platform/env/loop.h"
#include "platform/os/credentials.h"
#include "thread_time.h"

namespace quorra {
namespace {

using MakeFile = decltype(&make_os_file);

std::shared_ptr<File> temporary(MakeFile make) {
  return make(Descriptor(open(".", O_TMPFILE | O_RDWR, 0600)), "temporary");
}

// Appends with a sync after each. Returns CPU nanoseconds a byte.
double log_cost(MakeFile make, ByteView record) {
  const size_t appends = std::min<size_t>(200, 200'000'000 / record.size());
  const double start = thread_nanoseconds();
  for (const auto file = temporary(make); file->size() < appends * record.size(); file->sync()) {
    file->append(file->size(), {&record, 1});
  }
  return (thread_nanoseconds() - start) / (appends * record.size());
}

// Writes and reads back a checkpoint, while another thread makes small synced appends.
void checkpoint(MakeFile make, ByteView state, size_t section) {
  Duration slowest{};
  std::jthread log([&](std::stop_token stop) {
    for (const auto file = temporary(make); !stop.stop_requested();) {
      const Time start = Time::clock::now();
      file->append(file->size(), std::array{state.first(500)});
      file->sync();
      slowest = std::max(slowest, Time::clock::now() - start);
    }
  });
  const Buffer room = Buffer::copy_of(state.first(section));
  const double start = thread_nanoseconds();
  {
    const auto file = temporary(make);
    file->append(file->size(), std::array{state.first(777), state});
    file->sync();
    for (size_t at = 0; at + section <= state.size(); at += section) {
      file->read(777 + at, room.writable());
    }
  }
  const double cost = (thread_nanoseconds() - start) / state.size();
  log = {};
  fmt::print("  checkpoint/{}K {:.2f} (sync {:.0f} ms)", section >> 10, cost,
             seconds(slowest) * 1e3);
}

}  // namespace
}  // namespace quorra

int main() {
  using namespace quorra;
  const Buffer data = Buffer::allocate(200'000'000);
  fill_random(data.writable());
  for (int round = 0; round < 6; ++round) {
    const MakeFile make = round % 2 ? make_os_file : make_cached_file;
    fmt::print("{} ns/B:", round % 2 ? "direct" : "cached");
    for (size_t size : {100'003, 400'003, 1'000'003, 10'000'003}) {
      fmt::print("  log/{}K {:.2f}", size / 1000, log_cost(make, data.view().first(size)));
    }
    for (size_t section : {128 << 10, 2 << 20}) checkpoint(make, data.view(), section);
    fmt::print("\n");
  }
}
