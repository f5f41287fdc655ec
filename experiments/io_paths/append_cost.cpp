// What it costs a rank to log one epoch of its 32 shard copies, in the current directory, with a
// file for each and with one for all (journal/shared-append.md).
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <latch>
#include <thread>

#include "platform/os/credentials.h"
#include "platform/os/os_file.h"
#include "platform/os/thread_pool.h"

namespace quorra {
namespace {

constexpr size_t kCopies = 32;
constexpr size_t kRecordBytes = 169 * kDiskBlock;  // one run, at Lockgate's share
constexpr size_t kEpochs = 12;
constexpr Duration kPause = 250ms;  // so that each epoch finds the caches cold

struct Design {
  const char* name;
  size_t files;
  size_t records_per_append;
  unsigned threads = 8;
  bool punches = false;   // each record is freed on its own, as a shared file would need
  bool recycles = false;  // records overwrite a file that is no longer needed
};

constexpr Design kDesigns[] = {
    {"a file for each shard", kCopies, 1},
    {"the same, on two threads", kCopies, 1, 2},
    {"the same, overwriting old files", kCopies, 1, 8, false, true},
    {"one file, in one append", 1, kCopies, 1},
    {"one file, in eight appends", 1, kCopies / 8, 1},
    {"the same, freed by punching holes", 1, kCopies / 8, 1, true},
};

double process_milliseconds() {
  timespec time;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return double(time.tv_sec) * 1e3 + double(time.tv_nsec) / 1e6;
}

struct Log {
  const int number = open(".", O_TMPFILE | O_RDWR, 0600);
  const std::shared_ptr<File> file = make_os_file(Descriptor(number), "temporary");
};

// Processor milliseconds an epoch, including the freeing of its space.
double cost_of(const Design& design, ByteView record) {
  std::vector<Log> logs(design.files);
  const std::vector<ByteView> pieces(design.records_per_append, record);
  for (const Log& log : logs) {
    if (!design.recycles) break;
    log.file->append(log.file->size(), std::vector(kEpochs, record));
    log.file->sync();
    fcntl(log.number, F_SETFL, O_DIRECT);
  }
  ThreadPool pool("append", design.threads);
  const double start = process_milliseconds();
  for (size_t epoch = 0; epoch < kEpochs; ++epoch) {
    const size_t appends = kCopies / design.records_per_append;
    std::latch synced(static_cast<ptrdiff_t>(appends));
    for (size_t i = 0; i < appends; ++i) {
      pool.submit([&, &log = logs[i % logs.size()]] {
        design.recycles ? log.file->overwrite(epoch * record.size(), record)
                        : log.file->append(log.file->size(), pieces);
        log.file->sync();
        synced.count_down();
      });
    }
    synced.wait();
    std::this_thread::sleep_for(kPause);
  }
  for (size_t copy = 0; design.punches && copy < kCopies; ++copy) {
    for (size_t epoch = 0; epoch < kEpochs; ++epoch) {
      fallocate(logs[0].number, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>((epoch * kCopies + copy) * kRecordBytes), kRecordBytes);
    }
  }
  if (!design.recycles) logs.clear();
  return (process_milliseconds() - start) / kEpochs;
}

}  // namespace
}  // namespace quorra

int main() {
  using namespace quorra;
  const Buffer record = Buffer::allocate(kRecordBytes);
  fill_random(record.writable());
  for (int round = 0; round < 3; ++round) {
    for (const Design& design : kDesigns) {
      fmt::print("{:5.1f} ms an epoch: {}\n", cost_of(design, record.view()), design.name);
    }
  }
}
