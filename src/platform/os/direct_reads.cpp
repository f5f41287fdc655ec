#include "platform/os/direct_reads.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>
#include <vector>

#include "platform/base/errors.h"
#include "platform/env/disk.h"

namespace quorra::inline platform {
namespace {

// What one thread may have in the disk's queue, where a commit's small writes wait behind it.
constexpr size_t kMostReads = 32, kMostBytes = 2 << 20;

struct DirectRead {
  std::shared_ptr<const Descriptor> file;  // null once it has been tried
  uint64_t offset;                         // of the first block
  Buffer blocks;
  int64_t got = 0;
};

// One thread's. No read is under way except inside carry_out().
class Queue {
 public:
  // The system may have no context to give. Every read then fails, and is done the plain way.
  Queue() { syscall(SYS_io_setup, kMostReads, &context_); }
  ~Queue() { syscall(SYS_io_destroy, context_); }

  void add(const std::shared_ptr<DirectRead>& read) {
    bytes_ += read->blocks.size();
    queued_.push_back(read);
    if (queued_.size() == kMostReads || bytes_ >= kMostBytes) carry_out();
  }

  void carry_out() {
    std::vector<std::shared_ptr<DirectRead>> reads;
    for (const auto& queued : std::exchange(queued_, {})) {
      if (auto read = queued.lock()) reads.push_back(std::move(read));
    }
    bytes_ = 0;
    std::array<iocb, kMostReads> requests{};
    std::array<iocb*, kMostReads> list;
    for (size_t i = 0; i < reads.size(); ++i) {
      iocb& request = *(list[i] = &requests[i]);
      request.aio_data = i;
      request.aio_lio_opcode = IOCB_CMD_PREAD;
      request.aio_fildes = reads[i]->file->get();
      request.aio_buf = reinterpret_cast<uintptr_t>(reads[i]->blocks.data());
      request.aio_nbytes = reads[i]->blocks.size();
      request.aio_offset = static_cast<int64_t>(reads[i]->offset);
    }
    std::array<io_event, kMostReads> events;
    for (long left = syscall(SYS_io_submit, context_, reads.size(), list.data()); left > 0;) {
      const long ended = syscall(SYS_io_getevents, context_, left, left, events.data(), nullptr);
      QUORRA_CHECK(ended >= 0 || errno == EINTR);
      for (long i = 0; i < ended; ++i, --left) reads[events[i].data]->got = events[i].res;
    }
    for (const auto& read : reads) read->file = nullptr;
  }

 private:
  aio_context_t context_ = 0;
  std::vector<std::weak_ptr<DirectRead>> queued_;  // one that is given up must not hold its file
  size_t bytes_ = 0;
};

Queue& own_queue() {
  thread_local Queue queue;
  return queue;
}

}  // namespace

std::function<Buffer()> queue_direct_read(std::shared_ptr<const Descriptor> file, uint64_t offset,
                                          size_t bytes) {
  const size_t skipped = offset % kDiskBlock;
  const size_t whole = (skipped + bytes + File::kReadableBeyond + kDiskBlock - 1) & -kDiskBlock;
  auto read = std::make_shared<DirectRead>(
      DirectRead{std::move(file), offset - skipped, Buffer::allocate_pooled(whole)});
  own_queue().add(read);
  return [read = std::move(read), skipped, bytes] {
    if (read->file) own_queue().carry_out();
    return read->got >= int64_t(skipped + bytes) ? read->blocks.slice(skipped, bytes) : Buffer();
  };
}

}  // namespace quorra::inline platform
