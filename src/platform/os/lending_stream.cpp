#include "platform/os/lending_stream.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "platform/os/os_network.h"

namespace quorra::inline platform {
namespace {

// A user's pipes may hold 64 MiB in all, by default, and each rank of a solver has one of these.
constexpr int kPipeBytes = 256 << 10;

// Pages reach a socket by way of a pipe. (MSG_ZEROCOPY copies them if the peer is on this host.)
struct Pipe {
  static std::optional<Pipe> open() {
    int ends[2];
    if (pipe2(ends, O_NONBLOCK | O_CLOEXEC) != 0) return std::nullopt;
    Pipe pipe{Descriptor(ends[0]), Descriptor(ends[1])};
    if (fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes) < 0) return std::nullopt;
    return pipe;
  }

  Descriptor out, in;
};

bool is_large(const iovec& part) { return part.iov_len >= OsNetwork::kLentFrom; }

}  // namespace

size_t LendingStream::write(std::span<const iovec> parts) {
  size_t total = 0;
  while (!parts.empty()) {
    const size_t small = std::ranges::find_if(parts, is_large) - parts.begin();
    const std::span<const iovec> next = parts.first(std::max<size_t>(small, 1));
    parts = parts.subspan(next.size());
    const bool more = !parts.empty();
    const size_t count = small > 0 ? socket_.write(next, more) : lend(next.front(), more);
    total += count;
    size_t offered = 0;
    for (const iovec& part : next) offered += part.iov_len;
    if (count < offered) break;
  }
  return total;
}

size_t LendingStream::lend(iovec part, bool more) {
  thread_local std::optional<Pipe> pipe;  // empty between calls
  if (!pipe) pipe = Pipe::open();
  size_t total = 0;
  while (part.iov_len > 0) {
    const ssize_t piped = pipe ? vmsplice(pipe->in.get(), &part, 1, SPLICE_F_NONBLOCK) : 0;
    if (piped <= 0) return total + socket_.write({&part, 1}, more);
    const bool last = !more && static_cast<size_t>(piped) == part.iov_len;
    const ssize_t sent = splice(pipe->out.get(), nullptr, socket_.number(), nullptr, piped,
                                SPLICE_F_NONBLOCK | (last ? 0 : SPLICE_F_MORE));
    if (sent < piped) pipe.reset();  // the simplest way to empty it
    // If the socket is full or broken, an ordinary write finds that too.
    if (sent <= 0) return total + socket_.write({&part, 1}, more);
    total += sent;
    if (sent < piped) break;
    part = {static_cast<std::byte*>(part.iov_base) + sent, part.iov_len - sent};
  }
  return total;
}

}  // namespace quorra::inline platform
