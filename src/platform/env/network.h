#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/base/bytes.h"
#include "platform/env/loop.h"

namespace quorra::inline platform {

using Address = std::string;  // host:port

// Of a frame's head, and of its payload. protocol::Channel sends a larger message in fragments.
constexpr size_t kMaxFramePartBytes = size_t{2} << 30;
struct FrameLimits {
  size_t head = kMaxFramePartBytes;
  size_t payload = kMaxFramePartBytes;
};

// A node never gives its last descriptors to callers, so that it can always open a file or dial.
constexpr size_t kSpareDescriptors = 64;

// A listener that keeps a caller in line says so this often.
constexpr Duration kReassurancePeriod = 500ms;
// A link that has not opened is closed when its peer has said nothing for this long.
constexpr Duration kOpeningDeadline = 10s;
// It is closed after this long in any case, since a relay can forge the notes that say to wait.
constexpr Duration kLongestOpening = 1min;
// In place of both, for a link that keeps its place. No longer backlog is allowed for.
constexpr Duration kLongestLine = 15min;

// An ordered, authenticated connection between two nodes of one study. It may break at any time,
// or go silent without breaking. Destroying it closes it and drops what is unsent; no handler is
// called afterwards. It may be destroyed from inside its own handlers.
class Link {
 public:
  struct Handlers {
    // `payload` is the sender's pieces, joined. It was received in place: keep it instead of
    // copying.
    std::function<void(ByteView head, Buffer payload)> on_frame;
    // Called at most once: the link failed to open, was refused, broke or was closed by the peer.
    std::function<void(const std::string& reason)> on_closed;
    // Optional. Called when queued_bytes() has fallen to zero after a send.
    Task on_drained;
  };

  // How far a link that is not yet open has got. Once it is waiting, a new one would only wait
  // longer.
  enum class Wait {
    kNone,       // it is open, or the peer's machine has not taken the call
    kUngreeted,  // the machine has, but the process is busy or paused
    kGreeted,  // the process has proved itself, and counts as heard while it keeps the link in line
  };

  virtual ~Link() = default;
  // Call once, before returning to the loop.
  virtual void start(Handlers handlers) = 0;
  // Never blocks, and may be called before the link has opened. Callers bound the queue.
  virtual void send(Bytes head, std::vector<Buffer> payload) = 0;
  // No frame that is given to send() may be larger.
  virtual FrameLimits limits() const { return {}; }
  virtual size_t queued_bytes() const = 0;
  // When bytes last arrived, even part of a frame; at first, when the link was made.
  virtual Time last_heard() const = 0;
  virtual Wait wait() const = 0;
  // Once the peer's machine has taken the call, it waits for as long as that machine holds it.
  virtual void keep_place() = 0;
};

class Network {
 public:
  using Acceptor = std::function<void(std::unique_ptr<Link>)>;

  virtual ~Network() = default;
  virtual std::unique_ptr<Link> connect(const std::string& address) = 0;
  // Starts accepting at this node's address. `accept` sees only peers that hold the secret.
  virtual void listen(Acceptor accept) = 0;
  // For how long some caller may have been waiting, because this node has yet to get round to it.
  virtual Duration backlog() const = 0;
};

}  // namespace quorra::inline platform
