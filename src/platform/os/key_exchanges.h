#pragma once

#include <list>
#include <memory>

#include "platform/os/thread_pool.h"
#include "platform/os/tls.h"

namespace quorra::inline platform {

// One side of a TLS 1.3 handshake under a shared key, in the group that the machine's OpenSSL
// prefers. It takes milliseconds, and does no I/O, so any one thread at a time may work on it.
class KeyExchange {
 public:
  KeyExchange(const Digest& key, CipherKind cipher, bool is_dialer)
      : tls_(wire_, key, cipher, is_dialer) {}

  // Takes what the other side said; at first a dialer has nothing. Returns what to say, if
  // anything. Throws NetworkError.
  Bytes advance(ByteView heard);
  // Once it is over: a secret that nobody can work out later, even from the shared key.
  const std::optional<Digest>& secret() const { return secret_; }

 private:
  struct Wire final : Stream {
    size_t read(std::span<const iovec> parts) override;
    size_t write(std::span<const iovec> parts) override;

    ByteView heard;
    Bytes said;
  };

  Wire wire_;
  TlsStream tls_;
  std::optional<Digest> secret_;
};

// Does one listener's key exchanges on a few threads, so that its loop never waits for them.
// Callers are served in the order of their coming, but a node of the study goes before every client
// (journal/crowds.md).
class KeyExchanges {
 public:
  // So many are with the threads at once. An urgent one waits for no more than these.
  static constexpr size_t kMostUnderWay = 16;

  KeyExchanges(Loop& loop, unsigned threads, size_t most_waiting)
      : loop_(loop), most_waiting_(most_waiting), threads_("key-exchange", threads) {}

  // Calls `work` on another thread and then `done` on the loop, unless the handle is dropped first.
  // The handle may outlive this object. Null if it is not urgent, and too many are waiting.
  [[nodiscard]] std::shared_ptr<void> add(bool urgent, Task work, Task done);
  // For how long the first in line has waited.
  Duration backlog() const;

 private:
  struct Job {
    Task work, done;
  };
  struct Waiting {
    Time since;
    std::weak_ptr<Job> job;
  };

  void start_some();

  Loop& loop_;
  const size_t most_waiting_;
  std::list<Waiting> urgent_, ordinary_;
  size_t under_way_ = 0;
  Lifetime lifetime_;
  ThreadPool threads_;
};

}  // namespace quorra::inline platform
