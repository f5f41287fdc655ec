#include "platform/os/relay.h"

#include "platform/os/descriptor_limit.h"
#include "platform/os/relay_opening.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kMostUnproved = 4096;
// One turn of one direction moves at most this much. The kernel queues about as much for sending.
constexpr size_t kRelayedAtOnce = 256 << 10;

}  // namespace

// One caller's connection, and the one to its server.
class Relay::Passage : public std::enable_shared_from_this<Passage> {
 public:
  Passage(Relay& relay, Descriptor caller, Task release)
      : relay_(relay), release_(std::move(release)), caller_(relay.loop_, std::move(caller)) {
    opening_.emplace(relay.loop_, caller_, relay.key_, Handshake::Side::kListener, kRelaysName,
                     ShortTalk::Handlers{[] {}, std::bind_front(&Passage::call, this),
                                         [this](const std::string&) { close(); }});
    relay.loop_.after(kOpeningDeadline, lifetime_.guard([this] {
      if (opening_) close();
    }));
  }
  ~Passage() { relay_.to_coordinators_ -= is_to_coordinator_; }

 private:
  // Destroys this.
  void close() {
    if (release_) return std::exchange(release_, nullptr)();
    relay_.passages_.extract(this);
  }

  void call(const Address& server) {
    if (server.empty()) return answer(relay_.options_.host);
    if (const std::string why = relay_.why_not(server); !why.empty()) return answer(why);
    is_to_coordinator_ = relay_.servers_.coordinators.contains(server);
    relay_.to_coordinators_ += is_to_coordinator_;
    relay_.passages_.emplace(this, shared_from_this());
    std::exchange(release_, nullptr)();
    dialing_ = Socket::dial(relay_.loop_, server, [this](auto socket, const std::string& problem) {
      server_ = std::move(socket);
      answer(problem);
    });
  }

  void answer(const std::string& problem) {
    try {
      opening_.value().say(problem);
    } catch (const NetworkError&) {
      return close();
    }
    if (!server_) return close();
    opening_.reset();
    // A caller that keeps its place in line can probe only this machine, so this probes the next.
    server_->probe_within(kOpeningDeadline);
    for (Socket* const socket : {&caller_, server_.get()}) socket->limit_unsent(kRelayedAtOnce);
    caller_.when_readable([this] { pump(caller_, *server_); });
    server_->when_readable([this] { pump(*server_, caller_); });
  }

  void pump(Socket& from, Socket& to) {
    const Task again = [this, &from, &to] { pump(from, to); };
    try {
      const std::optional<size_t> count = from.peek(relay_.room_);
      if (!count) return hear_end_of(from);
      const size_t taken = to.write_from(ByteView(relay_.room_).first(*count));
      from.skip(taken);
      has_carried_ |= taken > 0;
      taken < *count ? to.when_writable(again) : from.when_readable(again);
    } catch (const NetworkError&) {
      if (!has_carried_) caller_.reset_on_closing();
      close();
    }
  }

  // A Scout ends its side without a word, and waits to see whether the server ends or resets it.
  void hear_end_of(const Socket& socket) {
    if (has_carried_ || &socket != &caller_) return close();
    server_->end_writing();
    relay_.loop_.after(kLongestLine, lifetime_.guard([this] { close(); }));
  }

  Relay& relay_;
  Task release_;  // while the listener holds it
  bool is_to_coordinator_ = false, has_carried_ = false;
  Socket caller_;
  std::optional<ShortTalk> opening_;
  std::shared_ptr<void> dialing_;
  std::unique_ptr<Socket> server_;
  Lifetime lifetime_;
};

Relay::Relay(OsLoop& loop, const Credentials& credentials, BoundPort port, Options options)
    : loop_(loop),
      key_(credentials),
      options_(std::move(options)),
      room_(kRelayedAtOnce),
      listener_(loop, std::move(port), kMostUnproved) {
  listener_.start([this](Descriptor caller, Task release) {
    return std::make_shared<Passage>(*this, std::move(caller), std::move(release));
  });
}

Relay::~Relay() = default;

// Callers that have not proved themselves may take another quarter.
size_t Relay::most_within_descriptor_limit() {
  return (descriptor_limit() - std::min(descriptor_limit(), kSpareDescriptors)) / 3;
}

// A run calls the leader first. If such calls could take all the room, no run could ever finish.
std::string Relay::why_not(const Address& server) const {
  const bool is_coordinator = servers_.coordinators.contains(server);
  if (!is_coordinator && !servers_.ranks.contains(server))
    return "it knows of no server of this study there";
  const size_t most_runs = std::max<size_t>(options_.most_links / (1 + servers_.ranks.size()), 1);
  if (links() < options_.most_links && (!is_coordinator || to_coordinators_ < most_runs)) return "";
  options_.on_full();
  return "it has no room for more links. Raise `ulimit -n` on its host, or lower runs.concurrency";
}

}  // namespace quorra::inline platform
